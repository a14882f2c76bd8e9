// Times and durations in milliseconds, and their text in the selected time zone.

const STORAGE_KEY = "wintrail.time-zone";

/** @type {Record<string, number>} */
const UNIT_MS = { d: 86_400_000, h: 3_600_000, m: 60_000, s: 1000, ms: 1 };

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
 * Accepts a date with an optional time and zone, "now", "now-15m", or a Unix time in seconds or milliseconds.
 * @param {string} text
 * @returns {number} NaN if `text` is invalid.
 */
export function parseTime(text) {
  const trimmed = text.trim().toUpperCase();
  if (/^(\d{10}|\d{13})$/.test(trimmed)) return Number(trimmed.padEnd(13, "0"));
  const relative = /^NOW(?:\s*-\s*(.+))?$/.exec(trimmed);
  if (relative) return Date.now() - (relative[1] ? parseDuration(relative[1]) : 0);
  const match = /^(\d{4}-\d\d-\d\d)(?:[T ]+(\d\d:\d\d(?::\d\d(?:\.\d+)?)?))? ?(Z|[+-]\d\d:\d\d)?$/.exec(trimmed);
  return match ? Date.parse(`${match[1]}T${match[2] ?? "00:00"}${match[3] ?? (isLocal ? "" : "Z")}`) : NaN;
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
 * Unlike a Unix time, RFC 3339 is unambiguous near 1970.
 * @param {number} timeMs
 */
export function formatRfc3339(timeMs) {
  return new Date(timeMs).toISOString();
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
