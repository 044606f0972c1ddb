// The entry browser: search, the way up and down the tree, values and stamps.
/** @import { AttributeView, Children } from "./answers.js" */
import { api, card, el, entryLink, muted, number, table, time, withLocalTime } from "./page.js";

const LINKING = new Set(["member", "uniquemember", "memberof", "manager", "owner", "seealso"]);

/**
 * @param {string} dn
 * @returns {string[]}
 */
const rdns = (dn) => dn.match(/(?:\\.|[^,\\])+/gs) ?? [];

/**
 * @template Item
 * @typedef {{items: Item[], more: boolean, stopped?: boolean}} Page
 */

/**
 * A list that grows by a page at a click. Each answer has all `items` so far, and says if there are `more`.
 * Equal items are shown once.
 * @template Item
 * @param {Page<Item>} first
 * @param {(page: number) => Promise<Page<Item>>} fetchPage
 * @param {(item: Item) => import("./page.js").Content} show
 */
function growing(first, fetchPage, show) {
  const shown = new Set();
  const list = el("ul", {});
  const button = el("button", {}, "Show more");
  const cutShort = muted("The search was cut short. Narrow it.");
  let page = 0;
  /** @param {Page<Item>} answer */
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

/**
 * @param {Children} first
 * @param {(page: number) => Promise<Children>} fetchPage
 * @param {(dn: string) => string} label
 */
function entries(first, fetchPage, label) {
  /** @param {Children} answer */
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

/**
 * @param {string} dn
 * @param {AttributeView} first
 */
function values(dn, first) {
  /** @param {string} value */
  const show = (value) =>
    LINKING.has(first.name.toLowerCase()) ? entryLink(value) : withLocalTime(value);
  /**
   * Passwords, and binary values of one size, read alike, so each text is counted.
   * @param {AttributeView} answer
   */
  const page = ({ values, more }) => {
    /** @type {Map<string, number>} */
    const counts = new Map();
    const items = values.map((text) => {
      const earlier = counts.get(text) ?? 0;
      counts.set(text, earlier + 1);
      return { text, earlier };
    });
    return { items, more };
  };
  return [
    first.more && muted(`${number(first.count)} values`),
    growing(
      page(first),
      async (n) =>
        page(await api("values", { query: { dn, attribute: first.name, page: `${n}` } })),
      ({ text }) => el("div", { className: "value" }, show(text)),
    ),
  ];
}

/**
 * @param {HTMLElement} container
 * @param {string} dn
 * @returns {Promise<undefined>}
 */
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
    /** @param {number} page */
    const find = (page) => api("find", { query: { text, page: `${page}` } });
    found.replaceChildren();
    const matches = await find(0);
    if (turn === asked) found.replaceChildren(entries(matches, find, String));
  };
  const side = el("aside", {}, card("Search", search, found));
  container.replaceChildren(side);

  const entry = await api("entry", { query: { dn } });
  const parts = rdns(entry.dn);
  const trail = parts.flatMap((rdn, i) => [i > 0 && ",", entryLink(parts.slice(i).join(","), rdn)]);
  /** @param {number} page */
  const children = (page) => api("children", { query: { dn, page: `${page}` } });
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
