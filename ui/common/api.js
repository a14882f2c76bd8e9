// The client of the node's HTTP API.
import { synchronizeClock } from "./clock.js";
import { getTenant } from "./tenant.js";
import { getToken, promptForToken, waitForPrompt } from "./token.js";

// Above the node's default limit on the time of a query, and above the wait of a tail.
const REQUEST_TIMEOUT_MS = 60_000;

/** @typedef {Record<string, string | number | boolean | undefined>} Parameters */
/**
 * @typedef {object} RequestOptions
 * @property {Parameters} [form] Sent as a POST form, because a query may be longer than a URL.
 * @property {AbortSignal} [signal]
 * @property {number} [timeoutMs]
 * @property {{delayMs: number, callback: () => void}} [overdue] Reports a late response, and keeps waiting for it.
 * @property {(text: string) => unknown} [parseBody]
 */

export class ApiError extends Error {
  /**
   * @param {number} status 0 if no response arrived.
   * @param {string} code
   * @param {string} message
   */
  constructor(status, code, message) {
    super(message);
    this.status = status;
    this.code = code;
  }

  isTransient() {
    return this.status === 0 || this.status > 500;
  }
}

/** @param {unknown} error */
export function isFromProxy(error) {
  return error instanceof ApiError && error.code === `HTTP ${error.status}`;
}

/** @param {unknown} error */
export function hasSessionEnded(error) {
  return error instanceof ApiError && error.code === "HTTP 401";
}

/**
 * @param {number} status
 * @param {string} body
 */
function parseError(status, body) {
  try {
    const { code, message } = JSON.parse(body).error;
    if (typeof code === "string") return new ApiError(status, code, message);
  } catch {
    // A proxy's response.
  }
  const details = /^\s*(<|$)/.test(body) ? "" : `: ${body.trim().slice(0, 200)}`;
  const message = status === 401 ? "The proxy's session has ended. Reload the page to sign in"
    : `A proxy answered with status ${status}${details}`;
  return new ApiError(status, `HTTP ${status}`, message);
}

/** @param {Parameters} parameters Undefined and false ones are omitted. */
export function encodeParameters(parameters) {
  const entries = Object.entries(parameters).filter(([, value]) => value !== undefined && value !== false);
  return new URLSearchParams(entries.map(([name, value]) => [name, String(value)]));
}

/**
 * @param {string} path
 * @param {string | null} token
 * @param {RequestOptions} options
 */
async function sendRequest(path, token, { form, signal, overdue, timeoutMs = REQUEST_TIMEOUT_MS }) {
  const timeout = AbortSignal.timeout(timeoutMs);
  const overdueTimer = overdue && setTimeout(overdue.callback, overdue.delayMs);
  // This leaves a valid name unchanged, and makes any other a legal header value, which the node refuses.
  const tenant = encodeURIComponent(getTenant());
  const requestTimeMs = Date.now();
  try {
    const response = await fetch(`../api/v1/${path}`, {
      method: form ? "POST" : "GET",
      body: form && encodeParameters(form),
      headers: {
        // Otherwise a 401 opens the browser's own password prompt.
        "X-Requested-With": "XMLHttpRequest",
        ...(token && { Authorization: `Bearer ${token}` }),
        ...(tenant && { "X-Scope-OrgID": tenant }),
      },
      // Only a proxy redirects, to a sign-on page that the Content-Security-Policy would block.
      redirect: "manual",
      cache: "no-store",
      signal: signal ? AbortSignal.any([signal, timeout]) : timeout,
    });
    if (response.type === "opaqueredirect") return { status: 401, body: "" };
    synchronizeClock(response, requestTimeMs);
    return { status: response.status, body: await response.text() };
  } catch {
    const problem = timeout.aborted ? `did not answer within ${timeoutMs / 1000} s` : "is unreachable";
    return { status: 0, body: `${location.host} ${problem}` };
  } finally {
    clearTimeout(overdueTimer);
  }
}

/**
 * Undefined unless the token is useless for every request. One that is bound to tenants gets 403 only for some.
 * @param {ApiError} error
 */
function describeTokenProblem({ status, code, message }) {
  if (code === "unauthorized") return "The cluster does not know this token. Check that you copied all of it.";
  return status === 403 && message.endsWith("lacks the query right") ? "This token lacks the query right." : undefined;
}

/**
 * Asks for a token until the node accepts one. Rejects with an ApiError, or with the reason of an aborted signal.
 * @template T
 * @param {string} path Relative to /api/v1/.
 * @param {RequestOptions} options
 * @returns {Promise<T>}
 */
export async function callApi(path, options = {}) {
  for (;;) {
    await waitForPrompt();
    const token = getToken();
    const { status, body } = await sendRequest(path, token, options);
    options.signal?.throwIfAborted();
    if (getToken() !== token) continue; // The response was for a token that has been removed or replaced.
    if (status === 200) return (options.parseBody ?? JSON.parse)(body);
    const error = status === 0 ? new ApiError(0, "unreachable", body) : parseError(status, body);
    const tokenProblem = describeTokenProblem(error);
    if (tokenProblem === undefined) throw error;
    await promptForToken(token === null ? "" : tokenProblem);
  }
}

/** @param {unknown} error */
export function getErrorMessage(error) {
  return error instanceof Error ? error.message : String(error);
}

/**
 * Resolves after `delayMs`, and then only once the page is visible, so that background tabs do not load the cluster.
 * @param {number} delayMs
 */
export async function waitForNextPoll(delayMs) {
  await new Promise((resolve) => setTimeout(resolve, delayMs));
  while (document.hidden) {
    await new Promise((resolve) => document.addEventListener("visibilitychange", resolve, { once: true }));
  }
}
