// Sign-in, navigation, and the poll that keeps the cluster's state fresh.
/** @import { Cluster } from "./answers.js" */
/** @import { Redraw } from "./page.js" */
import { conflictsView } from "./conflicts.js";
import { entriesView } from "./entries.js";
import { groupsView, groupView } from "./groups.js";
import { mapView } from "./map.js";
import { api, el, may, number, part, showError } from "./page.js";
import { peopleView } from "./people.js";
import { personView } from "./person.js";
import { timelineView } from "./timeline.js";

const POLL_MILLIS = 2000;
/** A server gives each silent peer three seconds before it reports. */
const REPORT_PATIENCE_MILLIS = 6000;
const OTHER_CONSOLES = 3;
/** @type {Record<string, (container: HTMLElement, argument: string) => Redraw | Promise<Redraw | undefined>>} */
const VIEWS = {
  map: mapView,
  timeline: timelineView,
  conflicts: conflictsView,
  entries: entriesView,
  people: peopleView,
  person: personView,
  groups: groupsView,
  group: groupView,
};
/**
 * The link that stands for a view which has none of its own.
 * @type {Record<string, string>}
 */
const LINKS = { person: "people", group: "groups" };

const main = part("main", HTMLElement);
const form = part("#sign-in", HTMLFormElement);
const summary = part("#summary", HTMLElement);
const outage = part("#outage", HTMLElement);
const isSignedIn = () => sessionStorage.getItem("token") !== null;
const allowedViews = () => [
  ...(may("administrator") ? ["map", "timeline", "conflicts", "entries"] : []),
  ...(may("overAccounts") ? ["people", "person"] : []),
  ...(may("overGroups") ? ["groups", "group"] : []),
];
/** @type {Cluster | undefined} */
let cluster;
/**
 * The open view's way of drawing a new cluster report, if it shows one.
 * @type {Redraw | undefined}
 */
let redraw;

async function navigate() {
  const signedIn = isSignedIn();
  form.hidden = signedIn;
  part("nav", HTMLElement).hidden = !signedIn;
  const [asked, argument = ""] = location.hash.slice(1).split("/");
  const allowed = allowedViews();
  const name = allowed.includes(asked) ? asked : allowed[0];
  const container = document.createElement("div");
  container.id = name;
  main.replaceChildren(container);
  redraw = undefined;
  showError();
  if (!signedIn) {
    cluster = undefined;
    summary.replaceChildren();
    showOutage();
    return;
  }
  part("#own-name", HTMLElement).textContent = sessionStorage.getItem("server");
  for (const link of document.querySelectorAll("nav a")) {
    const view = link.getAttribute("href")?.slice(1) ?? "";
    link.ariaCurrent = view === (LINKS[name] ?? name) ? "page" : null;
    link.toggleAttribute("hidden", !allowed.includes(view));
  }
  const draw = await VIEWS[name](container, decodeURIComponent(argument));
  if (container.isConnected) redraw = draw;
  if (cluster) await redraw?.(cluster);
  else await refresh();
}

/**
 * Without a fresh report, nothing on the page may pass for the present state.
 * @param {Error} [error]
 */
function showOutage(error) {
  outage.hidden = !error;
  document.body.classList.toggle("stale", Boolean(error));
  if (!error) return;
  summary.className = "unknown";
  summary.textContent = "State unknown";
  const links = (cluster?.servers ?? [])
    .filter(({ state, server }) => state === "serving" && /^https?:/.test(server.adminUrl))
    .filter(({ server }) => server.name !== sessionStorage.getItem("server"))
    .slice(0, OTHER_CONSOLES)
    .flatMap(({ server }) => [" ", el("a", { href: server.adminUrl }, server.name)]);
  outage.replaceChildren(
    el("span", {}, error.message),
    " What is shown may be out of date.",
    el("span", {}, links.length > 0 && " Try another server's console:", links),
  );
}

async function refresh() {
  if (!may("administrator")) return showOutage();
  const report = await api("cluster", { patienceMillis: REPORT_PATIENCE_MILLIS }).catch(
    (/** @type {Error} */ error) => error,
  );
  if (!isSignedIn()) return;
  if (report instanceof Error) return showOutage(report);
  showOutage();
  cluster = report;
  const serving = cluster.servers.filter((s) => s.state === "serving");
  summary.className = cluster.healthy ? "well" : "unwell";
  summary.textContent = `${serving.length} of ${cluster.servers.length} serving`;
  if (serving.length) summary.append(` · about ${number(serving[0].entries)} entries`);
  // Not awaited, so that a slow view does not hold up the next report.
  Promise.resolve(redraw?.(cluster)).catch((error) => isSignedIn() && showOutage(error));
}

async function poll() {
  try {
    if (isSignedIn() && !document.hidden) await refresh();
  } finally {
    setTimeout(poll, POLL_MILLIS);
  }
}

form.addEventListener("submit", async (event) => {
  event.preventDefault();
  const session = await api("sign-in", { body: Object.fromEntries(new FormData(form)) });
  sessionStorage.setItem("token", session.token);
  sessionStorage.setItem("server", session.server);
  for (const right of /** @type {const} */ (["administrator", "overAccounts", "overGroups"])) {
    sessionStorage.setItem(right, String(session[right]));
  }
  form.reset();
  await navigate();
});
part("#sign-out", HTMLElement).addEventListener("click", () => {
  // The page forgets the session whether or not the server answers.
  api("sign-out", { body: {} }).catch(() => {});
  sessionStorage.removeItem("token");
  navigate();
});
// An error is about the last thing that the user did.
addEventListener("submit", () => showError(), true);
addEventListener(
  "click",
  ({ target }) => target instanceof Element && target.closest("button") && showError(),
  true,
);
addEventListener("unhandledrejection", (event) => {
  event.preventDefault();
  showError(event.reason);
});
// A hidden tab does not poll, so what it shows on coming back is old.
document.addEventListener("visibilitychange", () => {
  if (document.hidden || !isSignedIn()) return;
  showOutage(new Error("This tab was in the background."));
  refresh();
});
addEventListener("hashchange", navigate);
addEventListener("resize", () => cluster && redraw?.(cluster));
part("footer", HTMLElement).textContent =
  `Times are those of this device: ${Intl.DateTimeFormat().resolvedOptions().timeZone}.`;
navigate();
setTimeout(poll, POLL_MILLIS);
