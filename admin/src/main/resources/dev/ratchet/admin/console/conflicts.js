// What partitions left for a person to decide, each with the ways to settle it.
/** @import { Conflict } from "./answers.js" */
import { api, card, el, entryLink, muted, showError, table, withLocalTimes } from "./page.js";

/** Finding clashing numbers reads a whole index, so the list takes at most a tenth of the time. */
const REST_PER_WORK = 9;

/** @param {HTMLElement} container */
export async function conflictsView(container) {
  /** @type {string | undefined} */
  let shown;
  let asked = 0;
  let due = 0;
  const load = async () => {
    const turn = ++asked;
    const began = performance.now();
    due = Infinity;
    const { conflicts } = await api("conflicts").finally(() => {
      due = performance.now() + REST_PER_WORK * (performance.now() - began);
    });
    // An unchanged list is left alone, so that it keeps the focus and any selected text.
    if (shown === undefined) showError();
    if (turn !== asked || JSON.stringify(conflicts) === shown) return;
    shown = JSON.stringify(conflicts);
    const list = table(["Kind", "Entry", "What happened", ""], conflicts.map(row));
    container.replaceChildren(card("Conflicts", conflicts.length ? list : muted("No conflicts.")));
  };
  /** @type {(conflict: Conflict, newDn: string) => Promise<unknown>} */
  const settle = (conflict, newDn) => api("settle", { body: { conflict, newDn } }).finally(load);
  /** @param {Conflict} conflict */
  const rename = (conflict) => {
    const newDn = prompt("The entry's new DN:", conflict.dn);
    return newDn && settle(conflict, newDn);
  };
  /** @param {Conflict} conflict */
  const remove = (conflict) => confirm(`Delete ${conflict.dn}?`) && settle(conflict, "");
  /** @param {Conflict} conflict */
  const row = (conflict) => [
    el("span", { className: "badge" }, conflict.kind),
    entryLink(conflict.dn),
    withLocalTimes(conflict.detail),
    el(
      "span",
      { className: "actions" },
      ["name", "orphan"].includes(conflict.kind) &&
        el("button", { onclick: () => rename(conflict) }, "Rename or move"),
      conflict.kind !== "schema" && el("button", { onclick: () => remove(conflict) }, "Delete"),
    ),
  ];
  // A server at the gate has no list yet, and is asked again with each report.
  await load().catch(showError);
  return () => performance.now() >= due && load();
}
