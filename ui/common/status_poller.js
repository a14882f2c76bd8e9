// Polls the cluster's status, and remembers its nodes for the time when this one stops answering.
import { ApiError, callApi, isFromProxy, waitForNextPoll } from "./api.js";
import { makeElement } from "./dom.js";
import { removeToken, waitForSignIn } from "./token.js";

/** @import { ClusterNode, ClusterStatus } from "../cluster/status.js" */

const REQUEST_TIMEOUT_MS = 10_000;
// A node answers within about 2 s, even when others do not.
const MAX_EXPECTED_LATENCY_MS = 3000;
const MAX_SUGGESTED_NODE_COUNT = 5;

/** @type {ClusterNode[]} */
let otherNodes = [];

/**
 * Whether the node refuses the status to the token, which is then bound to tenants.
 * @param {unknown} error
 */
export function isForbidden(error) {
  return error instanceof ApiError && error.status === 403;
}

/**
 * If the status is forbidden, polling resumes with the next token.
 * @param {number} intervalMs
 * @param {(status: ClusterStatus) => void} onStatus
 * @param {(error: unknown) => void} onFailure Also called when an answer is overdue, although it may still arrive.
 */
export async function pollStatus(intervalMs, onStatus, onFailure) {
  const overdue = {
    delayMs: MAX_EXPECTED_LATENCY_MS,
    callback: () => onFailure(new Error(`${location.host} did not answer within ${MAX_EXPECTED_LATENCY_MS / 1000} s`)),
  };
  for (;;) {
    try {
      /** @type {ClusterStatus} */
      const status = await callApi("status", { timeoutMs: REQUEST_TIMEOUT_MS, overdue });
      otherNodes = status.nodes.filter((node) => node.name !== status.served_by);
      onStatus(status);
    } catch (error) {
      onFailure(error);
      if (isForbidden(error)) await waitForSignIn();
    }
    await waitForNextPoll(intervalMs);
  }
}

/**
 * A link to this page, with its parameters, on `node`; undefined if its advertised URL is not HTTP.
 * @param {ClusterNode} node
 */
export function makeNodeLink({ name, url }) {
  const href = `${url.replace(/\/$/, "")}/ui/${location.pathname.split("/").at(-1)}${location.search}`;
  // A sign-out on `node` cannot remove the token of this origin. A click with a modifier key leaves this tab open.
  const onclick = (/** @type {Event} */ event) => {
    if (event instanceof MouseEvent && (event.ctrlKey || event.metaKey || event.shiftKey)) return;
    if (new URL(href).origin !== location.origin) removeToken();
  };
  return /^https?:\/\//.test(url) ? makeElement("a", { href, onclick }, name) : undefined;
}

/**
 * Undefined if no other node is known, or if the links would bypass the proxy that `error` has come from.
 * @param {unknown} error
 */
export function makeOtherNodeLinks(error) {
  if (isFromProxy(error)) return undefined;
  // A node that reaches no other may be the one that is cut off.
  const nodes = otherNodes.some((node) => node.reachable) ? otherNodes.filter((node) => node.reachable) : otherNodes;
  const links = nodes.slice(0, MAX_SUGGESTED_NODE_COUNT).map(makeNodeLink);
  return links.length > 0 ? makeElement("span", { class: "other-nodes" }, "Other nodes:", ...links) : undefined;
}
