/** Polls the broker and updates the page. */

/** @import { Fleet, FleetNode, Metric, Rankings, Timeline } from "../api.js" */

import { createElement, formatCount, getElement } from "./format.js";
import { LagPlot } from "./plot.js";
import { createPositions, createRacks, createRanking, LOG_NODE, PAGE_SERVER } from "./views.js";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 3000;

const cluster = new URLSearchParams(location.search).get("cluster") ?? "";
const metricSelect = /** @type {HTMLSelectElement} */ (getElement("metric"));
const timelineInput = /** @type {HTMLInputElement} */ (getElement("timeline-id"));
const plots = [new LagPlot("delivery_lag"), new LagPlot("upload_lag"), new LagPlot("retained")];

/**
 * The broker forgets a node that disconnects, so the page remembers the nodes that it has seen.
 * @type {Map<number, FleetNode>}
 */
const seenNodes = new Map();
/** @type {Fleet | undefined} */
let latestFleet;
/** @type {Rankings | undefined} */
let latestRankings;

/** @type {(key: string, value: unknown, context?: { source: string }) => unknown} */
function reviveInteger(_key, value, context) {
  return context && Number.isInteger(value) && !Number.isSafeInteger(value) ? BigInt(context.source) : value;
}

/** @type {<T>(name: string, parameters?: Record<string, string>) => Promise<T>} */
async function fetchQuery(name, parameters) {
  const url = `api/${name}?${new URLSearchParams({ cluster, ...parameters })}`;
  const response = await fetch(url, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  const body = await response.text();
  if (!response.ok) throw new Error(body);
  return JSON.parse(body, reviveInteger);
}

/** @type {(state: string, warnings: string[]) => void} */
function renderConnection(state, warnings) {
  getElement("connection").textContent = state;
  getElement("connection").dataset.state = state;
  getElement("warning").textContent = warnings.join(" ");
}

/** @type {(fleet: Fleet, rankings: Rankings) => string[]} */
function listWarnings(fleet, { incomplete_count, stale_count }) {
  const warnings = [];
  if (fleet.is_rebuilding) warnings.push("The broker has just started, so its view may be incomplete.");
  if (incomplete_count) warnings.push(`Timelines with a missing report: ${formatCount(incomplete_count)}.`);
  if (stale_count) warnings.push(`Timelines with a stale report: ${formatCount(stale_count)}.`);
  return warnings;
}

/** @type {(fleet: Fleet, previous: Fleet) => string} */
function formatUpdateRate(fleet, previous) {
  const updateCount = fleet.counters.update_count - previous.counters.update_count;
  const elapsedMs = fleet.uptime_ms - previous.uptime_ms;
  return elapsedMs > 0 && updateCount >= 0 ? formatCount((1000 * updateCount) / elapsedMs) : "–";
}

/** @type {(fleet: Fleet) => void} */
function renderFleet(fleet) {
  for (const node of fleet.nodes) seenNodes.set(node.reporter.node, node);
  const nodes = [...seenNodes.values()];
  /** @type {(role: number) => string} */
  const formatNodeCount = (role) => {
    const reporting = fleet.nodes.filter((node) => node.reporter.role === role && !node.is_stale);
    return `${reporting.length} of ${nodes.filter((node) => node.reporter.role === role).length}`;
  };
  const entries = [
    ["Timelines", formatCount(fleet.timeline_count)],
    ["Log nodes", formatNodeCount(LOG_NODE)],
    ["Page servers", formatNodeCount(PAGE_SERVER)],
    ["Reports/s", formatUpdateRate(fleet, latestFleet ?? fleet)],
  ].map(([name, value]) => createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value)));
  getElement("cluster").textContent = fleet.cluster;
  getElement("summary").replaceChildren(...entries);
  getElement("racks").replaceChildren(...createRacks(nodes, new Set(fleet.nodes)));
}

/** @type {() => Timeline[]} */
function getWorstTimelines() {
  return latestRankings?.[/** @type {Metric} */ (metricSelect.value)].timelines ?? [];
}

/** @type {() => string | undefined} */
function getSelectedTimeline() {
  return location.hash.slice(1) || getWorstTimelines()[0]?.timeline;
}

/** @type {() => Promise<void>} */
async function renderTimelines() {
  getElement("ranking").replaceChildren(createRanking(getWorstTimelines()));
  const timeline = getSelectedTimeline();
  /** @type {Element[]} */
  let elements = [];
  try {
    if (timeline) elements = createPositions(await fetchQuery("timeline", { timeline }));
  } catch (error) {
    elements = [createElement("small", {}, String(error))];
  }
  if (timeline === getSelectedTimeline()) getElement("positions").replaceChildren(...elements);
}

/** @type {() => Promise<void>} */
async function refreshPage() {
  try {
    /** @type {[Promise<Fleet>, Promise<Rankings>]} */
    const queries = [fetchQuery("fleet"), fetchQuery("rankings")];
    const [fleet, rankings] = await Promise.all(queries);
    renderFleet(fleet);
    [latestFleet, latestRankings] = [fleet, rankings];
    for (const plot of plots) plot.addSample(rankings);
    renderConnection("live", listWarnings(fleet, rankings));
    await renderTimelines();
  } catch (error) {
    renderConnection("disconnected", [`The view is stale, because the last query failed. ${error}`]);
  }
}

metricSelect.addEventListener("change", renderTimelines);
timelineInput.value = location.hash.slice(1);
timelineInput.addEventListener("change", () => {
  location.hash = timelineInput.value.trim();
});
window.addEventListener("hashchange", async () => {
  timelineInput.value = location.hash.slice(1);
  await renderTimelines();
});

for (;;) {
  // Each refresh makes the broker scan every timeline, which a hidden tab does not need.
  if (!document.hidden) await refreshPage();
  await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
}
