// @ts-check
// Helpers that every view uses. Data enters the page only as text nodes and attribute values.

/** @typedef {Node | string} Child */

const SVG_TAGS = ["svg", "line", "path", "rect", "text"];

/** @type {(tag: string, attributes: Record<string, string | number>, ...children: Child[]) => Element} */
export const createElement = (tag, attributes, ...children) => {
  const element = SVG_TAGS.includes(tag) ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children);
  return element;
};

/** @type {(id: string) => HTMLElement} */
export const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/**
 * Replaces the content of an element unless it is unchanged, which preserves focus and selection.
 * @type {(id: string, ...children: Child[]) => void}
 */
export const setContent = (id, ...children) => {
  const current = getElement(id);
  const next = /** @type {Element} */ (current.cloneNode());
  next.append(...children);
  if (!current.isEqualNode(next)) current.replaceChildren(...next.childNodes);
};

/** @type {(className: string, headings: string[], rows: Element[][]) => Element} */
export const createTable = (className, headings, rows) =>
  createElement("table", { class: className },
    createElement("thead", {}, createElement("tr", {}, ...headings.map((text) => createElement("th", { scope: "col" }, text)))),
    createElement("tbody", {}, ...rows.map((cells) => createElement("tr", {}, ...cells))));

/** @type {(facts: Record<string, string>) => Element[]} */
export const createFacts = (facts) =>
  Object.entries(facts).map(([name, value]) => createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value)));

/** @type {(condition: import("../api").Condition, text: string) => Element} */
export const createBadge = (condition, text) => createElement("span", { class: `condition ${condition}` }, text);

/** @type {(value: number) => string} */
export const formatCount = (value) => value.toLocaleString("en");

/** @type {(bytes: number) => string} */
export const formatSize = (bytes) => {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(1, bytes)) / 10));
  return `${Number((bytes / 1024 ** exponent).toFixed(1))} ${["B", "KiB", "MiB", "GiB", "TiB"][exponent]}`;
};

/**
 * Returns different texts for values that would look alike: any but a plain word is quoted, with visible whitespace.
 * @type {(value: string) => string}
 */
export const formatValue = (value) => {
  if (/^[!#-+\--[\]-~]+$/.test(value)) return value;
  const escaped = JSON.stringify(value).replace(/(?! )[\p{Z}\p{C}\p{M}\p{DI}␣]/gu, (character) => `\\u{${character.codePointAt(0)?.toString(16)}}`);
  return escaped.replaceAll(" ", "␣");
};

/** @type {(seconds: number) => string} */
export const formatDuration = (seconds) => {
  if (seconds < 1) return `${Math.max(0, Math.round(seconds * 1000))} ms`;
  if (seconds < 120) return `${Number(seconds.toFixed(seconds < 10 ? 1 : 0))} s`;
  if (seconds < 2 * 3600) return `${Math.round(seconds / 60)} min`;
  if (seconds < 2 * 86400) return `${Math.round(seconds / 3600)} h`;
  return `${Math.round(seconds / 86400)} days`;
};

/** @type {<Result>(path: string, parameters: Record<string, string>) => Promise<Result>} */
export const fetchJSON = async (path, parameters) => {
  const response = await fetch(`api/${path}?${new URLSearchParams(parameters)}`, { signal: AbortSignal.timeout(15_000) });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
};
