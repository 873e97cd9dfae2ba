/** Converts query responses to elements. */

/** @import { FleetNode, Report, Timeline, Uint64 } from "../api.js" */

import { createElement, formatBytes, formatCount } from "./format.js";

/** The values of `ReporterRole`. */
export const LOG_NODE = 1;
export const PAGE_SERVER = 2;

/** @type {(nodes: FleetNode[], connectedNodes: Set<FleetNode>) => Element[]} */
export function createRacks(nodes, connectedNodes) {
  if (nodes.length === 0) {
    return [createElement("small", {}, "No node is connected to this broker.")];
  }
  const sortedNodes = nodes.toSorted((left, right) => left.reporter.node - right.reporter.node);
  return [...Map.groupBy(sortedNodes, (node) => node.reporter.rack)]
    .sort(([left], [right]) => left.localeCompare(right, "en", { numeric: true }))
    .map(([rack, members]) => {
      const tiles = members.map((node) => createNodeTile(node, connectedNodes.has(node)));
      return createElement("div", { class: "rack" }, createElement("h3", {}, rack), ...tiles);
    });
}

/** @type {(node: FleetNode) => string} */
function getHealth({ load, is_stale }) {
  if (is_stale) return "stale";
  if (!load) return "unknown";
  if (load.alarm_count > 0) return "alarm";
  return load.unverified_count > 0 ? "recovering" : "ok";
}

/** @type {(node: FleetNode, isConnected: boolean) => Element} */
function createNodeTile(node, isConnected) {
  const { reporter, load } = node;
  const health = isConnected ? getHealth(node) : "disconnected";
  const tile = createElement(
    "div",
    { class: "node", id: `node-${reporter.node}`, "data-state": health },
    createElement("b", {}, `${reporter.role === LOG_NODE ? "log" : "page"} ${reporter.node}`),
    createElement("small", {}, load && health === "ok" ? `${formatCount(load.stream_count)} streams` : health),
  );
  if (load && reporter.role === LOG_NODE) {
    const disk = `${formatBytes(load.disk_used_bytes)} of ${formatBytes(load.disk_budget_bytes)}`;
    tile.setAttribute("title", `${formatCount(load.timeline_count)} replicas, disk ${disk}`);
    tile.append(createBar(0, load.disk_budget_bytes, [["used", 0, load.disk_used_bytes]]));
  }
  return tile;
}

/**
 * Draws each range, given as class name, start and end, on an axis from `minimum` to `maximum`.
 * @type {(minimum: Uint64, maximum: Uint64, ranges: [string, Uint64, Uint64][]) => Element}
 */
function createBar(minimum, maximum, ranges) {
  /** @type {(start: Uint64, end: Uint64) => string} */
  const formatLength = (start, end) =>
    `${(100 * Math.max(0, Number(end) - Number(start))) / Math.max(1, Number(maximum) - Number(minimum))}%`;
  const spans = ranges.map(([className, start, end]) => {
    const span = Object.assign(document.createElement("span"), { className });
    span.style.left = formatLength(minimum, start);
    span.style.width = formatLength(start, end);
    return span;
  });
  return createElement("div", { class: "bar" }, ...spans);
}

/** @type {(state: string) => Element} */
function createBadge(state) {
  return createElement("span", { class: "badge", "data-state": state }, state);
}

/** @type {(headers: string[], rows: (Node | string)[][]) => Element} */
function createTable(headers, rows) {
  /** @type {(tag: string, cells: (Node | string)[]) => Element} */
  const createRow = (tag, cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  return createElement(
    "table",
    {},
    createElement("thead", {}, createRow("th", headers)),
    createElement("tbody", {}, ...rows.map((cells) => createRow("td", cells))),
  );
}

/** @type {(timeline: Timeline) => Element} */
function createViewBadge({ is_incomplete, is_stale }) {
  if (is_incomplete) return createBadge("incomplete");
  return createBadge(is_stale ? "stale" : "ok");
}

/** @type {(timelines: Timeline[]) => Element} */
export function createRanking(timelines) {
  const rows = timelines.map((entry) => [
    createElement("a", { href: `#${entry.timeline}` }, entry.timeline),
    ...[entry.retained_bytes, entry.upload_lag_bytes, entry.delivery_lag_bytes].map(formatBytes),
    createViewBadge(entry),
  ]);
  return createTable(["Timeline", "Retained", "Upload lag", "Delivery lag", "View"], rows);
}

/** @type {(report: Report) => string} */
function formatReporter({ role, node }) {
  return `${role === LOG_NODE ? "log node" : "page server"} ${node}`;
}

/** @type {(report: Report) => (Node | string)[]} */
function createPositionRow(report) {
  const { term, flush_lsn, commit_lsn, uploaded_lsn, page_durable_lsn, is_verified } = report.progress;
  const isReplica = report.role === LOG_NODE;
  const state = isReplica && !is_verified ? "unverified" : "ok";
  return [
    formatReporter(report),
    formatCount(term),
    isReplica ? formatCount(flush_lsn) : "–",
    formatCount(commit_lsn),
    isReplica ? formatCount(uploaded_lsn) : "–",
    formatCount(page_durable_lsn),
    createBadge(report.is_stale ? "stale" : state),
  ];
}

/** @type {(reports: Report[]) => Element} */
function createLogRanges(reports) {
  const starts = reports.map(({ role, progress }) =>
    role === LOG_NODE ? progress.start_lsn : progress.page_durable_lsn,
  );
  const ends = reports.map(({ progress }) => progress.flush_lsn);
  const bounds = [...starts, ...ends].sort((left, right) => Number(left) - Number(right));
  const [minimum, maximum] = [bounds[0], bounds[bounds.length - 1]];
  const rows = reports.flatMap((report) => {
    const { start_lsn, flush_lsn, commit_lsn, uploaded_lsn, page_durable_lsn } = report.progress;
    const [start, stored] = report.role === LOG_NODE ? [start_lsn, uploaded_lsn] : [minimum, page_durable_lsn];
    const bar = createBar(minimum, maximum, [
      ["flushed", start, flush_lsn],
      ["committed", start, commit_lsn],
      ["stored", start, stored],
    ]);
    return [createElement("small", {}, formatReporter(report)), bar];
  });
  const axis = createElement(
    "div",
    { class: "heading" },
    createElement("small", {}, formatCount(minimum)),
    ...["stored", "committed", "flushed"].map((name) => createElement("small", { class: `legend ${name}` }, name)),
    createElement("small", {}, formatCount(maximum)),
  );
  return createElement("div", { class: "ranges" }, ...rows, createElement("small", {}, "LSN"), axis);
}

/** @type {(timeline: Timeline) => Element[]} */
export function createPositions(timeline) {
  const { reports } = timeline;
  const { lease_holder, lease_epoch } = reports
    .map((report) => report.progress)
    .reduce((left, right) => (right.lease_epoch > left.lease_epoch ? right : left));
  const holder = lease_holder === null ? "unknown" : `log node ${lease_holder}`;
  const heading = createElement(
    "p",
    { class: "heading" },
    createElement("code", {}, timeline.timeline),
    createElement("small", {}, `upload lease: ${holder}, epoch ${lease_epoch}`),
    createViewBadge(timeline),
  );
  const headers = ["Node", "Term", "Flushed", "Committed", "Uploaded", "Page durable", "State"];
  return [heading, createTable(headers, reports.map(createPositionRow)), createLogRanges(reports)];
}
