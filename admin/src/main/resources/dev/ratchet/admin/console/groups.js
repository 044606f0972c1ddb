// The groups whose members the user may change, and the members of one.
/** @import { Group, GroupMember, Results } from "./answers.js" */
import { doubtNote, outcomeLine } from "./outcome.js";
import { api, card, el, muted, number } from "./page.js";
import { resultList, searchForm } from "./people.js";

/**
 * @param {HTMLElement} container
 * @param {string} text
 * @returns {Promise<undefined>}
 */
export async function groupsView(container, text) {
  const form = searchForm("A group's name", text, (next) =>
    location.assign(`#groups/${encodeURIComponent(next)}`),
  );
  const results = await api("desk/own-groups", { query: { text } });
  container.replaceChildren(
    card(
      "Your groups",
      form,
      resultList(results, ({ id, name }) => el("a", { href: `#group/${id}` }, name)),
    ),
  );
}

/**
 * @param {Group} group
 * @param {(member: GroupMember) => unknown} remove
 */
function membersCard({ entry, members, tooLarge, dynamic }, remove) {
  /** @param {GroupMember} member */
  const item = (member) =>
    el(
      "li",
      {},
      entry.editable && el("button", { onclick: () => remove(member) }, "Remove"),
      ` ${member.name}`,
      el("div", { className: "muted" }, member.id ? member.value : "Not a known account"),
    );
  return card(
    tooLarge ? "Members" : `Members (${number(members.length)})`,
    tooLarge && muted("They are too many to list. Find a person to add or remove them."),
    dynamic && muted("The group's memberURL may give it further members."),
    el("ul", {}, members.map(item)),
  );
}

/**
 * @param {HTMLElement} container
 * @param {string} id
 * @returns {Promise<undefined>}
 */
export async function groupView(container, id) {
  const cards = el("div", {});
  /** @type {Results | undefined} */
  let found;
  const form = searchForm("A person to add", "", async (text) => {
    found = await api("desk/candidates", { query: { text } });
    await draw();
  });
  /** @type {(kind: "join" | "leave", person: string) => Promise<void>} */
  const regroup = (kind, person) =>
    outcome.take(() => api("desk/action", { body: { id: person, kind, group: id } }));
  /** @param {GroupMember} member */
  const remove = ({ id: person, name, attribute, value }) =>
    confirm(`Remove ${name}?`) &&
    (person
      ? regroup("leave", person)
      : outcome.take(() => api("desk/removal", { body: { group: id, attribute, value } })));
  /** @type {(group: Group, results: Results) => HTMLElement} */
  const candidates = ({ members, tooLarge }, results) =>
    resultList(results, (person) => [
      members.some((member) => member.id === person.id)
        ? el("span", { className: "badge" }, "Member")
        : el("button", { onclick: () => regroup("join", person.id) }, "Add"),
      tooLarge && el("button", { onclick: () => regroup("leave", person.id) }, "Remove"),
      ` ${person.name}`,
    ]);
  const draw = async () => {
    const group = await api("desk/group", { query: { id } });
    const { name, dn, editable } = group.entry;
    cards.replaceChildren(
      card(
        name,
        muted(dn),
        doubtNote(group.doubt),
        editable && [form, found !== undefined && candidates(group, found)],
      ),
      membersCard(group, remove),
    );
  };
  const outcome = outcomeLine(cards, draw);
  container.replaceChildren(cards, outcome.line);
  await draw();
}
