// The lines of a search, one page at a time.
import { getErrorMessage } from "../common/api.js";
import { getElement, makeButton, makeElement, setChildren } from "../common/dom.js";
import { formatQuantity } from "../common/format.js";
import { getRangeParameters } from "../common/time.js";
import { fitColumns } from "./line_columns.js";
import { makeLineRow } from "./line_row.js";
import { fetchLines } from "./log_line.js";

const PAGE_LINE_COUNT = 200;

/**
 * Shows the first page, and loads the next whenever the end of the list becomes visible.
 * @param {import("./search.js").Search} search
 * @returns {Promise<import("./log_line.js").LinePage>} The first page.
 */
export async function showLinePages(search) {
  const { form, signal } = search;
  const list = getElement("lines");
  const footer = getElement("results-footer");
  let lacksShards = false;
  const observer = new IntersectionObserver((entries) => {
    for (const { target, isIntersecting } of entries) {
      if (isIntersecting && target instanceof HTMLElement) target.click();
    }
  });
  signal.addEventListener("abort", () => observer.disconnect());

  /** @param {import("../common/api.js").Parameters} position */
  async function appendPage(position) {
    const startTime = performance.now();
    const page = await fetchLines("query", { ...form, ...position, limit: PAGE_LINE_COUNT }, signal);
    const elapsedMs = Math.round(performance.now() - startTime);
    search.reportCoverage(page);
    list.append(...page.lines.map((line) => makeLineRow(line, search.rowOptions)));
    fitColumns(getElement("scroller"));
    setChildren(getElement("progress"), `${formatQuantity(list.childElementCount, "line")} shown · ${elapsedMs} ms`);
    const cursor = page.next_cursor;
    lacksShards ||= Boolean(page.missing_shards?.length);
    if (cursor === null) {
      setChildren(footer, `No more lines in ${lacksShards ? "the available shards" : "this time range"}`);
    } else {
      const button = makeButton("Load more", () => appendNextPage(cursor), { id: "load-more" });
      setChildren(footer, button);
      observer.observe(button);
    }
    return page;
  }

  /** @param {string} cursor */
  async function appendNextPage(cursor) {
    observer.disconnect();
    setChildren(footer, "Loading…");
    try {
      await appendPage({ cursor });
    } catch (error) {
      if (signal.aborted) return;
      setChildren(footer, makeElement("p", { class: "error-text" }, getErrorMessage(error)),
        makeButton("Retry", () => appendNextPage(cursor)));
    }
  }

  return appendPage({ ...getRangeParameters(search.range), direction: search.state.isForward && "forward" });
}
