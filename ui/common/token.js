// The token of a secured cluster. It stays in this tab's session storage, and never enters a URL.
import { getElement, makeButton, makeElement, openDialog } from "./dom.js";

const STORAGE_KEY = "wintrail.token";

/** @type {Promise<void> | undefined} */
let pendingPrompt;

export function getToken() {
  return sessionStorage.getItem(STORAGE_KEY);
}

function signOut() {
  sessionStorage.removeItem(STORAGE_KEY);
  location.reload();
}

// The back-forward cache would restore this page with its lines after a sign-out on another page.
function discardPageOnLeave() {
  addEventListener("pagehide", () => (document.body.hidden = true));
  addEventListener("pageshow", (event) => event.persisted && location.reload());
}

/** Adds the button to the header if there is a token. */
export function showSignOutButton() {
  if (getToken() === null || document.getElementById("sign-out")) return;
  getElement("header").append(makeButton("Sign out", signOut, { id: "sign-out", class: "quiet" }));
  discardPageOnLeave();
}

/**
 * Resolves when the dialog closes. Concurrent callers share one dialog.
 * @param {string} problem Why the node refused the previous token, if there was one.
 */
export function promptForToken(problem) {
  pendingPrompt ??= new Promise((resolve) => {
    const input = makeElement("input", {
      id: "token", type: "password", required: true, "aria-label": "Token", autocomplete: "current-password",
      pattern: "[ -~]+", title: "Printable ASCII characters",
    });
    const storeToken = () => sessionStorage.setItem(STORAGE_KEY, input.value.trim());
    const form = makeElement("form", { method: "dialog", onsubmit: storeToken },
      makeElement("h2", {}, "This cluster needs a token"),
      makeElement("p", { class: "muted" }, "Enter a token with the query right. It is kept until this tab closes."),
      problem !== "" && makeElement("p", { id: "token-problem", class: "error-text", role: "alert" }, problem),
      makeElement("div", { class: "toolbar" }, input, makeElement("button", { class: "primary" }, "Sign in")));
    const dialog = openDialog({ "aria-label": "Token", oncancel: (event) => event.preventDefault() }, form);
    dialog.addEventListener("close", () => {
      pendingPrompt = undefined;
      showSignOutButton();
      resolve();
    });
  });
  return pendingPrompt;
}
