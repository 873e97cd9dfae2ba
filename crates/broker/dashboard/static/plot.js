/** @import { Metric, Rankings } from "../api.js" */

import { createElement, formatBytes, getElement } from "./format.js";
import { patchChildren } from "./patch.js";
import { formatLag, isCurrentReplica } from "./views.js";

const MIN_SPAN_MS = 30_000;
const MAX_SPAN_MS = 600_000;
/** Samples further apart are not joined, because the values between them are unknown. */
const MAX_GAP_MS = 4000;

/** A plot of one metric's sum over all timelines, since the page was opened. */
export class LagPlot {
  /** @type {{ time: number, bytes: number }[]} */
  #samples = [];
  #container = createElement("div", {});
  #metric;

  /** @param {Metric} metric */
  constructor(metric) {
    this.#metric = metric;
    getElement(`plot-${metric}`).append(this.#container);
  }

  /** @type {(rankings: Rankings, mayHaveTimelines: boolean) => void} */
  addSample(rankings, mayHaveTimelines) {
    const { total_bytes, timelines } = rankings[this.#metric];
    const now = performance.now();
    this.#samples = this.#samples.filter(({ time }) => now - time <= MAX_SPAN_MS);
    const isKnown = timelines.some(({ reports }) => reports.some(isCurrentReplica)) || !mayHaveTimelines;
    if (isKnown) this.#samples.push({ time: now, bytes: Number(total_bytes) });
    const spanMs = Math.max(MIN_SPAN_MS, now - (this.#samples[0]?.time ?? now));
    const peakBytes = Math.max(1024, ...this.#samples.map(({ bytes }) => bytes));
    const scaleBytes = 2 ** Math.ceil(Math.log2(peakBytes));
    const worstBytes = timelines[0]?.[`${this.#metric}_bytes`] ?? 0;
    const worstLag = formatLag(this.#metric, worstBytes, timelines.slice(0, 1));
    patchChildren(this.#container, [
      createElement("strong", {}, isKnown ? formatLag(this.#metric, total_bytes, timelines) : "unknown"),
      createLabels(`worst timeline: ${isKnown ? worstLag : "unknown"}`, formatBytes(scaleBytes)),
      this.#createGraph(now, spanMs, scaleBytes),
      createLabels(`${Math.round(spanMs / 1000)} s ago`, "now"),
    ]);
  }

  /** @type {(now: number, spanMs: number, scaleBytes: number) => Element} */
  #createGraph(now, spanMs, scaleBytes) {
    let line = "";
    let area = "M0,1";
    let previousTime = -Infinity;
    for (const { time, bytes } of this.#samples) {
      const [x, y] = [1 - (now - time) / spanMs, 1 - bytes / scaleBytes];
      const isJoined = time - previousTime <= MAX_GAP_MS;
      line += isJoined ? `L${x},${y}` : `M${x},${y}`;
      area += isJoined ? `L${x},${y}` : `V1H${x}V${y}`;
      previousTime = time;
    }
    return createElement(
      "svg",
      { viewBox: "0 0 1 1", preserveAspectRatio: "none", "aria-hidden": "true" },
      createElement("path", { class: "area", d: `${area}V1` }),
      createElement("path", { class: "line", d: line }),
    );
  }
}

/** @type {(...labels: string[]) => Element} */
function createLabels(...labels) {
  return createElement("div", { class: "heading" }, ...labels.map((label) => createElement("small", {}, label)));
}
