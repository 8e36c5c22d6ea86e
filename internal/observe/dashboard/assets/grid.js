// @ts-check
/** @import { Condition, Copy, Overview, Progress, Shard } from "../api" */
import { createBadge, createElement, createTable, formatCount, formatDuration, formatSize, setContent } from "./page.js";

/** @type {Condition[]} */
const CONDITIONS_BY_URGENCY = ["diverged", "unreachable", "behind", "loading", "pending", "match"];
/** With more shards than this, each takes one line and the most urgent come first. */
const MAX_DETAILED_SHARD_COUNT = 6;
/** @type {Record<string, string>} */
const STATE_TITLES = { idle: "Not started", copying: "Copying", resync_required: "Resyncing", rebuilding: "Indexing", streaming: "Pending" };

/** @type {(progress: Progress) => number} */
const getPercent = (progress) => Math.min(100, Math.floor((100 * progress.completed_bytes) / Math.max(1, progress.total_bytes)));

/** @type {(progress: Progress) => string} */
const describeProgress = (progress) =>
  progress.description + (progress.remaining_seconds ? `, about ${formatDuration(progress.remaining_seconds)} left` : "");

/** Shows, for each site that is loading, the progress of all its shards together. @param {Overview} overview */
export function renderLoads({ loads }) {
  setContent("loads", ...Object.entries(loads).map(([site, progress]) =>
    createElement("label", {},
      createElement("strong", {}, site),
      ` ${getPercent(progress)}% of ${formatSize(progress.total_bytes)}; ${describeProgress(progress)}`,
      createElement("progress", { max: 100, value: getPercent(progress) }))));
}

/** @param {Overview} overview */
export function renderGrid(overview) {
  const { shards, sites, primary_site: primarySite } = overview.cluster;
  const isCompact = shards.length > MAX_DETAILED_SHARD_COUNT;
  /** @type {(shard: Shard) => number} */
  const getRank = (shard) => Math.min(...shard.copies.map((copy) => CONDITIONS_BY_URGENCY.indexOf(overview.conditions[copy.node])));
  const rows = (isCompact ? shards.toSorted((left, right) => getRank(left) - getRank(right)) : shards).map((shard) => [
    createElement("th", { scope: "row" }, shard.name,
      createElement("small", {}, shard.verified_position ? `verified ${formatDuration(Math.max(1, shard.verified_age_seconds))} ago` : "no match known")),
    ...shard.copies.map((copy) => createCell(shard.name, copy, overview.conditions[copy.node], Date.parse(overview.sampled_at))),
  ]);
  const headings = sites.map((site) => (site.name === primarySite ? `${site.name} (primary)` : site.name));
  setContent("grid", createTable(isCompact ? "grid compact" : "grid", ["Shard", ...headings], rows));

  const groups = Object.groupBy(Object.values(overview.conditions), (condition) => condition);
  setContent("condition-counts", ...CONDITIONS_BY_URGENCY.flatMap((condition) =>
    groups[condition] ? createBadge(condition, `${groups[condition].length} ${condition}`) : []));
}

/**
 * @param {string} shardName
 * @param {Copy} copy
 * @param {Condition} condition
 * @param {number} sampleTime milliseconds since 1970
 * @returns {Element}
 */
function createCell(shardName, copy, condition, sampleTime) {
  const progress = condition === "loading" ? (copy.copy_progress ?? copy.scrub_progress) : undefined;
  const percent = progress ? getPercent(progress) : 0;
  const title = {
    match: "Match",
    behind: `Behind ${formatDuration(copy.lag_seconds)}`,
    diverged: "Diverged",
    unreachable: "Unreachable",
    loading: STATE_TITLES[copy.state] + (progress ? ` ${percent}%` : ""),
    pending: STATE_TITLES[copy.state],
  }[condition];
  const lines = progress
    ? [describeProgress(progress)]
    : [describePosition(copy), describeScrub(copy, sampleTime)];
  const tooltip = [copy.node, ...lines, copy.reason ?? ""].join("\n");
  return createElement("td", { class: `condition ${condition}`, "data-node": copy.node, "data-copy": `${shardName}/${copy.site}`, title: tooltip },
    title,
    createElement("span", { class: "site" }, copy.site + (copy.is_primary ? " (primary)" : "")),
    ...lines.map((line) => createElement("small", {}, line)),
    progress ? createElement("progress", { max: 100, value: percent }) : "");
}

/**
 * @param {Copy} copy
 * @returns {string}
 */
function describePosition(copy) {
  if (copy.position === null) return "position unknown";
  if (copy.is_primary) return `position ${formatCount(copy.position)}`;
  if (copy.exposure_seconds) return `lag unknown; may lack the last ${formatDuration(copy.exposure_seconds)}`;
  return copy.is_lag_unknown ? "lag unknown" : `lag ${formatCount(copy.lag_changes)} changes`;
}

/**
 * @param {Copy} copy
 * @param {number} sampleTime milliseconds since 1970
 * @returns {string}
 */
function describeScrub(copy, sampleTime) {
  if (!copy.scrubbed_at) return "no scrub known";
  return `scrubbed ${formatDuration((sampleTime - Date.parse(copy.scrubbed_at)) / 1000)} ago`;
}
