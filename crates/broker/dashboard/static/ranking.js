/** Converts the rankings of timelines and tenants to elements. */

/** @import { Metric, Metrics, Rankings, Report, Tenant, Timeline } from "../api.js" */

import { createElement, formatBytes, formatCount } from "./format.js";
import { createBadge, createTable, createTimelineLink, formatLag, isCurrentReplica } from "./views.js";

/** @type {Record<Metric, string>} */
const METRIC_NAMES = {
  retained: "Retained",
  upload_lag: "Upload lag",
  delivery_lag: "Delivery lag",
  write_rate: "Write rate",
};

/** @type {(metric: Metric, entry: Metrics, timelines: { reports: Report[] }[]) => string} */
function formatMetric(metric, entry, timelines) {
  if (metric !== "write_rate") return formatLag(metric, entry[`${metric}_bytes`], timelines);
  return entry.write_bytes_per_second === null ? "–" : `${formatBytes(entry.write_bytes_per_second)}/s`;
}

/** @type {(timelines: Timeline[], metrics: Metric[], health: Rankings["health"]) => Element} */
function createTimelineTable(timelines, metrics, health) {
  return createTable(
    ["Timeline", ...metrics.map((metric) => METRIC_NAMES[metric]), "Tenant", "Health"],
    timelines.map((entry) => {
      const { state, findings } = health[entry.timeline];
      const isKnown = entry.reports.some(isCurrentReplica);
      const values = metrics.map((metric) => (isKnown ? formatMetric(metric, entry, [entry]) : "unknown"));
      // A lesser cause, such as `down`, is a node's and would be mistaken for the timeline's.
      const badge = createBadge(state, state === "critical" ? findings[0].cause : null);
      return [entry.timeline, createTimelineLink(entry.timeline), ...values, `${entry.tenant ?? "–"}`, badge];
    }),
  );
}

/** @type {(tenants: Tenant[], metrics: Metric[], timelines: Timeline[]) => Element} */
function createTenantTable(tenants, metrics, timelines) {
  return createTable(
    ["Tenant", ...metrics.map((metric) => METRIC_NAMES[metric]), "Active timelines"],
    tenants.map((entry) => {
      const ownTimelines = timelines.filter(({ tenant }) => tenant === entry.tenant);
      const isKnown = ownTimelines.every(({ reports }) => reports.some(isCurrentReplica));
      const values = metrics.map((metric) => (isKnown ? formatMetric(metric, entry, ownTimelines) : "unknown"));
      return [`tenant-${entry.tenant}`, `${entry.tenant}`, ...values, formatCount(entry.timeline_count)];
    }),
  );
}

/**
 * The ranked column comes first, and is the one that a narrow screen keeps.
 * @type {(rankings: Rankings, ranked: Metric, group: string, timelineCount: number | null) => Element[]}
 */
export function createRanking(rankings, ranked, group, timelineCount) {
  const ranking = rankings[ranked];
  if (!ranking) return [createElement("small", {}, "Measuring the write rates…")];
  const metrics = /** @type {Metric[]} */ ([...new Set([ranked, ...Object.keys(METRIC_NAMES)])]);
  const table =
    group === "tenants"
      ? createTenantTable(ranking.tenants, metrics, ranking.timelines)
      : createTimelineTable(ranking.timelines, metrics, rankings.health);
  // A timeline on which no node reports is idle, unless a node is missing.
  const idleCount = rankings.has_all_log_nodes ? (timelineCount ?? 0) - rankings.timeline_count : 0;
  const note = `Idle, and in no ranking or plot: ${formatCount(idleCount)} timeline${idleCount > 1 ? "s" : ""}`;
  return idleCount > 0 ? [table, createElement("small", { id: "idle-note" }, note)] : [table];
}
