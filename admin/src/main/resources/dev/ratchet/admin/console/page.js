// What every view needs. Strings only ever become text nodes, so directory text cannot be markup.
/** @import { Answers, Cluster, IdentityChange } from "./answers.js" */

/** @typedef {Node | string | false} Child */
/** @typedef {Child | Child[]} Content */
/** @typedef {(cluster: Cluster) => unknown} Redraw */

/**
 * An element of index.html.
 * @template {Element} T
 * @param {string} selector
 * @param {new () => T} type
 */
export function part(selector, type) {
  const found = document.querySelector(selector);
  if (found instanceof type) return found;
  throw new Error(`The page has no ${selector}.`);
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]>} properties
 * @param {Content[]} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function el(tag, properties, ...children) {
  const node = Object.assign(document.createElement(tag), properties);
  node.append(...children.flat().filter((child) => child !== false));
  return node;
}

/**
 * @param {string[]} headings
 * @param {Content[][]} rows
 */
export function table(headings, rows) {
  /** @type {(tag: "th" | "td", cells: Content[]) => HTMLElement} */
  const row = (tag, cells) =>
    el(
      "tr",
      {},
      ...cells.map((content, column) => {
        const cell = el(tag, {}, content);
        // A phone has no room for columns, and shows each cell behind its heading.
        cell.dataset.heading = headings[column];
        return cell;
      }),
    );
  return el(
    "table",
    {},
    el("thead", {}, row("th", headings)),
    el("tbody", {}, ...rows.map((cells) => row("td", cells))),
  );
}

/**
 * @param {Content} title
 * @param {Content[]} children
 */
export function card(title, ...children) {
  return el("section", { className: "card" }, el("h2", {}, title), ...children);
}

/** @param {string} text */
export function muted(text) {
  return el("p", { className: "muted" }, text);
}

/** @param {number} n */
export const number = (n) => n.toLocaleString("en-US");

/** @param {number} millis */
export const time = (millis) => new Date(millis).toLocaleString("sv-SE");

/**
 * The server writes the times in its sentences in UTC.
 * @param {string} text
 */
export const withLocalTimes = (text) =>
  text.replace(/\b\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d(\.\d+)?Z/g, (utc) => {
    const millis = Date.parse(utc);
    return Number.isNaN(millis) ? utc : time(millis);
  });

/**
 * A value that is an LDAP time in UTC is followed by the local time.
 * @param {string} value
 */
export function withLocalTime(value) {
  const parts = value.match(/^([12]\d{3})(\d\d)(\d\d)(\d\d)(\d\d)(\d\d)(?:\.\d+)?Z$/);
  const millis = parts
    ? Date.parse(`${parts.slice(1, 4).join("-")}T${parts.slice(4).join(":")}Z`)
    : Number.NaN;
  return Number.isNaN(millis) ? value : `${value} (${time(millis)})`;
}

/**
 * What the sign-in said of the user. It only chooses what is offered: the server judges each request.
 * @param {"administrator" | "overAccounts" | "overGroups"} right
 */
export const may = (right) => sessionStorage.getItem(right) !== "false";

/** @param {number} seconds */
export function duration(seconds) {
  if (seconds < 120) return `${Math.max(0, Math.round(seconds))} s`;
  if (seconds < 7200) return `${Math.round(seconds / 60)} min`;
  if (seconds < 172800) return `${Math.round(seconds / 3600)} h`;
  return `${Math.round(seconds / 86400)} days`;
}

/**
 * Replaces peer addresses in a text with the servers' names, and its times with local ones.
 * @param {Cluster} cluster
 * @param {string} text
 */
export function withNames(cluster, text) {
  return withLocalTimes(text).replace(
    /(\[[\w:.%]+]|[\w.-]+):\d+/g,
    (address) => cluster.servers.find((s) => s.server.address === address)?.server.name ?? address,
  );
}

/**
 * What kind of identity change it was, and whether its server has yet to serve.
 * @param {Cluster} cluster
 * @param {IdentityChange} change
 */
export function changeBadges(cluster, { kind, invocationId }) {
  const waits = cluster.servers.some(
    (s) => s.invocationId === invocationId && ["at-gate", "seeding"].includes(s.state),
  );
  return el(
    "span",
    {},
    el("span", { className: `badge ${kind}` }, kind),
    waits && [" ", el("span", { className: "badge waiting" }, "still at the gate")],
  );
}

/** @param {string} dn */
export function entryLink(dn, text = dn) {
  return el("a", { href: `#entries/${encodeURIComponent(dn)}` }, text);
}

/** @param {Error} [error] */
export function showError(error) {
  const banner = part("#error", HTMLElement);
  banner.textContent = withLocalTimes(error?.message ?? "");
  banner.hidden = !error;
}

/**
 * A POST if there is a body, else a GET. A refused session sends the user back to the sign-in.
 * @template {keyof Answers} Path
 * @param {Path} path
 * @param {{query?: Record<string, string>, body?: object, patienceMillis?: number}} [request]
 * @returns {Promise<Answers[Path]>}
 */
export async function api(path, { query, body, patienceMillis = body ? 300_000 : 60_000 } = {}) {
  const token = sessionStorage.getItem("token");
  const { status, answer } = await fetch(`api/${path}?${new URLSearchParams(query)}`, {
    method: body ? "POST" : "GET",
    headers: { Authorization: `Bearer ${token}` },
    body: body && JSON.stringify(body),
    signal: AbortSignal.timeout(patienceMillis),
  })
    .then(async (response) => {
      if (response.headers.has("Ratchet-Saved-Alone")) {
        showError(
          new Error("Saved alone: this site is cut off, and no other site holds this yet."),
        );
      }
      return { status: response.status, answer: await response.json() };
    })
    .catch(() => {
      const unsure = body && !path.startsWith("sign-");
      throw new Error(
        unsure
          ? "The outcome is unknown, as this server does not answer. Look at the entry on another."
          : "This server does not answer.",
      );
    });
  if (status === 403 && token && token === sessionStorage.getItem("token")) {
    sessionStorage.removeItem("token");
    dispatchEvent(new Event("hashchange"));
    showError(new Error("The session has ended. Sign in again."));
  }
  if (status !== 200) throw new Error(answer.message);
  return answer;
}
