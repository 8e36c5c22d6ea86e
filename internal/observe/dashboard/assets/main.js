// @ts-check
/** @import { Overview } from "../api" */
import { renderGrid, renderLoads } from "./grid.js";
import { divergedCopies, openIncidentCount, refreshIncidents } from "./incidents.js";
import { createElement, createFacts, fetchJSON, formatCount, getElement, setContent } from "./page.js";
import { renderPipelines } from "./pipeline.js";
import { refreshPlots } from "./plots.js";

const REFRESH_INTERVAL_MILLISECONDS = 1000;
/** How much longer than the last one an overview may take. */
const TOLERANCE_MILLISECONDS = 500;
/** This exceeds the time for which the command waits for the nodes of two overviews. */
const MAX_DELAY_MILLISECONDS = 5000;

/** @type {(className: string, text: string) => void} */
const setReadiness = (className, text) => {
  getElement("readiness").className = className;
  setContent("readiness", text);
  document.title = `${text} · lagproof`;
};

/** @type {(isPassed: boolean, title: string, details?: string[]) => Element} */
const createCheck = (isPassed, title, details = []) =>
  createElement("li", { class: isPassed ? "passed" : "failed" }, title, ...details.map((detail) => createElement("small", {}, detail)));

/** @type {(title: string, className: string, findings: string[]) => Element[]} */
const createFindings = (title, className, findings) => findings.length === 0 ? [] : [
  createElement("h3", {}, title),
  createElement("ul", { class: `findings ${className}` }, ...findings.map((finding) => createElement("li", {}, finding))),
];

/** @param {Overview["cluster"]} cluster */
function describeClientCount({ client_count: clientCount, silent_gateway_count: silentGatewayCount }) {
  if (!silentGatewayCount) return formatCount(clientCount);
  return clientCount ? `at least ${formatCount(clientCount)}` : "unknown";
}

/** @param {Overview} overview */
function renderHeader({ cluster, sampled_at: sampledAt }) {
  if (cluster.cutover?.phase === "preparing") setReadiness("", `Cutting over to ${cluster.cutover.target_site}`);
  else if (cluster.cutover_ready) setReadiness("passed", "Safe to cut over");
  else setReadiness("failed", "Not safe to cut over");
  setContent("facts", ...createFacts({
    Migration: cluster.controls.is_paused ? "paused" : cluster.phase,
    Primary: cluster.primary_site,
    Epoch: String(cluster.epoch),
    "Gateway clients": describeClientCount(cluster),
  }));
  setContent("sample-time", `As lagproof status saw it at ${new Date(sampledAt).toLocaleTimeString("en-GB")}`);
}

/** @param {Overview} overview */
function renderChecklist({ cluster, checklist, not_covered: notCovered }) {
  const targets = cluster.sites.filter((site) => site.name !== cluster.primary_site).map((site) =>
    createCheck(cluster.cutover_ready && site.target_blockers.length === 0,
      site.name + (site.name === cluster.rollback_site ? " (rollback)" : ""), site.target_blockers));
  setContent("cutover",
    createElement("div", { class: "heading" }, createElement("h2", {}, "Cutover checklist")),
    createElement("ul", { class: "checks" }, ...checklist.map((check) => createCheck(check.is_passed, check.title))),
    ...createFindings("What blocks a cutover", "blockers", cluster.blockers),
    createElement("h3", {}, "Can become primary now"),
    createElement("ul", { class: "checks" }, ...targets),
    ...createFindings("Not covered by the verdicts", "omissions", notCovered ?? []));
  setContent("warnings", ...createFindings("Warnings", "warnings", cluster.warnings));
}

/** The latest overview, or undefined while the status is unknown. @type {Overview | undefined} */
let latestOverview;
/** The time, in milliseconds since 1970, at which the overview after latestOverview should have arrived. */
let dueTime = Infinity;

/** Keeps the old content, but marks it as out of date. @param {string} cause */
function showUnknownStatus(cause) {
  latestOverview = undefined;
  setReadiness("", "Status unknown");
  setContent("failure", `This page is out of date. Check that lagproof dashboard is running and can reach the cluster. ${cause}`);
  getElement("failure").hidden = false;
}

/** Withdraws a positive answer as soon as an incident is open or the next overview is late, because a node that stalls delays the bad news. */
function checkAge() {
  const delay = Date.now() - dueTime;
  if (latestOverview && delay > MAX_DELAY_MILLISECONDS) showUnknownStatus("It has stopped answering.");
  else if (latestOverview?.cluster.cutover_ready && (delay > 0 || openIncidentCount > 0)) {
    if (openIncidentCount > 0) setReadiness("failed", "Not safe to cut over");
    else setReadiness("", "Status unknown; waiting for the nodes");
    getElement("cutover").classList.add("outdated");
  }
  for (const cell of getElement("grid").querySelectorAll("td.match")) {
    cell.classList.toggle("outdated", delay > 0 || divergedCopies.has(cell.getAttribute("data-copy") ?? ""));
  }
}

async function refreshOverview() {
  const startTime = Date.now();
  try {
    /** @type {Overview} */
    const overview = await fetchJSON("overview", {});
    // A slow overview is already old, so it does not extend the life of its answers.
    const duration = Math.min(Date.now() - startTime, REFRESH_INTERVAL_MILLISECONDS);
    latestOverview = overview;
    dueTime = startTime + REFRESH_INTERVAL_MILLISECONDS + duration + TOLERANCE_MILLISECONDS;
    for (const renderView of [renderHeader, renderLoads, renderGrid, renderPipelines, renderChecklist]) renderView(overview);
    getElement("cutover").classList.remove("outdated");
    getElement("failure").hidden = true;
    checkAge();
  } catch (error) {
    showUnknownStatus(String(error));
  }
}

/** Each view has its own loop, so that a slow call delays no other. @param {() => Promise<void>} refresh */
async function repeatRefresh(refresh) {
  await Promise.all([refresh(), new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MILLISECONDS))]);
  void repeatRefresh(refresh);
}

setInterval(checkAge, TOLERANCE_MILLISECONDS / 5);
document.addEventListener("visibilitychange", checkAge);
void repeatRefresh(refreshOverview);
void repeatRefresh(() => refreshPlots(latestOverview?.cluster));
void repeatRefresh(() => refreshIncidents(latestOverview?.cluster, checkAge));
