// What partitions left for a person to decide, each with the ways to settle it.
import { api, card, el, entryLink, muted, table } from "./page.js";

/** An LDIF line in Base64, so that no text in it can start another line. */
function line(name, value) {
  return `${name}:: ${btoa(String.fromCodePoint(...new TextEncoder().encode(value)))}`;
}

export async function conflictsView(container) {
  const { conflicts } = await api("conflicts");
  const change = async (dn, ...lines) => {
    await api("change", { ldif: [line("dn", dn), ...lines].join("\n") });
    await conflictsView(container);
  };
  const rename = (dn) => {
    const target = prompt("The entry's new DN:", dn);
    if (target === null) return;
    const [, rdn, parent] = target.match(/^((?:\\.|[^,\\])*),?(.*)$/s);
    const lines = [line("newrdn", rdn), "deleteoldrdn: 1", line("newsuperior", parent)];
    return change(dn, "changetype: moddn", ...lines);
  };
  const remove = (dn) => confirm(`Delete ${dn}?`) && change(dn, "changetype: delete");
  const rows = conflicts.map(({ kind, dn, detail }) => [
    el("span", { className: "badge" }, kind),
    entryLink(dn),
    detail,
    el(
      "span",
      { className: "actions" },
      kind !== "number" && el("button", { onclick: () => rename(dn) }, "Rename or move"),
      el("button", { onclick: () => remove(dn) }, "Delete"),
    ),
  ]);
  container.replaceChildren(
    card(
      "Conflicts",
      rows.length ? table(["Kind", "Entry", "What happened", ""], rows) : muted("No conflicts."),
    ),
  );
}
