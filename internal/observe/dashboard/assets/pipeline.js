// @ts-check
/** @import { Copy, Overview, Share, Step } from "../api" */
import { createElement, getElement, setContent } from "./page.js";

/** @type {Share[]} */
const SHARES = ["computing", "network", "disk", "blocked", "idle"];
/** @type {Record<string, string>} */
const STAGE_TITLES = { capture: "Capture", transfer: "Transfer", load: "Load", index_build: "Index builds", apply: "Apply", hashing: "Hashing", scrub: "Scrub", repair: "Repair" };

/** @type {(copy: Copy) => number} */
const getUrgency = (copy) => (copy.bottleneck ? 1 + copy.lag_seconds + (copy.bottleneck.remaining_seconds ?? 0) : 0);

/** Shows the stages of each replica site, for its most urgent shard. @param {Overview} overview */
export function renderPipelines({ cluster: { sites, shards }, outlooks }) {
  const rows = sites.flatMap((site, siteIndex) => {
    const [shard] = shards.filter(({ copies }) => copies[siteIndex].pipeline)
      .toSorted((left, right) => getUrgency(right.copies[siteIndex]) - getUrgency(left.copies[siteIndex]));
    if (!shard) return [];
    const { node, pipeline = [], bottleneck } = shard.copies[siteIndex];
    return createElement("div", { class: "pipeline", "data-site": site.name },
      createElement("strong", {}, site.name, createElement("small", {}, shard.name)),
      createElement("ol", {}, ...pipeline.map((step) => createStep(step, step.stage === bottleneck?.stage ? bottleneck.cause : ""))),
      bottleneck ? createElement("p", {}, [bottleneck.description, bottleneck.remedy].join("; "), createElement("em", {}, outlooks[node])) : "");
  });
  getElement("pipeline-section").hidden = rows.length === 0;
  setContent("share-legend", ...SHARES.map((share) => createElement("span", { class: `share-${share}` }, share)));
  setContent("pipelines", ...rows);
}

/**
 * @param {Step} step
 * @param {string} cause that of the bottleneck, or "" if another stage is the bottleneck
 * @returns {Element}
 */
function createStep({ stage, shares }, cause) {
  let start = 0;
  const bars = SHARES.map((share) => {
    const width = Math.round(100 * (shares[share] ?? 0));
    start += width;
    return createElement("rect", { class: `share-${share}`, x: start - width, width, height: 1 });
  });
  const label = SHARES.flatMap((share) => (shares[share] ?? 0) >= 0.005 ? `${Math.round(100 * (shares[share] ?? 0))}% ${share}` : []).join(", ");
  return createElement("li", { class: cause ? "bottleneck" : "", title: label },
    STAGE_TITLES[stage] + (cause ? `: ${cause}` : ""),
    createElement("svg", { viewBox: "0 0 100 1", preserveAspectRatio: "none", role: "img", "aria-label": label }, ...bars));
}
