/** Converts one timeline's query response to elements. */

/** @import { NodeHealth, Report, Timeline, TimelineHealth } from "../api.js" */

import { createElement, formatCount } from "./format.js";
import { createBadge, createBar, createFindings, createTable, LOG_NODE } from "./views.js";

/** @type {(report: Pick<Report, "role" | "node">) => string} */
function formatReporter({ role, node }) {
  return `${role === LOG_NODE ? "log node" : "page server"} ${node}`;
}

/** @type {(timeline: Timeline & { health: TimelineHealth }) => Element} */
function createPositionTable({ reports, health }) {
  const replicas = health.replicas.map((replica) => ({ ...replica, role: LOG_NODE }));
  const consumers = reports
    .filter((report) => report.role !== LOG_NODE)
    .map(({ node, role, is_stale }) => {
      const finding = health.findings.find((candidate) => candidate.node === node);
      return { node, role, state: finding?.state ?? (is_stale ? "unknown" : "ok"), cause: finding?.cause };
    });
  return createTable(
    ["Node", "Health", "Flushed", "Committed", "Uploaded", "Page durable", "Trimmed"],
    [...replicas, ...consumers].map((entry) => {
      const progress = reports.find((report) => report.node === entry.node)?.progress;
      const own = entry.role === LOG_NODE ? progress : undefined;
      const lsns = [
        own?.flush_lsn,
        progress?.commit_lsn,
        own?.uploaded_lsn,
        progress?.page_durable_lsn,
        own?.start_lsn,
      ];
      const cells = lsns.map((lsn) => (lsn === undefined ? "–" : formatCount(lsn)));
      return [`${entry.node}`, formatReporter(entry), createBadge(entry.state, entry.cause), ...cells];
    }),
  );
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

/** @type {(health: TimelineHealth) => Element} */
function createFacts({ term, is_sealed, is_idle, trim_lsn, upload_lease, stream_epoch, stream_source, blockers }) {
  /** @type {(holder: number | null, epoch: string) => string} */
  const formatLease = (holder, epoch) => `${holder === null ? "no holder" : `log node ${holder}`}, epoch ${epoch}`;
  const entries = Object.entries({
    Term: is_sealed ? "sealed" : term?.toString(),
    "Trim point": trim_lsn === null ? null : `LSN ${formatCount(trim_lsn)}`,
    "Upload lease": upload_lease && formatLease(upload_lease.holder, `${upload_lease.epoch}`),
    "Streaming lease":
      is_idle && stream_source === null
        ? "none while the timeline is idle"
        : stream_epoch && formatLease(stream_source, `${stream_epoch.claim}.${stream_epoch.counter}`),
    Commits: blockers.commits,
    Trimming: blockers.trimming,
    Upload: blockers.upload,
    Streaming: blockers.streaming,
  }).flatMap(([name, value]) => [createElement("dt", {}, name), createElement("dd", {}, value ?? "unknown")]);
  return createElement("dl", { class: "facts" }, ...entries);
}

/** @type {(timeline: Timeline & { health: TimelineHealth }, nodes: NodeHealth[]) => Element[]} */
export function createPositions(timeline, nodes) {
  const { reports, health } = timeline;
  const name = createElement("code", {}, timeline.timeline);
  return [
    createElement("p", { class: "heading" }, name, createBadge(health.state)),
    ...(health.is_idle
      ? [createElement("small", { "data-key": "idle" }, "Idle: its replicas hibernate until the next request.")]
      : []),
    ...createFindings(health.findings, nodes),
    createFacts(health),
    createPositionTable(timeline),
    createLogRanges(reports),
  ];
}
