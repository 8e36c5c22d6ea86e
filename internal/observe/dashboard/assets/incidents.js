// @ts-check
/** @import { Cluster, Incident, IncidentList, Mismatch } from "../api" */
import { createBadge, createElement, createFacts, createTable, fetchJSON, formatCount, formatValue, getElement, setContent } from "./page.js";

/** The incident in the dialog, and the site whose verifier named it. @type {{incident: Incident, site: string} | undefined} */
let selection;
/** The number of open incidents in the list that is shown. */
export let openIncidentCount = 0;
/** Their outliers, as "SHARD/SITE". @type {Set<string>} */
export let divergedCopies = new Set();

/** @type {(headings: string[], rows: import("./page.js").Child[][]) => Element} */
const createList = (headings, rows) =>
  createTable("list", headings, rows.map((cells) => cells.map((cell, index) => createElement("td", { "data-heading": headings[index] }, cell))));

/** @type {(text: string) => Element} */
const createNote = (text) => createElement("p", { class: "muted" }, text);

/** @type {(time: string) => string} */
const formatTime = (time) => new Date(time).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "medium" });

const getDialog = () => /** @type {HTMLDialogElement} */ (getElement("incident-dialog"));

/** @type {(counts: string, note: string) => void} */
const showNoIncidents = (counts, note) => {
  openIncidentCount = 0;
  divergedCopies = new Set();
  setContent("incident-counts", counts);
  setContent("incidents", createNote(note));
  setContent("incident-keys", createNote(note));
};

/**
 * Refreshes the list and an open dialog.
 * @param {Cluster | undefined} cluster
 * @param {() => void} onListRendered
 */
export async function refreshIncidents(cluster, onListRendered) {
  if (!cluster) return showNoIncidents("unknown", "The incidents are unknown.");
  if (cluster.phase !== "running") return showNoIncidents("", "Verification is not running.");
  const site = cluster.primary_site;
  try {
    /** @type {IncidentList} */
    const list = await fetchJSON("incidents", { primary: site });
    renderList(list, site);
    openIncidentCount = list.open_count;
    divergedCopies = new Set(list.incidents.filter((incident) => incident.open_count).map(({ name, site }) => `${name.split("/")[0]}/${site}`));
    onListRendered();
    if (!selection || !getDialog().open) return;
    if (selection.site !== site) return setContent("incident-keys", createNote(`The primary is now ${site}. Select the incident again.`));
    const { name } = selection.incident;
    selection.incident = list.incidents.find((incident) => incident.name === name) ?? selection.incident;
    await refreshDialog(selection);
  } catch (error) {
    showNoIncidents("unknown", `The incidents are unknown. ${error}`);
  }
}

/**
 * @param {IncidentList} list
 * @param {string} site
 */
function renderList(list, site) {
  const rows = list.incidents.map((incident) => {
    const button = createElement("button", {}, incident.name);
    button.addEventListener("click", () => showIncident(incident, site));
    return [
      button, incident.site, createElement("code", {}, incident.table), formatCount(incident.mismatch_count), formatTime(incident.detected_at),
      createIncidentBadge(incident),
    ];
  });
  const content = rows.length ? [createList(["Incident", "Outlier", "Table", "Rows", "Detected", "State"], rows)] : [];
  if (list.silent_shards.length) content.push(createNote(`The incidents of ${list.silent_shards.join(", ")} are unknown, because no verifier answers.`));
  if (list.total_count > rows.length) content.push(createNote("Run lagproof mismatches for the complete list."));
  setContent("incidents", ...(content.length ? content : [createNote("No mismatch has been found.")]));
  setContent("incident-counts", describeCounts(list));
}

/** @param {IncidentList} list */
function describeCounts({ open_count: openCount, total_count: totalCount, silent_shards: silentShards }) {
  if (silentShards.length) return openCount ? `at least ${openCount} open` : "unknown";
  return `${openCount} open, ${totalCount - openCount} closed`;
}

/** @param {Incident} incident */
function createIncidentBadge(incident) {
  if (incident.open_count) return createBadge("diverged", `${formatCount(incident.open_count)} open`);
  return incident.unrepaired_count ? createBadge("pending", `${formatCount(incident.unrepaired_count)} closed without repair`) : createBadge("match", "repaired");
}

/** @param {Mismatch} mismatch */
function createMismatchBadge(mismatch) {
  switch (mismatch.resolution) {
    case "overwritten": return createBadge("diverged", "open, overwritten by the application");
    case "accepted": return createBadge("pending", "accepted, not repaired");
    case "site_removed": return createBadge("pending", "site removed, not repaired");
    default: return mismatch.repaired ? createBadge("match", "repaired") : createBadge("diverged", "open");
  }
}

/**
 * @param {Incident} incident
 * @param {string} site
 */
async function showIncident(incident, site) {
  selection = { incident, site };
  setContent("incident-title", `Incident ${incident.name}`);
  setContent("incident-keys", createNote("Loading…"));
  getDialog().showModal();
  await refreshDialog(selection);
}

/** @param {{incident: Incident, site: string}} shown */
async function refreshDialog(shown) {
  const content = await loadKeys(shown.incident, shown.site).catch((error) => [createNote(`The keys could not be read. ${error}`)]);
  if (selection === shown) setContent("incident-keys", ...content);
}

/**
 * @param {Incident} incident
 * @param {string} site
 * @returns {Promise<Element[]>}
 */
async function loadKeys(incident, site) {
  /** @type {Mismatch[]} */
  const mismatches = (await fetchJSON(`incidents/${incident.name}`, { primary: site })) ?? [];
  const facts = createFacts({
    Outlier: incident.site,
    Table: incident.table,
    "Last good position": incident.last_good_position ? formatCount(incident.last_good_position) : "none",
    "First bad position": formatCount(incident.position),
    Detected: formatTime(incident.detected_at),
  });
  const rows = mismatches.map((mismatch) => [
    createElement("code", {}, Object.entries(mismatch.key ?? {}).map(([column, value]) => `${column} = ${formatValue(value)}`).join(", ")),
    mismatch.kind, mismatch.columns?.join(", ") ?? "", mismatch.found_by, createMismatchBadge(mismatch),
  ]);
  const content = [createElement("dl", {}, ...facts), createList(["Key", "Kind", "Columns", "Found by", "State"], rows)];
  if (incident.mismatch_count > rows.length) {
    content.push(createNote(`These are the first ${rows.length} of ${formatCount(incident.mismatch_count)} rows. Run lagproof mismatches --json for all.`));
  }
  return content;
}
