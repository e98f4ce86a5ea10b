// Fetches the overview, and says how old it is once the agent stops answering.

import { createElement, updateChildren } from "./dom.js";
import { createSections, formatRack } from "./sections.js";

const REFRESH_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 10000;
// The overview of a large fleet takes seconds, so only a health probe shows promptly that the agent is silent.
const PROBE_INTERVAL_MS = 500;
const PROBE_TIMEOUT_MS = 1000;
const OTHER_AGENT_COUNT = 3;
const WRONG_TOKEN_MESSAGE = "The token is missing or wrong, or may not read the status.";

const findElement = (selector) => document.querySelector(selector);

// The latest overview, and the time of its arrival.
let latest = null;
let errorMessage = "";
let isAgentSilent = false;
let refreshTimer = 0;

function setText(selector, text) {
  updateChildren(findElement(selector), [new Text(text)]);
}

function createAgentLinks({ hosts, served_by: servingHost }) {
  const otherHosts = hosts.filter((host) => host.state !== "down" && host.name !== servingHost);
  const racks = [...Map.groupBy(otherHosts, formatRack).values()];
  const links = racks.slice(0, OTHER_AGENT_COUNT).map(([host]) => {
    const link = createElement("a", "", host.name);
    link.href = `https://${host.api_address}/`;
    return link;
  });
  return links.length > 0 ? [new Text("Other agents:"), ...links] : [];
}

function renderNotice() {
  const ageSeconds = latest ? (Date.now() - latest.receivedAt) / 1000 + latest.overview.age_seconds : 0;
  const isStale = latest !== null && (errorMessage !== "" || isAgentSilent);
  const overview = latest?.overview;
  setText("#error", errorMessage || (isStale ? `The agent of ${overview.served_by} does not answer.` : ""));
  setText("#age", isStale ? `This data is ${Math.round(ageSeconds)} s old.` : "");
  updateChildren(findElement("#other-agents"), isStale ? createAgentLinks(overview) : []);
  findElement("#notice").hidden = !isStale && errorMessage === "";
  findElement("main").classList.toggle("stale", isStale);
}

function renderOverview(overview) {
  latest = overview && { overview, receivedAt: Date.now() };
  updateChildren(findElement("main"), overview ? createSections(overview) : []);
  const time = overview && new Date(Date.now() - overview.age_seconds * 1000).toLocaleTimeString();
  setText("#updated", overview ? `${overview.served_by}, as of ${time}` : "");
}

// Returns null if the token is wrong.
async function fetchOverview(token) {
  // Every token is printable ASCII, and `fetch` refuses most other characters in a header.
  if (!/^[!-~]+$/.test(token)) return null;
  const response = await fetch("v1/overview", {
    headers: { Authorization: `Bearer ${token}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  if (response.status === 401 || response.status === 403) return null;
  const body = await response.json();
  if (!response.ok) throw new Error(body.message);
  return body;
}

async function refreshPage() {
  const token = sessionStorage.getItem("token");
  findElement("#login").hidden = token !== null;
  if (token === null) return;
  const result = await fetchOverview(token).catch((error) => error);
  if (token !== sessionStorage.getItem("token")) return;
  if (result instanceof Error) {
    // `fetch` fails with a TypeError if the connection does, and with a DOMException on a timeout.
    const hasAnswered = !(result instanceof TypeError || result instanceof DOMException);
    const agent = latest ? `The agent of ${latest.overview.served_by}` : "The agent";
    errorMessage = hasAnswered ? `${agent} cannot update the status: ${result.message}.` : `${agent} does not answer.`;
  } else {
    errorMessage = result === null ? WRONG_TOKEN_MESSAGE : "";
    if (result === null) sessionStorage.removeItem("token");
    renderOverview(result);
  }
  renderNotice();
  clearTimeout(refreshTimer);
  refreshTimer = window.setTimeout(refreshPage, result === null ? 0 : REFRESH_INTERVAL_MS);
}

async function probeAgent() {
  if (latest) {
    const probe = fetch("healthz", { cache: "no-store", signal: AbortSignal.timeout(PROBE_TIMEOUT_MS) });
    isAgentSilent = await probe.then(() => false, () => true);
    renderNotice();
  }
  setTimeout(probeAgent, PROBE_INTERVAL_MS);
}

// A browser does not send the fragment to the server, so a link can carry the token in it.
function readFragmentToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token !== null) {
    sessionStorage.setItem("token", token.trim());
    history.replaceState(null, "", location.pathname);
  }
  refreshPage();
}

findElement("#login").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", event.target.token.value.trim());
  event.target.reset();
  refreshPage();
});
window.addEventListener("hashchange", readFragmentToken);
probeAgent();
readFragmentToken();
