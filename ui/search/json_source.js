// Splits JSON text without converting its values. JSON.parse would round 64-bit integers, keep only the last value of
// a repeated key, and reorder numeric keys.

const TOKEN = /\\.|["{}[\],:]/g;

/**
 * @param {string} json A valid object or array.
 * @returns {string[]} The text of each element, or alternately of each key and value.
 */
export function splitJson(json) {
  const pieces = [];
  let depth = 0;
  let start = json.search(/\S/) + 1;
  let isInString = false;
  for (const { 0: token, index } of json.matchAll(TOKEN)) {
    if (token === '"') isInString = !isInString;
    if (token === '"' || isInString) continue;
    if (token === "{" || token === "[") {
      ++depth;
    } else if (token === "}" || token === "]" ? --depth === 0 : depth === 1) {
      pieces.push(json.slice(start, index).trim());
      start = index + 1;
    }
  }
  return pieces.filter((piece) => piece !== "");
}

/**
 * @param {string} json A valid object.
 * @returns {[key: string, valueJson: string][]}
 */
export function listJsonMembers(json) {
  const pieces = splitJson(json);
  return Array.from({ length: pieces.length / 2 },
    (_, index) => [JSON.parse(pieces[2 * index]), pieces[2 * index + 1]]);
}
