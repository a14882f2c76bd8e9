// The node's clock, which dates new lines. The browser's may be minutes away from it.

const DATE_RESOLUTION_MS = 1000;

let offsetMs = 0;
/** @type {((offsetMs: number) => void) | undefined} */
let reportFirstOffset;

export function getNowMs() {
  return Date.now() + offsetMs;
}

/**
 * Moves the clock as little as is needed to agree with a response, so a correct browser clock keeps its precision.
 * @param {Response} response
 * @param {number} requestTimeMs By the browser's clock.
 */
export function synchronizeClock(response, requestTimeMs) {
  const dateMs = Date.parse(response.headers.get("Date") ?? "");
  if (Number.isNaN(dateMs)) return;
  offsetMs = Math.min(Math.max(offsetMs, dateMs - Date.now()), dateMs + DATE_RESOLUTION_MS - requestTimeMs);
  const report = reportFirstOffset;
  reportFirstOffset = undefined;
  report?.(offsetMs);
}

/** @param {() => void} callback Called if the first response shows that times taken before it were wrong. */
export function watchFirstClockCorrection(callback) {
  reportFirstOffset = (firstOffsetMs) => Math.abs(firstOffsetMs) > DATE_RESOLUTION_MS && callback();
}
