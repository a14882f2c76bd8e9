// The frame that the histogram and the metric chart share: axes, a tooltip, and dragging to zoom.
import { getElement, makeElement, makeSvgElement, setChildren } from "../common/dom.js";
import { formatCompact } from "../common/format.js";
import { formatShortTime, formatTime, getZoneOffsetMs, parseDuration } from "../common/time.js";

/** @import { Child } from "../common/dom.js" */
/** @import { TimeRange } from "../common/time.js" */

/** @typedef {{getX: (timeMs: number) => number, getY: (value: number) => number}} Scales */
/**
 * @typedef {object} ChartContent
 * @property {string} description
 * @property {TimeRange} range
 * @property {number} minValue At most 0.
 * @property {number} maxValue
 * @property {(scales: Scales) => SVGElement[]} drawMarks
 * @property {(timeMs: number) => {range: TimeRange, tooltip: Child[]}} describeTime A click zooms to `range`.
 * @property {(range: TimeRange) => void} onZoom
 */

const MARGIN = { left: 48, right: 14, top: 8, bottom: 20 };
const MIN_DRAG_PIXELS = 4;
const MIN_TICK_PIXELS = 100;
const DAY_MS = parseDuration("1d");
const STEPS_MS = "1ms 5ms 10ms 50ms 100ms 250ms 500ms 1s 2s 5s 10s 15s 30s 1m 2m 5m 10m 15m 30m 1h 2h 3h 6h 12h 1d"
  .split(" ").map(parseDuration);

const container = getElement("chart");
/** @type {ChartContent | undefined} */
let content;
let isDragging = false;

/**
 * Returns the shortest round duration that divides `range` into at most `maxStepCount` steps.
 * @param {TimeRange} range
 * @param {number} maxStepCount
 */
export function chooseStepMs({ startMs, endMs }, maxStepCount) {
  const minStepMs = (endMs - startMs) / maxStepCount;
  return STEPS_MS.find((stepMs) => stepMs >= minStepMs) ?? Math.ceil(minStepMs / DAY_MS) * DAY_MS;
}

/**
 * Returns the multiples of `stepMs`, in the selected time zone, that are strictly inside `range`.
 * @param {TimeRange} range
 * @param {number} stepMs
 */
export function listStepTimes({ startMs, endMs }, stepMs) {
  const offsetMs = getZoneOffsetMs(startMs);
  const firstMs = (Math.floor((startMs + offsetMs) / stepMs) + 1) * stepMs - offsetMs;
  return Array.from({ length: Math.ceil((endMs - firstMs) / stepMs) }, (_, index) => firstMs + index * stepMs);
}

/**
 * @param {number} timeMs
 * @param {number} stepMs
 */
function formatTick(timeMs, stepMs) {
  const text = formatTime(timeMs);
  if (text.endsWith("00:00:00.000")) return text.slice(0, 10);
  if (stepMs >= 60_000) return text.slice(11, 16);
  return stepMs >= 1000 ? text.slice(11, 19) : text.slice(11);
}

/**
 * Rounds away from zero to a value whose half is also round.
 * @param {number} value
 */
function roundAxisLimit(value) {
  const unit = Math.sign(value) * 10 ** Math.floor(Math.log10(Math.abs(value)));
  return unit * ([1, 2, 3, 4, 6, 8].find((multiple) => multiple >= value / unit) ?? 10);
}

/**
 * @param {SVGElement} svg
 * @param {ChartContent} chart
 * @param {Scales} scales
 */
function addPointerHandlers(svg, { range, describeTime, onZoom }, { getX }) {
  const band = makeSvgElement("rect", { class: "band", y: 0, height: container.clientHeight - MARGIN.bottom });
  const tooltip = makeElement("div", { class: "tooltip", hidden: true });
  svg.append(band);
  container.append(tooltip);
  const pixelMs = (range.endMs - range.startMs) / (getX(range.endMs) - MARGIN.left);
  // Round times make readable links, and whole seconds are counted from the index.
  const snapMs = STEPS_MS.findLast((stepMs) => stepMs <= 2 * pixelMs) ?? 1;
  let dragStartMs = 0;

  /** @param {PointerEvent} event */
  function getPointerTime(event) {
    const offsetMs = (event.clientX - container.getBoundingClientRect().left - MARGIN.left) * pixelMs;
    return Math.min(Math.max(Math.round((range.startMs + offsetMs) / snapMs) * snapMs, range.startMs), range.endMs);
  }

  /** @param {PointerEvent} event */
  function describeSelection(event) {
    const timeMs = getPointerTime(event);
    if (!isDragging || Math.abs(timeMs - dragStartMs) < MIN_DRAG_PIXELS * pixelMs) return describeTime(timeMs);
    const [startMs, endMs] = [Math.min(timeMs, dragStartMs), Math.max(timeMs, dragStartMs)];
    return { range: { startMs, endMs }, tooltip: [`${formatShortTime(startMs)} to ${formatShortTime(endMs)}`] };
  }

  svg.addEventListener("pointerdown", (event) => {
    if (event.button !== 0) return;
    isDragging = true;
    dragStartMs = getPointerTime(event);
    svg.setPointerCapture(event.pointerId);
  });
  svg.addEventListener("pointermove", (event) => {
    const selection = describeSelection(event);
    const [left, right] = [getX(selection.range.startMs), getX(selection.range.endMs)];
    band.setAttribute("x", String(left));
    band.setAttribute("width", String(right - left));
    setChildren(tooltip, ...selection.tooltip);
    tooltip.hidden = false;
    const fitsRight = right + tooltip.offsetWidth + 16 < container.clientWidth;
    tooltip.style.left = `${fitsRight ? right + 8 : Math.max(left - tooltip.offsetWidth - 8, 0)}px`;
  });
  svg.addEventListener("pointerup", (event) => isDragging && onZoom(describeSelection(event).range));
  svg.addEventListener("lostpointercapture", () => (isDragging = false));
  svg.addEventListener("pointerleave", () => {
    tooltip.hidden = true;
    band.setAttribute("width", "0");
  });
}

function drawChart() {
  isDragging = false;
  // A hidden page has no height to draw in.
  if (!content || container.clientHeight === 0) return setChildren(container);
  const { range } = content;
  const right = Math.max(container.clientWidth - MARGIN.right, MARGIN.left + MIN_TICK_PIXELS);
  const bottom = container.clientHeight - MARGIN.bottom;
  const [minValue, maxValue] = [roundAxisLimit(content.minValue), roundAxisLimit(content.maxValue) || 2];
  /** @type {Scales} */
  const scales = {
    getX: (timeMs) => MARGIN.left + ((timeMs - range.startMs) / (range.endMs - range.startMs)) * (right - MARGIN.left),
    getY: (value) => bottom - ((value - minValue) / (maxValue - minValue)) * (bottom - MARGIN.top),
  };
  const valueAxis = [minValue, (minValue + maxValue) / 2, maxValue].flatMap((value) => [
    makeSvgElement("line", { x1: MARGIN.left, x2: right, y1: scales.getY(value), y2: scales.getY(value) }),
    makeSvgElement("text", { x: MARGIN.left - 8, y: scales.getY(value) + 4, "text-anchor": "end" },
      formatCompact(value)),
  ]);
  const tickMs = chooseStepMs(range, (right - MARGIN.left) / MIN_TICK_PIXELS);
  const timeAxis = listStepTimes(range, tickMs).map((timeMs) => makeSvgElement("text",
    { x: scales.getX(timeMs), y: bottom + 15, "text-anchor": "middle" }, formatTick(timeMs, tickMs)));
  const svg = makeSvgElement("svg", { role: "img", "aria-label": content.description },
    ...valueAxis, ...timeAxis, ...content.drawMarks(scales));
  setChildren(container, svg);
  addPointerHandlers(svg, content, scales);
}

/** @param {ChartContent} newContent Ignored during a drag, which a live refresh must not interrupt. */
export function showChart(newContent) {
  if (isDragging) return;
  content = newContent;
  drawChart();
}

export function clearChart() {
  content = undefined;
  drawChart();
}

new ResizeObserver(drawChart).observe(container);
