/** Polls the broker and updates the page. */

/** @import { Fleet, Metric, Rankings } from "../api.js" */

import { createElement, formatAge, formatCount, getElement } from "./format.js";
import { patchChildren } from "./patch.js";
import { LagPlot } from "./plot.js";
import { createRanking } from "./ranking.js";
import { createPositions } from "./timeline.js";
import { createProblems, createRacks } from "./views.js";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 3000;
const MAX_PRESS_MS = 3000;

const cluster = new URLSearchParams(location.search).get("cluster") ?? "";
const groupSelect = /** @type {HTMLSelectElement} */ (getElement("group"));
const metricSelect = /** @type {HTMLSelectElement} */ (getElement("metric"));
const timelineInput = /** @type {HTMLInputElement} */ (getElement("timeline-id"));
const plots = [new LagPlot("delivery_lag"), new LagPlot("upload_lag"), new LagPlot("retained")];

/** @type {Fleet | undefined} */
let latestFleet;
/** @type {Rankings | undefined} */
let latestRankings;
/**
 * Shown without a hash. It stays while the ranking changes, so that it can be read.
 * @type {string | undefined}
 */
let defaultTimeline;
/** @type {number | undefined} The wall clock at the last successful refresh. */
let refreshTime;
/** Rendering waits for it, so that no row moves between the press and the release of a click. */
let pointerRelease = Promise.resolve();

/** An error response, whose body is written for the user. */
class QueryRefusal extends Error {}

/** @type {(key: string, value: unknown, context?: { source: string }) => unknown} */
function reviveInteger(_key, value, context) {
  return context && Number.isInteger(value) && !Number.isSafeInteger(value) ? BigInt(context.source) : value;
}

/** @type {<T>(name: string, parameters?: Record<string, string>) => Promise<T>} */
async function fetchQuery(name, parameters) {
  const url = `api/${name}?${new URLSearchParams({ cluster, ...parameters })}`;
  const response = await fetch(url, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  const body = await response.text();
  if (!response.ok) throw new QueryRefusal(body);
  return JSON.parse(body, reviveInteger);
}

/** @type {(error: unknown) => string} */
function describeError(error) {
  if (error instanceof QueryRefusal) return error.message;
  console.warn(error);
  return "the broker gives no valid answer";
}

/** @type {(id: string, text: string) => void} */
function setText(id, text) {
  patchChildren(getElement(id), text ? [new Text(text)] : []);
}

/** @type {(connection: string, health: string, warning: string) => void} */
function renderStates(connection, health, warning) {
  for (const [id, state] of Object.entries({ connection, health })) {
    setText(id, state);
    getElement(id).dataset.state = state;
  }
  setText("warning", warning);
  document.title = `walbroker: ${health}`;
  document.body.classList.toggle("stale", connection !== "live");
}

/** @type {(cause: string) => void} */
function renderStaleView(cause) {
  if (latestFleet) renderSummary(latestFleet, true);
  const age = refreshTime === undefined ? "There is no data" : `The view is stale, and ${formatAge(refreshTime)} old`;
  renderStates("disconnected", "unknown", `${age}: ${cause}`);
}

/** @type {(fleet: Fleet, previous: Fleet) => string} */
function formatUpdateRate(fleet, previous) {
  const updateCount = fleet.counters.update_count - previous.counters.update_count;
  const elapsedMs = fleet.uptime_ms - previous.uptime_ms;
  return elapsedMs > 0 && updateCount >= 0 ? formatCount((1000 * updateCount) / elapsedMs) : "–";
}

/** @type {(fleet: Fleet, isStale: boolean) => void} */
function renderSummary(fleet, isStale) {
  const { nodes, timeline_count } = fleet.health;
  /** @type {(role: string) => string} */
  const formatNodeCount = (role) => {
    const members = nodes.filter((node) => node.role === role);
    const total = timeline_count === null ? "?" : members.length;
    return `${isStale ? "?" : members.filter((node) => node.state === "ok").length} of ${total}`;
  };
  const entries = [
    ["Timelines", formatCount(timeline_count ?? fleet.timeline_count)],
    ["Log nodes ok", formatNodeCount("log_node")],
    ["Page servers ok", formatNodeCount("page_server")],
    ["Reports/s", formatUpdateRate(fleet, latestFleet ?? fleet)],
  ].map(([name, value]) => createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value)));
  patchChildren(getElement("summary"), entries);
}

/** @type {(fleet: Fleet) => void} */
function renderFleet(fleet) {
  setText("cluster", fleet.cluster);
  renderSummary(fleet, false);
  patchChildren(getElement("problems"), createProblems(fleet.health));
  patchChildren(getElement("racks"), createRacks(fleet.health.nodes));
}

/** @type {() => Metric} */
function getMetric() {
  return /** @type {Metric} */ (metricSelect.value);
}

/** @type {() => string | undefined} */
function getSelectedTimeline() {
  return location.hash.slice(1) || defaultTimeline;
}

/** @type {() => Promise<void>} */
async function renderTimelines() {
  if (latestRankings) {
    const timelineCount = latestFleet?.health.timeline_count ?? null;
    patchChildren(getElement("ranking"), createRanking(latestRankings, getMetric(), groupSelect.value, timelineCount));
    defaultTimeline ??= latestRankings[getMetric()]?.timelines[0]?.timeline;
  }
  const timeline = getSelectedTimeline();
  /** @type {Element[]} */
  let elements = [];
  try {
    if (timeline)
      elements = createPositions(await fetchQuery("timeline", { timeline }), latestFleet?.health.nodes ?? []);
  } catch (error) {
    elements = [createElement("small", {}, describeError(error))];
    defaultTimeline = undefined;
  }
  await pointerRelease;
  if (timeline === getSelectedTimeline() || !location.hash) patchChildren(getElement("positions"), elements);
}

/** @type {() => Promise<void>} */
async function showSelectedTimeline() {
  timelineInput.value = location.hash.slice(1);
  await renderTimelines();
  if (location.hash) getElement("detail").scrollIntoView({ block: "nearest" });
}

/** @type {() => Promise<void>} */
async function refreshPage() {
  try {
    /** @type {[Promise<Fleet>, Promise<Rankings> | undefined]} */
    // A hidden tab shows only its title, and the rankings make the broker scan every timeline.
    const queries = [fetchQuery("fleet"), document.hidden ? undefined : fetchQuery("rankings")];
    const [fleet, rankings] = await Promise.all(queries);
    await pointerRelease;
    if (rankings) {
      renderFleet(fleet);
      [latestFleet, latestRankings, refreshTime] = [fleet, rankings, Date.now()];
      for (const plot of plots) plot.addSample(rankings, fleet.health.timeline_count);
    }
    const warning = fleet.is_rebuilding ? "The broker has just started or resumed, so its view may be incomplete." : "";
    renderStates("live", fleet.health.state, warning);
    if (rankings) await renderTimelines();
  } catch (error) {
    renderStaleView(describeError(error));
  }
}

groupSelect.addEventListener("change", renderTimelines);
metricSelect.addEventListener("change", () => {
  defaultTimeline = undefined;
  return renderTimelines();
});
timelineInput.addEventListener("change", () => {
  location.hash = timelineInput.value.trim();
});
// A browser may stop a hidden tab's timers, and its title must not outlast them.
document.addEventListener("freeze", () => renderStaleView("the browser has suspended this tab"));
document.addEventListener("visibilitychange", () => document.hidden || refreshPage());
window.addEventListener("hashchange", showSelectedTimeline);
window.addEventListener("click", async ({ target }) => {
  // A link to the selected timeline changes no hash.
  if (target instanceof HTMLAnchorElement && target.hash === location.hash) await showSelectedTimeline();
});
window.addEventListener("pointerdown", () => {
  pointerRelease = new Promise((resolve) => {
    // The click follows its `pointerup` in the same task.
    window.addEventListener("pointerup", () => setTimeout(resolve), { once: true });
    setTimeout(resolve, MAX_PRESS_MS);
  });
});

await refreshPage();
await showSelectedTimeline();
for (;;) {
  await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  await refreshPage();
}
