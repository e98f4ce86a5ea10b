const REFRESH_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 10000;
const MATCH_STATES = ["protected", "recovering", "ended", "lost"];

const findElement = (selector) => document.querySelector(selector);

// String children become text nodes, so no name is ever parsed as markup.
function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

function createRow(cellTag, cells) {
  return createElement("tr", "", ...cells.map((cell) => createElement(cellTag, "", cell)));
}

function createCountCard(state, count) {
  const className = count > 0 ? `card count ${state}` : "card count";
  const value = createElement("strong", "", count.toLocaleString("en"));
  return createElement("div", className, value, state);
}

function createRackCard([rack, hosts]) {
  const rows = hosts.map((host) => {
    const state = createElement("span", host.state, host.state);
    return createRow("td", [host.name, state, host.primary_count, host.backup_count, host.spare_count]);
  });
  const header = createRow("th", ["Host", "State", "Primaries", "Backups", "Spares"]);
  const table = createElement("table", "", header, ...rows);
  return createElement("section", "card", createElement("h3", "", rack), table);
}

function createFailoverRow(failover) {
  const formatSeconds = (seconds) => `${(seconds * 1000).toFixed(0)} ms`;
  return createRow("td", [
    new Date(failover.completed_at).toLocaleString(),
    failover.name,
    failover.cause,
    failover.epoch,
    failover.primary,
    failover.backup,
    formatSeconds(failover.resumed_seconds),
    formatSeconds(failover.freeze_seconds),
  ]);
}

function renderOverview({ hosts, match_counts: counts, recent_failovers: failovers }) {
  const compareNames = new Intl.Collator("en", { numeric: true }).compare;
  hosts.sort((left, right) => compareNames(left.rack, right.rack) || compareNames(left.name, right.name));
  const racks = [...Map.groupBy(hosts, (host) => host.rack)];
  const countCards = MATCH_STATES.map((state) => createCountCard(state, counts[state] ?? 0));
  findElement("#match-counts").replaceChildren(...countCards);
  findElement("#racks").replaceChildren(...racks.map(createRackCard));
  findElement("#failovers tbody").replaceChildren(...failovers.map(createFailoverRow));
  findElement("#failovers").hidden = failovers.length === 0;
  findElement("#no-failovers").hidden = failovers.length > 0;
  findElement("#updated").textContent = `updated ${new Date().toLocaleTimeString()}`;
  findElement("main").hidden = false;
}

async function refreshPage() {
  const token = sessionStorage.getItem("token");
  findElement("#login").hidden = token !== null;
  if (token === null) return;
  const errorElement = findElement("#error");
  try {
    const response = await fetch("v1/overview", {
      headers: { Authorization: `Bearer ${token}` },
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    });
    const body = await response.json();
    if (response.status === 401) sessionStorage.removeItem("token");
    if (!response.ok) throw new Error(body.message);
    renderOverview(body);
    errorElement.hidden = true;
  } catch (error) {
    errorElement.textContent = `Cannot update the status: ${error.message}`;
    errorElement.hidden = false;
  }
  findElement("main").classList.toggle("stale", !errorElement.hidden);
  setTimeout(refreshPage, sessionStorage.getItem("token") === null ? 0 : REFRESH_INTERVAL_MS);
}

findElement("#login").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", event.target.token.value.trim());
  event.target.reset();
  refreshPage();
});

// A browser does not send the fragment to the server, so a link can carry the token in it.
const fragmentToken = new URLSearchParams(location.hash.slice(1)).get("token");
if (fragmentToken !== null) {
  sessionStorage.setItem("token", fragmentToken);
  history.replaceState(null, "", location.pathname);
}
refreshPage();
