// Formats numbers for display.

const EXACT_FORMAT = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });
const COMPACT_FORMAT = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 });
const SCIENTIFIC_FORMAT = new Intl.NumberFormat("en-US", { notation: "scientific", maximumSignificantDigits: 3 });
const BYTE_UNITS = ["B", "kB", "MB", "GB", "TB", "PB"];

/** @param {number} count */
export function formatCount(count) {
  return EXACT_FORMAT.format(count);
}

/**
 * @param {number} count
 * @param {string} noun In the singular.
 */
export function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/** @param {number} value */
export function formatCompact(value) {
  // The leading zeros of a small value would not fit beside a chart's axis.
  return (value !== 0 && Math.abs(value) < 0.001 ? SCIENTIFIC_FORMAT : COMPACT_FORMAT).format(value);
}

/** @param {number} byteCount */
export function formatBytes(byteCount) {
  const exponent = Math.min(Math.floor(Math.log10(Math.max(byteCount, 1)) / 3), BYTE_UNITS.length - 1);
  return `${(byteCount / 1000 ** exponent).toFixed(exponent === 0 ? 0 : 1)} ${BYTE_UNITS[exponent]}`;
}
