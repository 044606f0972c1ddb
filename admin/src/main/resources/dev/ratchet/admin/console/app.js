// Sign-in, navigation, and the poll that keeps the cluster's state fresh.
import { conflictsView } from "./conflicts.js";
import { entriesView } from "./entries.js";
import { mapView } from "./map.js";
import { api, number, showError } from "./page.js";
import { timelineView } from "./timeline.js";

const POLL_MILLIS = 2000;
const VIEWS = {
  map: mapView,
  timeline: timelineView,
  conflicts: conflictsView,
  entries: entriesView,
};

const main = document.querySelector("main");
const form = document.querySelector("#sign-in");
let cluster;
/** The open view's way of drawing a new cluster report, if it shows one. */
let redraw;

async function navigate() {
  const signedIn = sessionStorage.getItem("token") !== null;
  form.hidden = signedIn;
  document.querySelector("nav").hidden = !signedIn;
  const [asked, argument = ""] = location.hash.slice(1).split("/");
  const name = Object.hasOwn(VIEWS, asked) ? asked : "map";
  const container = document.createElement("div");
  container.id = name;
  main.replaceChildren(container);
  redraw = undefined;
  showError();
  if (!signedIn) return;
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = link.hash === `#${name}` ? "page" : null;
  }
  const draw = await VIEWS[name](container, decodeURIComponent(argument));
  if (container.isConnected) redraw = draw;
  if (cluster) await redraw?.(cluster);
  else await refresh();
}

async function refresh() {
  cluster = await api("cluster");
  const serving = cluster.servers.filter((s) => s.state === "serving");
  const summary = document.querySelector("#summary");
  summary.className = cluster.healthy ? "well" : "unwell";
  summary.textContent = `${serving.length} of ${cluster.servers.length} serving`;
  if (serving.length) summary.append(` · about ${number(serving[0].entries)} entries`);
  await redraw?.(cluster);
}

async function poll(failed) {
  let failure;
  if (sessionStorage.getItem("token") && !document.hidden) {
    failure = await refresh().catch((error) => error);
    if (failure || failed) showError(failure);
  }
  setTimeout(() => poll(failure), POLL_MILLIS);
}

form.addEventListener("submit", async (event) => {
  event.preventDefault();
  const session = await api("sign-in", Object.fromEntries(new FormData(form)));
  sessionStorage.setItem("token", session.token);
  form.reset();
  await navigate();
});
document.querySelector("#sign-out").addEventListener("click", async () => {
  await api("sign-out", {}).finally(() => sessionStorage.removeItem("token"));
  await navigate();
});
addEventListener("unhandledrejection", (event) => {
  event.preventDefault();
  showError(event.reason);
});
addEventListener("hashchange", navigate);
addEventListener("resize", () => cluster && redraw?.(cluster));
navigate();
setTimeout(poll, POLL_MILLIS);
