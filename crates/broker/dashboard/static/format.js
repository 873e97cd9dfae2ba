/** Formatting of values, and construction of elements. Strings always become text nodes. */

/** @import { Uint64 } from "../api.js" */

const UNITS = ["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"];

/** @type {(byteCount: Uint64) => string} */
export function formatBytes(byteCount) {
  const exponent = Math.floor(Math.log2(Math.max(Number(byteCount), 1)) / 10);
  return `${(Number(byteCount) / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${UNITS[exponent]}`;
}

/** @type {(count: Uint64) => string} */
export function formatCount(count) {
  return count.toLocaleString("en-US", { maximumFractionDigits: 0 });
}

/** @type {(time: number) => string} */
export function formatAge(time) {
  const seconds = Math.max(0, Math.round((Date.now() - time) / 1000));
  return seconds < 120 ? `${seconds} s` : `${Math.round(seconds / 60)} min`;
}

/** @type {(tag: string, attributes: Record<string, string>, ...children: (Node | string)[]) => Element} */
export function createElement(tag, attributes, ...children) {
  const element = ["svg", "path"].includes(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, value);
  }
  element.append(...children);
  return element;
}

/** @type {(id: string) => HTMLElement} */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}
