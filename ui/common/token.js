// The token of a secured cluster. It stays in this tab's session storage, and never enters a URL.
import { getElement, makeButton, makeElement, openDialog } from "./dom.js";

const STORAGE_KEY = "wintrail.token";

/** @type {Promise<void> | undefined} */
let pendingPrompt;
const events = new EventTarget();

export function getToken() {
  return sessionStorage.getItem(STORAGE_KEY);
}

export function removeToken() {
  sessionStorage.removeItem(STORAGE_KEY);
}

/**
 * A page must discard what it shows in `onSignOut`, because the next token may belong to another tenant.
 * @param {() => void} onSignOut Called when the prompt opens: after a sign-out, or when the node refuses the token.
 * @param {() => void} [onSignIn] Called when the prompt closes.
 */
export function watchSession(onSignOut, onSignIn) {
  events.addEventListener("signout", onSignOut);
  if (onSignIn) events.addEventListener("signin", onSignIn);
}

export function waitForSignIn() {
  return new Promise((resolve) => events.addEventListener("signin", resolve, { once: true }));
}

// Each origin has its own session storage, so a sign-out on another node cannot remove this node's token.
function removeTokenAfterOtherOrigin() {
  const activation = Reflect.get(window, "navigation")?.activation;
  if (activation?.from === null && activation.navigationType !== "reload") removeToken();
}

// The back-forward cache would restore this page with its lines after a sign-out on another page.
function discardPageOnLeave() {
  addEventListener("pagehide", () => (document.body.hidden = true));
  addEventListener("pageshow", (event) => {
    if (!event.persisted) return;
    removeTokenAfterOtherOrigin();
    location.reload();
  });
}

/** Adds the button to the header if there is a token. */
export function showSignOutButton() {
  if (getToken() === null || document.getElementById("sign-out")) return;
  getElement("header").append(makeButton("Sign out", () => promptForToken(""), { id: "sign-out", class: "quiet" }));
  discardPageOnLeave();
}

/**
 * Signs out, without a request, and resolves when the dialog closes. Concurrent callers share one dialog.
 * @param {string} problem Why the node refused the previous token, if there was one.
 */
export function promptForToken(problem) {
  pendingPrompt ??= new Promise((resolve) => {
    removeToken();
    document.getElementById("sign-out")?.remove();
    events.dispatchEvent(new Event("signout"));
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
      events.dispatchEvent(new Event("signin"));
      resolve();
    });
  });
  return pendingPrompt;
}

/** Resolves at once unless the prompt is open. */
export async function waitForPrompt() {
  await pendingPrompt;
}

removeTokenAfterOtherOrigin();
