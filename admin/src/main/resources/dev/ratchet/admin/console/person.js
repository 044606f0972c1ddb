// One account as the help desk sees it: why it cannot sign in, its groups and its history.
/** @import { Done, Found, Person, ShownChange } from "./answers.js" */
import { doubtNote, outcomeLine } from "./outcome.js";
import { api, card, el, may, muted, time, withLocalTime, withLocalTimes } from "./page.js";
import { resultList, searchForm } from "./people.js";

const CHECK_MILLIS = 2000;
const CHECK_PATIENCE_MILLIS = 10_000;

/** @typedef {(label: string, kind: string, more?: {group?: Found, question?: string}) => HTMLElement} Offer */

/** @param {ShownChange} change */
function changeItem(change) {
  const lines = [
    change.oldDn && `was ${change.oldDn}`,
    ...change.attributes.flatMap(({ name, oldValues, newValues, note }) => [
      ...oldValues.map((value) => `− ${name}: ${withLocalTime(value)}`),
      ...newValues.map((value) => `+ ${name}: ${withLocalTime(value)}`),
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
            gaps.map(withLocalTimes).map(muted),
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
function accountCard({ entry, details, obstacles, wrongPasswords, actions, doubt }, offer) {
  /** @type {Record<string, [label: string, question?: string]>} */
  const words = {
    unlock: ["Unlock"],
    reset: ["Reset password", `Give ${entry.name} a new password?`],
    disable: ["Disable", `Stop ${entry.name} from signing in?`],
    enable: ["Enable"],
    undelete: ["Undelete", `Bring ${entry.name} back?`],
  };
  const buttons = actions.map((kind) => offer(words[kind][0], kind, { question: words[kind][1] }));
  return card(
    entry.name,
    muted(entry.dn),
    entry.deleted && muted(withLocalTimes(entry.about)),
    el(
      "dl",
      {},
      details.flatMap(({ name, value }) => [el("dt", {}, name), el("dd", {}, value)]),
    ),
    doubtNote(doubt),
    obstacles.map((text) => el("p", { className: "WARNING" }, withLocalTimes(text))),
    !obstacles.length &&
      el(
        "p",
        {},
        doubt
          ? "This server knows of nothing that bars it."
          : "Nothing keeps this account from signing in.",
      ),
    wrongPasswords.map(({ address, lastMillis }) =>
      muted(`A wrong password came from ${address} at ${time(lastMillis)}.`),
    ),
    el("div", { className: "actions" }, buttons),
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
      resultList(results, (group) => [
        group.editable && offer("Add", "join", { group }),
        ` ${group.name}`,
      ]),
    );
  });
  return card(
    "Groups",
    resultList({ entries: groups, more: false }, (group) => [
      group.editable && offer("Remove", "leave", { group }),
      ` ${group.name}`,
    ]),
    may("overGroups") && [form, found],
  );
}

/**
 * @param {HTMLElement} container
 * @param {string} id
 * @returns {Promise<undefined>}
 */
export async function personView(container, id) {
  const cards = el("div", {});
  const lastPassword = el("p", { role: "status" });
  const unchecked = el("span", { className: "WARNING" });
  let state = "";
  /**
   * The reset whose password is on the page.
   * @type {Done | undefined}
   */
  let reset;
  /**
   * Takes the password off the page once the account has another, and says so if that is not known.
   * @param {Done | undefined} asked the reset that was shown when the server was asked
   * @param {Person | Error} answer
   */
  const checkPassword = (asked, answer) => {
    if (!reset || asked !== reset) return false;
    if (!(answer instanceof Error) && answer.passwordState !== reset.passwordState) {
      reset = undefined;
      lastPassword.replaceChildren();
      outcome.refuse("The password that you set has since been replaced, and no longer works.");
      return true;
    }
    const doubt = answer instanceof Error ? answer.message : answer.doubt;
    unchecked.textContent = doubt && ` Someone may have replaced it. ${doubt}`;
    container.classList.toggle("unchecked", doubt !== "");
    return false;
  };
  /** @param {Done} own */
  const watch = async (own) => {
    if (reset !== own || !container.isConnected) return;
    const answer = await api("desk/person", {
      query: { id },
      patienceMillis: CHECK_PATIENCE_MILLIS,
    }).catch((/** @type {Error} */ error) => error);
    if (checkPassword(own, answer)) await draw();
    else setTimeout(watch, CHECK_MILLIS, own);
  };
  const draw = async () => {
    const asked = reset;
    const person = await api("desk/person", { query: { id } });
    state = person.state;
    checkPassword(asked, person);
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
  const outcome = outcomeLine(cards, draw);
  container.replaceChildren(lastPassword, cards, outcome.line);
  /** @param {{kind: string, group: string}} action */
  const take = (action) =>
    outcome.take(async () => {
      const done = await api("desk/action", { body: { id, state, ...action } });
      if (done.password) {
        reset = done;
        unchecked.replaceChildren();
        lastPassword.replaceChildren(
          "You set the password ",
          el("code", {}, done.password),
          unchecked,
        );
        setTimeout(watch, CHECK_MILLIS, done);
      }
      return done;
    });
  /** @type {Offer} */
  const offer = (label, kind, { group, question } = {}) =>
    el(
      "button",
      { onclick: () => (!question || confirm(question)) && take({ kind, group: group?.id ?? "" }) },
      label,
    );
  await draw();
}
