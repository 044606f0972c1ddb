// One account as the help desk sees it: why it cannot sign in, its groups and its history.
/** @import { Found, Person, ShownChange } from "./answers.js" */
import { api, card, el, muted, time } from "./page.js";
import { resultList, searchForm } from "./people.js";

/** @typedef {(label: string, kind: string, more?: {group?: Found, question?: string}) => HTMLElement} Offer */

/** @param {ShownChange} change */
function changeItem(change) {
  const lines = [
    change.oldDn && `was ${change.oldDn}`,
    ...change.attributes.flatMap(({ name, oldValues, newValues, note }) => [
      ...oldValues.map((value) => `− ${name}: ${value}`),
      ...newValues.map((value) => `+ ${name}: ${value}`),
      note && `${name} (${note})`,
    ]),
  ];
  return el(
    "li",
    {},
    el("time", {}, time(Date.parse(change.time))),
    ` ${change.command || change.operation} by ${change.author}${change.proxy && ` through ${change.proxy}`}, on ${change.server}`,
    el("div", { className: "value muted" }, lines.filter(Boolean).join("\n")),
  );
}

/** @param {string} id */
function historyCard(id) {
  const list = el("ul", {});
  const end = el("div", {}, muted("Loading…"));
  /** @param {string} after */
  const load = (after) =>
    api("desk/history", { query: { id, after } }).then(
      ({ changes, gaps, next }) => {
        list.append(...changes.map(changeItem));
        const older = el("button", {}, "Show older");
        older.onclick = () => {
          older.remove();
          load(next);
        };
        end.replaceChildren(
          el(
            "div",
            {},
            !list.firstChild && muted("No changes."),
            gaps.map(muted),
            next !== "" && older,
          ),
        );
      },
      (/** @type {Error} */ error) => end.replaceChildren(muted(error.message)),
    );
  load("");
  return card("History", list, end);
}

/**
 * @param {Person} person
 * @param {Offer} offer
 */
function accountCard({ entry, details, obstacles, wrongPasswords }, offer) {
  const actions = entry.deleted
    ? [offer("Undelete", "undelete", { question: `Bring ${entry.name} back?` })]
    : [
        offer("Unlock", "unlock"),
        offer("Reset password", "reset", { question: `Give ${entry.name} a new password?` }),
        offer("Disable", "disable", { question: `Stop ${entry.name} from signing in?` }),
        offer("Enable", "enable"),
      ];
  return card(
    entry.name,
    muted(entry.dn),
    el(
      "dl",
      {},
      details.flatMap(({ name, value }) => [el("dt", {}, name), el("dd", {}, value)]),
    ),
    obstacles.map((text) => el("p", { className: "WARNING" }, text)),
    !obstacles.length && el("p", {}, "Nothing keeps this account from signing in."),
    wrongPasswords.map(({ address, lastMillis }) =>
      muted(`A wrong password came from ${address} at ${time(lastMillis)}.`),
    ),
    el("div", { className: "actions" }, actions),
  );
}

/**
 * @param {Found[]} groups
 * @param {Offer} offer
 */
function groupsCard(groups, offer) {
  const found = el("div", {});
  const form = searchForm("A group to add", "", async (text) => {
    const results = await api("desk/groups", { query: { text } });
    found.replaceChildren(
      resultList(results, (group) => [offer("Add", "join", { group }), ` ${group.name}`]),
    );
  });
  return card(
    "Groups",
    resultList({ entries: groups, more: false }, (group) => [
      offer("Remove", "leave", { group }),
      ` ${group.name}`,
    ]),
    form,
    found,
  );
}

/**
 * @param {HTMLElement} container
 * @param {string} id
 * @returns {Promise<undefined>}
 */
export async function personView(container, id) {
  const cards = el("div", {});
  const outcome = el("p", { id: "outcome", role: "status" });
  const lastPassword = el("p", {});
  let state = "";
  container.replaceChildren(lastPassword, cards, outcome);
  const draw = async () => {
    const person = await api("desk/person", { query: { id } });
    state = person.state;
    cards.replaceChildren(
      el(
        "div",
        {},
        accountCard(person, offer),
        !person.entry.deleted && groupsCard(person.groups, offer),
        historyCard(id),
      ),
    );
  };
  /** @param {{kind: string, group: string}} action */
  const take = async (action) => {
    cards.inert = true;
    outcome.className = "";
    outcome.textContent = "Working…";
    try {
      const { message, password } = await api("desk/action", { body: { id, state, ...action } });
      if (password) lastPassword.replaceChildren("You set the password ", el("code", {}, password));
      outcome.replaceChildren(message, " ", el("code", {}, password));
    } catch (error) {
      outcome.className = "refused";
      outcome.textContent = /** @type {Error} */ (error).message;
    }
    await draw().finally(() => cards.removeAttribute("inert"));
  };
  /** @type {Offer} */
  const offer = (label, kind, { group, question } = {}) =>
    el(
      "button",
      { onclick: () => (!question || confirm(question)) && take({ kind, group: group?.id ?? "" }) },
      label,
    );
  await draw();
}
