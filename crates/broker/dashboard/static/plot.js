/** @import { LagMetric, Rankings } from "../api.js" */

import { createElement, formatBytes, formatCount, getElement } from "./format.js";
import { patchChildren } from "./patch.js";
import { formatLag, isCurrentReplica } from "./views.js";

const MIN_SPAN_MS = 30_000;
const MAX_SPAN_MS = 600_000;
/** Samples further apart are not joined, because the values between them are unknown. */
const MAX_GAP_MS = 4000;

/** A plot of one metric's sum over the active timelines, since the page was opened. */
export class LagPlot {
  /** @type {{ time: number, bytes: number, isPartial: boolean }[]} */
  #samples = [];
  #container = createElement("div", {});
  #metric;

  /** @param {LagMetric} metric */
  constructor(metric) {
    this.#metric = metric;
    getElement(`plot-${metric}`).append(this.#container);
  }

  /** @type {(rankings: Rankings, timelineCount: number | null) => void} */
  addSample(rankings, timelineCount) {
    const { total_bytes, timelines } = rankings[this.#metric];
    const now = performance.now();
    this.#samples = this.#samples.filter(({ time }) => now - time <= MAX_SPAN_MS);
    const isKnown =
      timelines.some(({ reports }) => reports.some(isCurrentReplica)) ||
      timelineCount === 0 ||
      rankings.has_all_log_nodes;
    // A timeline on which no node reports is idle, unless a node is missing.
    const unknownCount = rankings.has_all_log_nodes ? 0 : Math.max(0, (timelineCount ?? 0) - rankings.timeline_count);
    const incompleteCount = rankings.incomplete_count + unknownCount;
    const isPartial = isKnown && incompleteCount > 0;
    if (isKnown) this.#samples.push({ time: now, bytes: Number(total_bytes), isPartial });
    const note = `partial: reports are missing on ${formatCount(incompleteCount)} timeline${incompleteCount > 1 ? "s" : ""}`;
    const spanMs = Math.max(MIN_SPAN_MS, now - (this.#samples[0]?.time ?? now));
    const peakBytes = Math.max(1024, ...this.#samples.map(({ bytes }) => bytes));
    const scaleBytes = 2 ** Math.ceil(Math.log2(peakBytes));
    const worstBytes = timelines[0]?.[`${this.#metric}_bytes`] ?? 0;
    const worstLag = formatLag(this.#metric, worstBytes, timelines.slice(0, 1));
    patchChildren(this.#container, [
      createElement("strong", {}, isKnown ? formatLag(this.#metric, total_bytes, timelines) : "unknown"),
      ...(isPartial ? [createElement("small", { class: "partial" }, note)] : []),
      createLabels(`worst timeline: ${isKnown ? worstLag : "unknown"}`, formatBytes(scaleBytes)),
      this.#createGraph(now, spanMs, scaleBytes),
      createLabels(`${Math.round(spanMs / 1000)} s ago`, "now"),
    ]);
  }

  /** @type {(now: number, spanMs: number, scaleBytes: number) => Element} */
  #createGraph(now, spanMs, scaleBytes) {
    const paths = { area: "M0,1", line: "", "partial-line": "" };
    let previous = { time: -Infinity, isPartial: false };
    for (const { time, bytes, isPartial } of this.#samples) {
      const [x, y] = [1 - (now - time) / spanMs, 1 - bytes / scaleBytes];
      // A step between a complete and a partial sum is no change of the lag.
      const isJoined = time - previous.time <= MAX_GAP_MS && isPartial === previous.isPartial;
      paths[isPartial ? "partial-line" : "line"] += isJoined ? `L${x},${y}` : `M${x},${y}`;
      if (!isPartial) paths.area += isJoined ? `L${x},${y}` : `V1H${x}V${y}`;
      previous = { time, isPartial };
    }
    paths.area += "V1";
    return createElement(
      "svg",
      { viewBox: "0 0 1 1", preserveAspectRatio: "none", "aria-hidden": "true" },
      ...Object.entries(paths).map(([name, d]) => createElement("path", { class: name, d })),
    );
  }
}

/** @type {(...labels: string[]) => Element} */
function createLabels(...labels) {
  return createElement("div", { class: "heading" }, ...labels.map((label) => createElement("small", {}, label)));
}
