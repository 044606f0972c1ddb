// The entry browser: search, the way up and down the tree, values and stamps.
import { api, card, el, entryLink, muted, number, table, time } from "./page.js";

const LINKING = new Set(["member", "uniquemember", "memberof", "manager", "owner", "seealso"]);

const ask = (path, parameters) => api(`${path}?${new URLSearchParams(parameters)}`);

const rdns = (dn) => dn.match(/(?:\\.|[^,\\])+/gs) ?? [];

/** A list that grows by a page at a click. Each answer has all `items` so far, and says if there are `more`. */
function growing(first, fetchPage, show) {
  const shown = new Set();
  const list = el("ul", {});
  const button = el("button", {}, "Show more");
  const cutShort = muted("The search was cut short. Narrow it.");
  let page = 0;
  const add = ({ items, more, stopped }) => {
    for (const item of items) {
      if (!shown.has(JSON.stringify(item))) list.append(el("li", {}, show(item)));
      shown.add(JSON.stringify(item));
    }
    button.hidden = !more;
    cutShort.hidden = !stopped;
  };
  button.onclick = async () => {
    button.disabled = true;
    try {
      add(await fetchPage(page + 1));
      page++;
    } finally {
      button.disabled = false;
    }
  };
  add(first);
  return el("div", {}, list, !shown.size && muted("None."), button, cutShort);
}

function entries(first, fetchPage, label) {
  const page = ({ dns, commonNames, more, cutShort }) => ({
    items: dns.map((dn, i) => [dn, commonNames[i]]),
    more,
    stopped: cutShort,
  });
  return growing(
    page(first),
    async (n) => page(await fetchPage(n)),
    ([dn, name]) => [
      entryLink(dn, label(dn)),
      !rdns(dn)[0].endsWith(`=${name}`) && el("span", { className: "muted" }, ` ${name}`),
    ],
  );
}

function values(dn, first) {
  const show = (value) => (LINKING.has(first.name.toLowerCase()) ? entryLink(value) : value);
  const page = ({ values, more }) => ({ items: values, more });
  return [
    first.more && muted(`${number(first.count)} values`),
    growing(
      page(first),
      async (n) => page(await ask("values", { dn, attribute: first.name, page: n })),
      (value) => el("div", { className: "value" }, show(value)),
    ),
  ];
}

export async function entriesView(container, dn) {
  const input = el("input", {
    type: "search",
    ariaLabel: "Search",
    placeholder: "Part of a name, uid or mail, or (filter)",
    required: true,
  });
  const found = el("div", { id: "found" });
  const search = el("form", {}, input, el("button", {}, "Find"));
  let asked = 0;
  search.onsubmit = async (event) => {
    event.preventDefault();
    const turn = ++asked;
    const text = input.value.trim();
    const find = (page) => ask("find", { text, page });
    found.replaceChildren();
    const matches = await find(0);
    if (turn === asked) found.replaceChildren(entries(matches, find, String));
  };
  const side = el("aside", {}, card("Search", search, found));
  container.replaceChildren(side);

  const entry = await ask("entry", { dn });
  const parts = rdns(entry.dn);
  const trail = parts.flatMap((rdn, i) => [i > 0 && ",", entryLink(parts.slice(i).join(","), rdn)]);
  const children = (page) => ask("children", { dn, page });
  side.append(
    card(
      "Children",
      entries(entry.children, children, (child) => rdns(child)[0]),
    ),
  );
  const attributes = entry.attributes.map((attribute) => [attribute.name, values(dn, attribute)]);
  const stamps = entry.stamps.map((stamp) => [
    stamp.what,
    String(stamp.version),
    el("time", {}, stamp.timeMillis > 0 && time(stamp.timeMillis)),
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
