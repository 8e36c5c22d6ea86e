// @ts-check
/** @import { Cluster, Point } from "../api" */
import { createElement, fetchJSON, formatCount, getElement, setContent } from "./page.js";

/**
 * A line of a plot. getValue returns undefined where the value is unknown, which leaves a gap.
 * @typedef {{name: string, getValue: (point: Point) => number | undefined}} Series
 * @typedef {{title: string, series: Series[], includedValues: number[], formatTick: (value: number) => string}} Plot
 */

const [WIDTH, HEIGHT, TOP, BOTTOM] = [480, 190, 8, 166];
const CHARACTER_WIDTH = 7;
const COLOR_COUNT = 5;

/** @param {Cluster | undefined} cluster */
export async function refreshPlots(cluster) {
  if (!cluster) return;
  try {
    renderPlots(cluster, await fetchJSON("history", { window: /** @type {HTMLSelectElement} */ (getElement("window")).value }));
  } catch {
    setContent("lag-plot", createElement("p", { class: "muted" }, "The history is unknown, because no coordinator node answers."));
    setContent("position-plot");
  }
}

/**
 * @param {Cluster} cluster
 * @param {Point[]} history
 */
function renderPlots(cluster, history) {
  setContent("lag-plot", ...createPlot(history, {
    title: "Lag",
    series: cluster.sites.map(({ name }) => ({ name, getValue: (point) => point.lag_seconds[name] })),
    includedValues: [0, 1],
    formatTick: (value) => `${formatCount(value)} s`,
  }));
  setContent("position-plot", ...createPlot(history, {
    title: "Position, all shards",
    series: [
      { name: "committed", getValue: (point) => point.position || undefined },
      { name: "verified", getValue: (point) => point.verified_position || undefined },
    ],
    includedValues: [],
    formatTick: formatCount,
  }));
}

/**
 * Returns three to six round values that span all of values.
 * @param {number[]} values
 * @returns {number[]}
 */
function computeTicks(values) {
  const minimum = values.length ? Math.min(...values) : 0;
  const range = Math.max(...values, minimum) - minimum || 4;
  const magnitude = 10 ** Math.floor(Math.log10(range / 4));
  const step = magnitude * ([1, 2, 5].find((factor) => 4 * factor * magnitude >= range) ?? 10);
  const firstIndex = Math.floor(minimum / step);
  return Array.from({ length: Math.ceil((minimum + range) / step) - firstIndex + 1 }, (_, index) => (firstIndex + index) * step);
}

/**
 * @param {Point[]} points
 * @param {Plot} plot
 * @returns {Element[]}
 */
function createPlot(points, { title, series, includedValues, formatTick }) {
  const lines = series
    .map(({ name, getValue }, index) => ({ name, className: `series-${index % COLOR_COUNT}`, values: points.map(getValue) }))
    .filter(({ values }) => values.some((value) => value !== undefined));
  const ticks = computeTicks([...includedValues, ...lines.flatMap(({ values }) => values.filter((value) => value !== undefined))]);
  const times = points.map((point) => Date.parse(point.time));
  const duration = times[times.length - 1] - times[0] || 1000;
  const left = 10 + CHARACTER_WIDTH * Math.max(...ticks.map((tick) => formatTick(tick).length));
  /** @type {(time: number) => number} */
  const getX = (time) => left + ((WIDTH - 2 - left) * (time - times[0])) / duration;
  /** @type {(value: number) => number} */
  const getY = (value) => BOTTOM - ((BOTTOM - TOP) * (value - ticks[0])) / (ticks[ticks.length - 1] - ticks[0]);

  const valueAxis = ticks.flatMap((tick) => [
    createElement("line", { x1: left, x2: WIDTH, y1: getY(tick), y2: getY(tick) }),
    createElement("text", { x: left - 6, y: getY(tick) + 4, "text-anchor": "end" }, formatTick(tick)),
  ]);
  const timeAxis = ["start", "middle", "end"].map((anchor, index) => {
    const time = times[0] + (duration * index) / 2;
    return createElement("text", { x: getX(time), y: HEIGHT - 6, "text-anchor": anchor }, new Date(time).toLocaleTimeString("en-GB"));
  });
  const paths = lines.map(({ className, values }) => createElement("path", {
    class: className,
    d: values.map((value, index) =>
      value === undefined ? "" : `${values[index - 1] === undefined ? "M" : "L"}${getX(times[index])},${getY(value)}h0`).join(""),
  }));
  return [
    createElement("figcaption", { class: "heading" }, title,
      createElement("div", { class: "legend" }, ...lines.map(({ name, className }) => createElement("span", { class: className }, name)))),
    lines.length === 0
      ? createElement("p", { class: "muted" }, "No data yet.")
      : createElement("svg", { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": title }, ...valueAxis, ...timeAxis, ...paths),
  ];
}
