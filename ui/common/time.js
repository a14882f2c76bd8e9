// Times and durations in milliseconds, and their text in the selected time zone.
import { getNowMs } from "./clock.js";

const STORAGE_KEY = "wintrail.time-zone";

/** @type {Record<string, number>} */
const UNIT_MS = { d: 86_400_000, h: 3_600_000, m: 60_000, s: 1000, ms: 1 };

const DATE = /(?:(?<year>\d{4})[-/])?(?<month>\d\d?)[-/](?<day>\d\d?)/.source;
const TIME_OF_DAY = /(?<hour>\d\d?):(?<minute>\d\d)(?::(?<second>\d\d)(?:[.,](?<fraction>\d+))?)?/.source;
const ZONE = /(?<zone>Z|UTC|[+-]\d\d:?\d\d)/.source;
const CALENDAR_TIME = new RegExp(`^(?=\\d)(?!\\d\\d?/)(?:${DATE}(?!\\d))?[T\\s]*(?:${TIME_OF_DAY})?\\s*${ZONE}?$`);

/** @typedef {{startMs: number, endMs: number}} TimeRange The end is exclusive. */

let isLocal = localStorage.getItem(STORAGE_KEY) === "local";

export function toggleTimeZone() {
  isLocal = !isLocal;
  localStorage.setItem(STORAGE_KEY, isLocal ? "local" : "utc");
}

export function getTimeZoneName() {
  return isLocal ? `Local (${Intl.DateTimeFormat().resolvedOptions().timeZone})` : "UTC";
}

/** @param {number} timeMs */
export function getZoneOffsetMs(timeMs) {
  return isLocal ? -new Date(timeMs).getTimezoneOffset() * UNIT_MS.m : 0;
}

/**
 * Returns "2027-01-08 02:37:36.000".
 * @param {number} timeMs
 */
export function formatTime(timeMs) {
  return new Date(timeMs + getZoneOffsetMs(timeMs)).toISOString().slice(0, -1).replace("T", " ");
}

/**
 * Omits milliseconds that are zero.
 * @param {number} timeMs
 */
export function formatShortTime(timeMs) {
  return formatTime(timeMs).replace(/\.000$/, "");
}

/**
 * Adds the zone offset if parseTime needs it, as in the hour that repeats at the end of daylight saving time.
 * @param {number} timeMs
 */
export function formatUnambiguousTime(timeMs) {
  const text = formatShortTime(timeMs);
  if (parseTime(text) === timeMs) return text;
  const offsetMs = getZoneOffsetMs(timeMs);
  return `${text} ${offsetMs < 0 ? "-" : "+"}${formatRfc3339(Math.abs(offsetMs)).slice(11, 16)}`;
}

/**
 * @param {Record<string, string | undefined>} groups Of CALENDAR_TIME.
 * @param {number} referenceMs
 */
function convertCalendarTime(groups, referenceMs) {
  const [referenceYear, referenceMonth, referenceDay] = formatTime(referenceMs).split(/[- ]/);
  const { year, month = referenceMonth, day = referenceDay, hour = "0", minute = "00", second = "00" } = groups;
  const zone = groups.zone?.replace("UTC", "Z").replace(/(\d\d)(\d\d)/, "$1:$2") ?? (isLocal ? "" : "Z");
  const years = year === undefined ? [0, -1, 1].map((offset) => Number(referenceYear) + offset) : [year];
  const candidates = years.map((candidate) => `${candidate}-${month.padStart(2, "0")}-${day.padStart(2, "0")}`)
    // Date.parse turns February 31 into a day of March.
    .filter((date) => new Date(date).getUTCDate() === Number(day))
    .map((date) => Date.parse(`${date}T${hour.padStart(2, "0")}:${minute}:${second}.${groups.fraction ?? 0}${zone}`));
  return candidates.sort((left, right) => Math.abs(left - referenceMs) - Math.abs(right - referenceMs))[0] ?? NaN;
}

/**
 * Accepts a date, a time of day or both, with an optional zone; "now"; "now-15m"; or a Unix time in s, ms, µs or ns.
 * @param {string} text
 * @param {number} referenceMs Supplies a missing date. A missing year is the one that is nearest to it.
 * @returns {number} NaN if `text` is invalid.
 */
export function parseTime(text, referenceMs = getNowMs()) {
  const trimmed = text.trim().replace(/^"(.*)"$/, "$1").toUpperCase();
  if (/^\d{10}((\d{3}){0,3}|\.\d+)$/.test(trimmed)) {
    return Number(trimmed.replace(".", "").padEnd(13, "0").slice(0, 13));
  }
  const relative = /^NOW(?:\s*-\s*(.+))?$/.exec(trimmed);
  if (relative) return getNowMs() - (relative[1] ? parseDuration(relative[1]) : 0);
  const groups = CALENDAR_TIME.exec(trimmed)?.groups;
  return groups ? convertCalendarTime(groups, referenceMs) : NaN;
}

/**
 * A bound without a date takes that of the other bound, or else that of `referenceMs`. If the bounds would then
 * be reversed, as in 23:50 to 00:10, the range spans midnight.
 * @param {string} startText
 * @param {string} endText
 * @param {number} referenceMs
 * @returns {TimeRange} An invalid bound is NaN.
 */
export function parseTimeRange(startText, endText, referenceMs = getNowMs()) {
  const endMs = parseTime(endText, parseTime(startText, referenceMs) || referenceMs);
  const startMs = parseTime(startText, endMs || referenceMs);
  if (!(endMs < startMs)) return { startMs, endMs };
  // A day before or after noon is on the adjacent date, also when daylight saving time begins or ends.
  const candidates = [
    { startMs: parseTime(startText, parseTime("12:00", endMs) - UNIT_MS.d), endMs },
    { startMs, endMs: parseTime(endText, parseTime("12:00", startMs) + UNIT_MS.d) },
  ].filter((range) => range.startMs < range.endMs);
  return candidates.findLast((range) => range.startMs <= referenceMs) ?? candidates[0] ?? { startMs, endMs };
}

/**
 * @param {string} text Such as "15m".
 * @returns {number} NaN if `text` is invalid.
 */
export function parseDuration(text) {
  const match = /^([1-9]\d{0,4})(ms|[smhd])$/.exec(text.toLowerCase());
  return match ? Number(match[1]) * UNIT_MS[match[2]] : NaN;
}

/**
 * Rounds down to the largest unit.
 * @param {number} durationMs
 */
export function formatDuration(durationMs) {
  const [unit, unitMs] = Object.entries(UNIT_MS).find(([, length]) => length <= durationMs) ?? ["s", UNIT_MS.s];
  return `${Math.floor(durationMs / unitMs)}${unit}`;
}

/**
 * Returns "1m30s".
 * @param {number} durationMs A positive integer.
 */
export function formatExactDuration(durationMs) {
  return Object.entries(UNIT_MS).map(([unit, unitMs], index, units) => {
    const count = Math.floor((durationMs % (units[index - 1]?.[1] ?? Infinity)) / unitMs);
    return count > 0 ? `${count}${unit}` : "";
  }).join("");
}

/**
 * Unlike a Unix time, RFC 3339 is unambiguous near 1970.
 * @param {number} timeMs
 */
export function formatRfc3339(timeMs) {
  return new Date(timeMs).toISOString();
}

/**
 * A window is (t - length, t], so the one that ends a nanosecond before `endMs` is [endMs - length, endMs).
 * @param {number} endMs
 */
export function formatEvaluationTime(endMs) {
  return formatRfc3339(endMs - 1).replace("Z", "999999Z");
}

/** @param {TimeRange} range */
export function getRangeParameters({ startMs, endMs }) {
  return { start: formatRfc3339(startMs), end: formatRfc3339(endMs) };
}

/**
 * @param {string} timestamp RFC 3339 in UTC, with nine fractional digits.
 * @returns {string} The timestamp one nanosecond later.
 */
export function getNextTimestamp(timestamp) {
  const nanoseconds = Number(timestamp.slice(23, 29)) + 1;
  const timeMs = Date.parse(timestamp) + Math.floor(nanoseconds / 1e6);
  return formatRfc3339(timeMs).replace("Z", `${String(nanoseconds % 1e6).padStart(6, "0")}Z`);
}
