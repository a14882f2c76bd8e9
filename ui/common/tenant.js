// The selected tenant, which the URL of both pages holds.

/** Empty for the default tenant of the token. */
export function getTenant() {
  return new URLSearchParams(location.search).get("tenant")?.trim() ?? "";
}

/** @param {string} path A page, without parameters. */
export function addTenant(path) {
  return getTenant() === "" ? path : `${path}?${new URLSearchParams({ tenant: getTenant() })}`;
}

/** Makes the links between the pages keep the tenant. */
export function updateHeaderLinks() {
  for (const link of document.querySelectorAll("#header a")) {
    if (link instanceof HTMLAnchorElement) link.search = addTenant("");
  }
}
