// The entry browser: search, the way up and down the tree, values and stamps.
import { api, card, el, entryLink, muted, number, table, time } from "./page.js";

const LINKING = new Set(["member", "uniquemember", "memberof", "manager", "owner", "seealso"]);

const rdns = (dn) => dn.match(/(?:\\.|[^,\\])+/gs) ?? [];

function list({ dns, more }, label) {
  return [
    el("ul", {}, ...dns.map((dn) => el("li", {}, entryLink(dn, label(dn))))),
    !dns.length && muted("None."),
    more && muted("There may be more. Narrow the search."),
  ].filter(Boolean);
}

function values({ name, values, count }) {
  const show = (value) => (LINKING.has(name.toLowerCase()) ? entryLink(value) : value);
  return [
    ...values.map((value) => el("div", { className: "value" }, show(value))),
    count > values.length && muted(`and ${number(count - values.length)} more`),
  ];
}

export async function entriesView(container, dn) {
  const input = el("input", {
    type: "search",
    ariaLabel: "Search",
    placeholder: "uid, name, mail or (filter)",
    required: true,
  });
  const found = el("div", { id: "found" });
  const search = el("form", {}, input, el("button", {}, "Find"));
  search.onsubmit = async (event) => {
    event.preventDefault();
    const matches = await api(`find?text=${encodeURIComponent(input.value)}`);
    found.replaceChildren(...list(matches, String));
  };
  const side = el("aside", {}, card("Search", search, found));
  container.replaceChildren(side);

  const entry = await api(`entry?dn=${encodeURIComponent(dn)}`);
  const parts = rdns(entry.dn);
  const trail = parts.flatMap((rdn, i) => [i > 0 && ",", entryLink(parts.slice(i).join(","), rdn)]);
  side.append(card("Children", ...list(entry.children, (child) => rdns(child)[0])));
  const attributes = entry.attributes.map((attribute) => [attribute.name, values(attribute)]);
  const stamps = entry.stamps.map((stamp) => [
    stamp.what,
    String(stamp.version),
    el("time", {}, time(stamp.timeMillis)),
    el("code", {}, stamp.run),
    String(stamp.usn),
  ]);
  container.append(
    el(
      "div",
      {},
      card(trail, table(["Attribute", "Values"], attributes)),
      card("Stamps", table(["Of", "Version", "Written", "Origin run", "Origin USN"], stamps)),
    ),
  );
}
