// Displays untrusted text.
import { makeElement } from "../common/dom.js";

// Control characters other than tab and line breaks are invisible, and bidirectional controls reorder their neighbours.
const HIDDEN_CHARACTER = /(?![\t\n]|\r\n)[\p{Cc}\p{Bidi_Control}]/gu;

/**
 * Shows hidden characters as \uXXXX, as the command line does.
 * @param {string} text
 * @param {number} maxLength
 */
export function escapeText(text, maxLength = Infinity) {
  const prefix = text.length > maxLength ? `${text.slice(0, maxLength)}…` : text;
  return prefix.replace(HIDDEN_CHARACTER, (character) => `\\u${character.charCodeAt(0).toString(16).padStart(4, "0")}`);
}

/**
 * @param {string} text
 * @param {RegExp | undefined} pattern Has one capture group, around the whole match.
 */
export function highlightText(text, pattern) {
  if (!pattern) return [text];
  return text.split(pattern).map((piece, index) => (index % 2 === 1 ? makeElement("mark", {}, piece) : piece));
}
