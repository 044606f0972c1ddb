// The types of the server's answers, as far as the console reads them. Each mirrors a Java record.

/** @typedef {{name: string, address: string, site: string, ldapUrl: string, adminUrl: string}} Member */
/** @typedef {{address: string, pulling: boolean, supplying: boolean}} Link */
/**
 * @typedef {object} ServerReport
 * @property {Member} server
 * @property {string} state
 * @property {string} version
 * @property {string} invocationId
 * @property {string} reason
 * @property {number} identityChangedMillis
 * @property {number} appliedUsn
 * @property {number} lagChanges
 * @property {number} entries
 * @property {number} idsInReserve
 * @property {string[]} witnesses
 * @property {string[]} voters
 * @property {Link[]} links
 */
/** @typedef {{kind: string, servers: string[], text: string}} Finding */
/** @typedef {{timeMillis: number, server: Member, kind: string, invocationId: string, reason: string}} IdentityChange */
/** @typedef {{timeMillis: number, healthy: boolean, attention: Finding[], servers: ServerReport[], timeline: IdentityChange[]}} Cluster */
/** @typedef {{timeMillis: number, level: string, message: string}} LogEvent */
/** @typedef {{kind: string, dn: string, detail: string}} Conflict */
/** @typedef {{dns: string[], commonNames: string[], more: boolean, cutShort: boolean}} Children */
/** @typedef {{name: string, values: string[], count: number, more: boolean}} AttributeView */
/** @typedef {{what: string, version: number, timeMillis: number, run: string, usn: number}} StampView */
/** @typedef {{dn: string, attributes: AttributeView[], stamps: StampView[], children: Children}} EntryView */
/** @typedef {{id: string, dn: string, name: string, deleted: boolean, about: string, editable: boolean}} Found */
/** @typedef {{entries: Found[], more: boolean}} Results */
/** @typedef {{entry: Found, details: {name: string, value: string}[], obstacles: string[], wrongPasswords: {address: string, lastMillis: number}[], groups: Found[], state: string, passwordState: string, actions: string[], doubt: string}} Person */
/** @typedef {{id: string, name: string, attribute: string, value: string}} GroupMember */
/** @typedef {{entry: Found, members: GroupMember[], tooLarge: boolean, dynamic: boolean, doubt: string}} Group */
/** @typedef {{message: string, password: string, passwordState: string}} Done */
/** @typedef {{name: string, oldValues: string[], newValues: string[], note: string}} ChangedValues */
/** @typedef {{time: string, author: string, proxy: string, command: string, server: string, operation: string, oldDn: string, newDn: string, attributes: ChangedValues[]}} ShownChange */
/**
 * The answer at each path below `api/`.
 * @typedef {{
 *   "sign-in": {token: string, server: string, administrator: boolean, overAccounts: boolean, overGroups: boolean},
 *   "sign-out": unknown,
 *   cluster: Cluster,
 *   events: {events: LogEvent[]},
 *   conflicts: {conflicts: Conflict[]},
 *   settle: unknown,
 *   entry: EntryView,
 *   children: Children,
 *   find: Children,
 *   values: AttributeView,
 *   "desk/accounts": Results,
 *   "desk/deleted": Results,
 *   "desk/groups": Results,
 *   "desk/candidates": Results,
 *   "desk/own-groups": Results,
 *   "desk/group": Group,
 *   "desk/person": Person,
 *   "desk/history": {changes: ShownChange[], gaps: string[], next: string},
 *   "desk/action": Done,
 *   "desk/removal": Done,
 * }} Answers
 */

export {};
