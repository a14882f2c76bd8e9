// The search page. Every change goes into the URL, and the page is then rebuilt from the URL.
import { watchFirstClockCorrection } from "../common/clock.js";
import { copyText, getElement, getTypedElement, setChildren } from "../common/dom.js";
import { showNotice } from "../common/notice.js";
import { updateHeaderLinks } from "../common/tenant.js";
import { getTimeZoneName, toggleTimeZone } from "../common/time.js";
import { showSignOutButton, watchSession } from "../common/token.js";
import { watchClusterHealth } from "./health_badge.js";
import { bindKeys } from "./keyboard.js";
import { togglePause } from "./live_tail.js";
import { Search } from "./search.js";
import { bindForm, readTextInputs, showFormState } from "./search_form.js";
import { formatUrl, readState, transformRange, VIEWS } from "./search_state.js";

const LIVE_RANGE = "5m";

/** @type {Search} */
let search;

async function loadSearch() {
  const { state, problems } = readState();
  search?.abortRequests();
  search = new Search(state, navigateTo);
  document.title = `${state.query || "Search"} · Wintrail`;
  showFormState(state, search.range);
  updateHeaderLinks();
  getElement("live").setAttribute("aria-pressed", String(state.isLive));
  getElement("order").hidden = state.isLive || state.view !== "lines";
  getElement("wrap").hidden = state.view !== "lines";
  getElement("compare").hidden = state.view !== "changes";
  for (const view of VIEWS) getElement(`view-${view}`).setAttribute("aria-pressed", String(view === state.view));
  setChildren(getElement("order"), state.isForward ? "Oldest first" : "Newest first");
  setChildren(getElement("time-zone"), getTimeZoneName());
  const results = search.showResults();
  if (problems.length > 0) showNotice("warning", problems.join(". "));
  await results;
}

// The list of lines is left out, because it starts again with its first page.
async function restoreSearch() {
  const entry = history.state;
  await loadSearch();
  const scroller = getElement("scroller");
  if (history.state === entry && search.state.view !== "lines") scroller.scrollTop ||= entry?.scrollTop ?? 0;
}

/**
 * Editing the tenant discards the results, so an edited one applies although it has not been submitted.
 * @param {Partial<import("./search_state.js").SearchState>} change
 */
function formatChangedUrl(change) {
  return formatUrl({ ...search.state, tenant: readTextInputs().tenant, ...change });
}

/** @type {import("./search.js").Navigate} */
function navigateTo(change) {
  // A query that has been typed but not submitted applies to new results.
  const url = formatChangedUrl(change.columns ? change : { query: readTextInputs().query, ...change });
  if (url !== formatUrl(search.state)) {
    history.replaceState({ scrollTop: getElement("scroller").scrollTop }, "");
    history.pushState(null, "", url);
  }
  // Columns need no new results, so the list keeps its pages, its scroll position and its expanded lines.
  if (change.columns) search.showColumns(change.columns);
  else loadSearch();
}

/**
 * @param {number} shift
 * @param {number} scale
 */
function changeRange(shift, scale) {
  search.zoomToRange(transformRange(search.getCurrentRange(), shift, scale));
}

function toggleLiveTail() {
  const { isLive, range } = search.state;
  navigateTo({ ...readTextInputs(), isLive: !isLive, range: typeof range === "string" ? range : LIVE_RANGE });
}

function toggleWrapping() {
  getElement("wrap").setAttribute("aria-pressed", String(document.body.classList.toggle("wraps-lines")));
}

function toggleFieldPanel() {
  getElement("show-fields").setAttribute("aria-pressed", String(document.body.classList.toggle("shows-fields")));
}

function switchTimeZone() {
  toggleTimeZone();
  navigateTo({});
}

// A relative range would show other lines by the time that the link is opened.
function copyLink() {
  copyText(formatChangedUrl({ range: search.getShownRange(), isLive: false }));
}

function discardPreviousTenant() {
  search.discardResults();
  setChildren(getElement("hint"), "Press Enter to search this tenant.");
}

function bindControls() {
  /** @type {{id?: string, key?: string, action: () => void}[]} */
  const controls = [
    { id: "live", key: "l", action: toggleLiveTail },
    ...VIEWS.map((view, index) =>
      ({ id: `view-${view}`, key: String(index + 1), action: () => navigateTo({ view, isLive: false }) })),
    { id: "pause", key: "p", action: togglePause },
    { id: "wrap", key: "w", action: toggleWrapping },
    { id: "earlier", key: "[", action: () => changeRange(-1, 1) },
    { id: "later", key: "]", action: () => changeRange(1, 1) },
    { id: "zoom-out", key: "-", action: () => changeRange(0, 2) },
    { key: "+", action: () => changeRange(0, 0.5) },
    { key: "r", action: () => navigateTo({}) },
    { key: "/", action: () => getElement("query").focus() },
    { id: "show-help", key: "?", action: () => getTypedElement("help", HTMLDialogElement).showModal() },
    { id: "order", action: () => navigateTo({ isForward: !search.state.isForward }) },
    { id: "show-fields", action: toggleFieldPanel },
    { id: "share", action: copyLink },
    { id: "time-zone", action: switchTimeZone },
  ];
  for (const { id, action } of controls) if (id) getElement(id).addEventListener("click", action);
  bindKeys(Object.fromEntries(controls.flatMap(({ key, action }) => (key ? [[key, action]] : []))));
  bindForm(navigateTo);
  const offsetSelect = getTypedElement("compare", HTMLSelectElement);
  offsetSelect.addEventListener("change", () => navigateTo({ comparedOffset: offsetSelect.value }));
  getElement("tenant").addEventListener("input", discardPreviousTenant);
  addEventListener("popstate", restoreSearch);
  watchFirstClockCorrection(loadSearch);
  watchSession(() => search.discardResults(), loadSearch);
}

bindControls();
showSignOutButton();
loadSearch();
if (readTextInputs().query === "") getElement("query").focus();
watchClusterHealth();
