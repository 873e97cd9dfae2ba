/** Converts the fleet's query responses to elements. It shows diagnoses, and makes none. */

/** @import { Finding, FleetHealth, LagMetric, NodeHealth, Report, Uint64 } from "../api.js" */

import { createElement, formatBytes, formatCount } from "./format.js";

/** The value of `ReporterRole`. */
export const LOG_NODE = 1;
const MAX_FINDINGS_PER_CAUSE = 5;

/**
 * Without such a report, a timeline's lag is unknown.
 * @type {(report: Report) => boolean}
 */
export function isCurrentReplica({ role, is_stale }) {
  return role === LOG_NODE && !is_stale;
}

/**
 * Without its consumer's current report, a timeline's delivery lag is measured from an older position.
 * @type {(metric: LagMetric, bytes: Uint64, entries: { reports: Report[] }[]) => string}
 */
export function formatLag(metric, bytes, entries) {
  const isExact = entries.every(({ reports }) => reports.some(({ role, is_stale }) => role !== LOG_NODE && !is_stale));
  return `${metric === "delivery_lag" && bytes > 0 && !isExact ? "≤ " : ""}${formatBytes(bytes)}`;
}

/** @type {(nodes: NodeHealth[]) => Element[]} */
export function createRacks(nodes) {
  if (nodes.length === 0) {
    return [createElement("small", {}, "No node has connected to this broker.")];
  }
  return [...Map.groupBy(nodes, (node) => node.rack)]
    .sort(([left], [right]) => left.localeCompare(right, "en", { numeric: true }))
    .map(([rack, members]) => {
      const heading = createElement("h3", {}, rack);
      return createElement("div", { class: "rack", "data-key": rack }, heading, ...members.map(createNodeTile));
    });
}

/** @type {(node: NodeHealth) => Element} */
function createNodeTile({ id, role, load, state, findings }) {
  const tile = createElement(
    "div",
    { class: "node", id: `node-${id}`, "data-key": `${id}`, "data-state": state },
    createElement("b", {}, `${role === "log_node" ? "log" : "page"} ${id}`),
    createElement("small", {}, findings[0]?.cause ?? (load ? `${formatCount(load.stream_count)} streams` : state)),
  );
  if (load && role === "log_node") {
    const disk = `${formatBytes(load.disk_used_bytes)} of ${formatBytes(load.disk_budget_bytes)}`;
    tile.setAttribute("title", `${formatCount(load.timeline_count)} replicas, disk ${disk}`);
    tile.append(createBar(0, load.disk_budget_bytes, [["used", 0, load.disk_used_bytes]]));
  }
  return tile;
}

/** @type {(findings: Finding[], nodes: NodeHealth[]) => Element[]} */
export function createFindings(findings, nodes) {
  const racks = new Map(nodes.map(({ id, rack }) => [id, rack]));
  /** @type {(node: number) => string} */
  const formatNode = (node) => (racks.get(node) ? `node ${node} (${racks.get(node)})` : `node ${node}`);
  return [...Map.groupBy(findings, (finding) => finding.cause)].map(([cause, group]) => {
    const lines = group
      .map(({ node, detail }) => [node === null ? "" : formatNode(node), detail].filter(Boolean).join(": "))
      .filter(Boolean);
    const omittedCount = lines.splice(MAX_FINDINGS_PER_CAUSE).length;
    if (omittedCount) lines.push(`and ${omittedCount} more`);
    const { state, summary, remedy } = group[0];
    const remedyParts = remedy.split("`").map((part, index) => (index % 2 ? createElement("code", {}, part) : part));
    return createElement(
      "div",
      { class: "finding", "data-key": cause, "data-state": state },
      createElement("p", {}, createBadge(state), " ", createElement("b", {}, summary)),
      ...lines.map((line) => createElement("small", {}, line)),
      createElement("p", { class: "remedy" }, ...remedyParts),
    );
  });
}

/** @type {(health: FleetHealth) => Element[]} */
export function createProblems({ findings, nodes, problem_timelines }) {
  const links = problem_timelines.map(createTimelineLink);
  const label = createElement("small", {}, "Affected timelines include");
  const list = links.length ? [createElement("p", { class: "links", "data-key": "links" }, label, ...links)] : [];
  return [...createFindings(findings, nodes), ...list];
}

/**
 * Draws each range, given as class name, start and end, on an axis from `minimum` to `maximum`.
 * @type {(minimum: Uint64, maximum: Uint64, ranges: [string, Uint64, Uint64][]) => Element}
 */
export function createBar(minimum, maximum, ranges) {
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

/** @type {(state: string, cause?: string | null) => Element} */
export function createBadge(state, cause) {
  return createElement("span", { class: "badge", "data-state": state }, cause ?? state);
}

/**
 * Each row is its key and its cells.
 * @type {(headers: string[], rows: [string, ...(Node | string)[]][]) => Element}
 */
export function createTable(headers, rows) {
  const headerCells = headers.map((header) => createElement("th", {}, header));
  const bodyRows = rows.map(([key, ...cells]) =>
    createElement("tr", { "data-key": key }, ...cells.map((cell) => createElement("td", {}, cell))),
  );
  const head = createElement("thead", {}, createElement("tr", {}, ...headerCells));
  const table = createElement("table", {}, head, createElement("tbody", {}, ...bodyRows));
  return createElement("div", { class: "table", "data-key": "table" }, table);
}

/** @type {(timeline: string) => Element} */
export function createTimelineLink(timeline) {
  return createElement("a", { href: `#${timeline}`, "data-key": timeline }, timeline);
}
