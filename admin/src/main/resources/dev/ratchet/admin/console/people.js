// The help desk's search. Its text is part of the address, so going back shows the results again.
/** @import { Found, Results } from "./answers.js" */
import { api, card, el, muted, withLocalTimes } from "./page.js";

/**
 * @param {string} label
 * @param {string} value
 * @param {(text: string) => unknown} find
 */
export function searchForm(label, value, find) {
  const input = el("input", {
    type: "search",
    ariaLabel: label,
    placeholder: label,
    value,
    required: true,
  });
  const form = el("form", { className: "search" }, input, el("button", {}, "Find"));
  form.onsubmit = (event) => {
    event.preventDefault();
    return find(input.value.trim());
  };
  return form;
}

/**
 * @param {Results} results
 * @param {(entry: Found) => import("./page.js").Content} show
 */
export function resultList({ entries, more }, show) {
  const items = entries.map((entry) =>
    el(
      "li",
      {},
      show(entry),
      entry.about !== "" && el("div", {}, withLocalTimes(entry.about)),
      el("div", { className: "muted" }, entry.dn),
    ),
  );
  return el(
    "div",
    {},
    el("ul", {}, items),
    more ? muted("There may be more. Add a word.") : !entries.length && muted("None."),
  );
}

/**
 * @param {HTMLElement} container
 * @param {string} text
 * @returns {Promise<undefined>}
 */
export async function peopleView(container, text) {
  const form = searchForm("Name, uid, mail or DN", text, (next) =>
    next === text
      ? peopleView(container, text)
      : location.assign(`#people/${encodeURIComponent(next)}`),
  );
  const found = el("div", { role: "status" }, text !== "" && muted("Searching…"));
  container.replaceChildren(card("Find a person", form, found));
  form.querySelector("input")?.focus();
  if (!text) return;
  /** @param {Found} entry */
  const link = ({ id, name }) => el("a", { href: `#person/${id}` }, name);
  const bin = el("button", {}, "Look among deleted people");
  bin.onclick = async () =>
    bin.replaceWith(
      el("h2", {}, "Deleted"),
      resultList(await api("desk/deleted", { query: { text } }), link),
    );
  const results = await api("desk/accounts", { query: { text } }).finally(() =>
    found.replaceChildren(),
  );
  found.append(resultList(results, link), bin);
}
