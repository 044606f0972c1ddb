// What every view needs. Strings only ever become text nodes, so directory text cannot be markup.

export function el(tag, properties, ...children) {
  const node = Object.assign(document.createElement(tag), properties);
  node.append(...children.flat().filter((child) => child !== false));
  return node;
}

export function table(headings, rows) {
  const row = (tag, cells) => el("tr", {}, ...cells.map((cell) => el(tag, {}, cell)));
  return el(
    "table",
    {},
    el("thead", {}, row("th", headings)),
    el("tbody", {}, ...rows.map((cells) => row("td", cells))),
  );
}

export function card(title, ...children) {
  return el("section", { className: "card" }, el("h2", {}, title), ...children);
}

export function muted(text) {
  return el("p", { className: "muted" }, text);
}

export const number = (n) => n.toLocaleString("en-US");

export const time = (millis) => new Date(millis).toLocaleString("sv-SE");

export function duration(seconds) {
  if (seconds < 120) return `${Math.max(0, Math.round(seconds))} s`;
  if (seconds < 7200) return `${Math.round(seconds / 60)} min`;
  if (seconds < 172800) return `${Math.round(seconds / 3600)} h`;
  return `${Math.round(seconds / 86400)} days`;
}

/** Replaces peer addresses in a text with the servers' names. */
export function withNames(cluster, text) {
  return text.replace(
    /(\[[\w:.%]+]|[\w.-]+):\d+/g,
    (address) => cluster.servers.find((s) => s.server.address === address)?.server.name ?? address,
  );
}

export function entryLink(dn, text = dn) {
  return el("a", { href: `#entries/${encodeURIComponent(dn)}` }, text);
}

export function showError(error) {
  const banner = document.querySelector("#error");
  banner.textContent = error?.message ?? "";
  banner.hidden = !error;
}

/** A POST if there is a body, else a GET. A refused session sends the user back to the sign-in. */
export async function api(path, body) {
  const response = await fetch(`api/${path}`, {
    method: body ? "POST" : "GET",
    headers: { Authorization: `Bearer ${sessionStorage.getItem("token")}` },
    body: body && JSON.stringify(body),
  }).catch(() => {
    throw new Error("This server does not answer. What is shown may be out of date.");
  });
  const answer = await response.json();
  if (response.status === 403 && sessionStorage.getItem("token")) {
    sessionStorage.removeItem("token");
    dispatchEvent(new Event("hashchange"));
  }
  if (!response.ok) throw new Error(answer.message);
  return answer;
}
