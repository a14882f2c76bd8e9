// The members of the coordination store.
import { makeElement } from "../common/dom.js";
import { formatBytes } from "../common/format.js";
import { showTable } from "./paged_table.js";

const STATES = {
  voting: { health: "healthy", text: "voting" },
  learner: { health: "degraded", text: "catching up" },
  leaderless: { health: "degraded", text: "no leader" },
  unreachable: { health: "unavailable", text: "down" },
};

/**
 * @param {HTMLElement} container
 * @param {import("./status.js").Coordinator[]} coordinators
 */
export function showCoordinatorTable(container, coordinators) {
  showTable(container, coordinators, {
    headings: ["Coordinator", "State", "URL", "Database"],
    numericColumns: [3],
    makeCells: ({ name, state, leader: isLeader, url, error, database_bytes: databaseBytes }) => [
      name,
      makeElement("span", { class: "badge", "data-health": STATES[state].health, title: error },
        isLeader ? "leader" : STATES[state].text),
      url, databaseBytes !== undefined && formatBytes(databaseBytes),
    ],
  });
}
