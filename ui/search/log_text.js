// Displays untrusted text.
import { makeElement } from "../common/dom.js";

// Control characters other than tab and line breaks are invisible, and bidirectional controls reorder their neighbours.
const HIDDEN_CHARACTER = /(?![\t\n]|\r\n)[\p{Cc}\p{Bidi_Control}]/gu;

const MAX_CELL_LENGTH = 48;
const MAX_MARK_COUNT = 1000;
const EXCERPT_CONTEXT_LENGTH = 30;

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
 * Shortens `text` in the middle, because names often differ only at the end.
 * @param {string} text
 */
export function abbreviateText(text) {
  const half = MAX_CELL_LENGTH / 2;
  return escapeText(text.length > MAX_CELL_LENGTH ? `${text.slice(0, half - 1)}…${text.slice(-half)}` : text);
}

/**
 * Escapes `text`, and marks the matches of `pattern`.
 * @param {string} text
 * @param {RegExp | undefined} pattern Has one capture group, around the whole match.
 * @param {number} maxLength
 */
export function highlightText(text, pattern, maxLength = Infinity) {
  if (!pattern) return [escapeText(text, maxLength)];
  const pieces = text.slice(0, maxLength).split(pattern, 2 * MAX_MARK_COUNT);
  const length = pieces.join("").length;
  return [
    ...pieces.map((piece, index) => (index % 2 === 1 ? makeElement("mark", {}, escapeText(piece)) : escapeText(piece))),
    escapeText(text.slice(length), maxLength - length),
  ];
}

/**
 * About `maxLength` characters of `text`, which include the first match of `pattern`. The text before a late match is
 * collapsed unless lines wrap, so that the match is on the screen.
 * @param {string} text
 * @param {RegExp | undefined} pattern
 * @param {number} maxLength
 */
export function makeExcerpt(text, pattern, maxLength) {
  const match = pattern?.exec(text);
  if (!match) return [escapeText(text, maxLength)];
  const matchEnd = match.index + match[0].length;
  if (match.index < 3 * EXCERPT_CONTEXT_LENGTH) return highlightText(text, pattern, Math.max(maxLength, matchEnd));
  const start = match.index - EXCERPT_CONTEXT_LENGTH;
  return [
    escapeText(text.slice(0, EXCERPT_CONTEXT_LENGTH)),
    makeElement("span", { class: "collapsed" },
      makeElement("span", {}, escapeText(text.slice(EXCERPT_CONTEXT_LENGTH, start), maxLength))),
    ...highlightText(text.slice(start), pattern, Math.max(maxLength, matchEnd + 3 * EXCERPT_CONTEXT_LENGTH) - start),
  ];
}
