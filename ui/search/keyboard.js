// Single-key shortcuts. They are inactive while a form control has the focus.

/**
 * Moves the focus through the lines of the open dialog, or else of the page.
 * @param {1 | -1} offset
 */
function focusLine(offset) {
  const scope = document.querySelector("dialog[open]") ?? document;
  const summaries = [...scope.querySelectorAll(".line > summary")];
  const index = summaries.findIndex((summary) => summary.parentElement?.contains(document.activeElement));
  const next = summaries[index < 0 ? 0 : index + offset];
  if (!(next instanceof HTMLElement)) return;
  next.focus({ preventScroll: true });
  next.scrollIntoView({ block: "nearest" });
}

/** @param {Record<string, () => void>} pageActions By key. They are inactive while a dialog is open. */
export function bindKeys(pageActions) {
  document.addEventListener("keydown", (event) => {
    const target = event.target instanceof Element ? event.target : document.body;
    // Some keyboard layouts type brackets with AltGr, which Windows reports as Ctrl and Alt.
    const hasModifier = (event.ctrlKey || event.metaKey || event.altKey) && !event.getModifierState("AltGraph");
    if (hasModifier || target.matches("input, textarea, select")) return;
    /** @type {Record<string, (() => void) | undefined>} */
    const actions = {
      j: () => focusLine(1),
      k: () => focusLine(-1),
      ...(target.matches(".line > summary") && { ArrowDown: () => focusLine(1), ArrowUp: () => focusLine(-1) }),
      ...(document.querySelector("dialog[open]") === null && pageActions),
    };
    const action = actions[event.key];
    if (!action) return;
    event.preventDefault();
    action();
  });
}
