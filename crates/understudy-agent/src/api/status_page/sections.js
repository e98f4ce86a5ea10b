// The elements that show an overview, most urgent first.

import { createElement, setKey } from "./dom.js";

const MATCH_STATES = ["starting", "protected", "recovering", "unverified", "ended", "lost"];

const compareNames = new Intl.Collator("en", { numeric: true }).compare;
const timeFormat = new Intl.DateTimeFormat(undefined, { dateStyle: "short", timeStyle: "medium" });
const formatTime = (time) => timeFormat.format(new Date(time));
const formatCount = (count) => count.toLocaleString("en");
const formatSeconds = (seconds) => `${formatCount(Math.round(seconds * 1000))} ms`;
const formatMembers = (match) => match.members.join(", ");
// Racks of one name in different zones are different racks.
export const formatRack = (host) => (host.zone ? `${host.zone}/${host.rack}` : host.rack);
const createState = (host) => createElement("span", host.state, host.state);

// `columns` maps each title to the function that returns its cell. A narrow screen shows the title in the cell.
function createTable(columns, items, getKey) {
  const createRow = (item) => {
    const cells = Object.entries(columns).map(([title, getValue]) => {
      const cell = createElement("td", "", getValue(item) ?? "unknown");
      cell.dataset.title = title;
      return cell;
    });
    return setKey(createElement("tr", "", ...cells), getKey(item));
  };
  const header = createElement("tr", "", ...Object.keys(columns).map((title) => createElement("th", "", title)));
  const body = createElement("tbody", "", ...items.map(createRow));
  return createElement("table", "", createElement("thead", "", header), body);
}

function createSection(id, title, ...children) {
  const section = setKey(createElement("section", "", createElement("h2", "", title), ...children), id);
  section.id = id;
  return section;
}

// Returns no section for an empty list.
function createListSection(id, title, columns, items, getKey) {
  const list = createElement("div", "list", createTable(columns, items, getKey));
  return items.length > 0 ? [createSection(id, title, list)] : [];
}

function createCountSection(counts) {
  const cards = MATCH_STATES.map((state) => {
    const count = counts[state] ?? 0;
    const className = count > 0 ? `card count ${state}` : "card count";
    return createElement("div", className, createElement("strong", "", formatCount(count)), state);
  });
  return createSection("counts", "Matches", createElement("div", "cards", ...cards));
}

function createMatchSection({ match_counts: counts, recent_matches: matchesByState }, state, title) {
  const matches = matchesByState[state] ?? [];
  const suffix = counts[state] > matches.length ? ` (the latest ${matches.length} of ${formatCount(counts[state])})` : "";
  const formatChangeTime = (it) => (it.changed_at ? formatTime(it.changed_at) : "unknown");
  const columns = { Match: (it) => it.name, Time: formatChangeTime, Reason: (it) => it.reason, Members: formatMembers };
  return createListSection(`${state}-matches`, title + suffix, columns, matches, (it) => it.name);
}

function createShortageSection({ underreplicated_count: count, underreplicated_matches: matches }) {
  const suffix = count > matches.length ? ` (${matches.length} of ${formatCount(count)})` : "";
  const columns = { Match: (it) => it.name, Reason: (it) => it.reason, Members: formatMembers };
  return createListSection("underreplicated-matches", `Matches that lack copies${suffix}`, columns, matches, (it) => it.name);
}

function createPoolSection(pools) {
  const formatFailure = ({ count, reason, retry_at: retryTime }) =>
    createElement("span", "lost", `${count} in a row, next attempt ${formatTime(retryTime)}: ${reason}`);
  const columns = {
    Pool: (it) => it.name,
    Ready: (it) => `${formatCount(it.ready_count)} of ${formatCount(it.warm_count)}`,
    Starting: (it) => formatCount(it.starting_count),
    Reserved: (it) => formatCount(it.reserved_count),
    Outdated: (it) => formatCount(it.outdated_count),
    Failures: (it) => (it.failure ? formatFailure(it.failure) : "none"),
  };
  return createListSection("pools", "Pools", columns, pools, (it) => it.name);
}

function createEventSection(events) {
  const columns = { Match: (it) => it.match, Time: (it) => formatTime(it.time), Event: (it) => it.type };
  return createListSection("events", "Recent events", columns, events, (it) => it.cursor);
}

function createTokenSection(tokens) {
  const columns = {
    Token: (it) => it.name,
    Scope: (it) => it.scope,
    State: (it) => (it.is_revoked ? "revoked" : "valid"),
    Expires: (it) => formatTime(it.expires_at),
  };
  return createListSection("tokens", "Scoped tokens", columns, tokens, (it) => it.id);
}

function createFailedHostSection(failedHosts) {
  const columns = {
    Host: (it) => it.name,
    "Latest failover": (it) => formatTime(it.latest_failover_at),
    Matches: (it) => formatCount(it.match_count),
    "Longest freeze": (it) => formatSeconds(it.max_freeze_seconds),
  };
  return createListSection("failed-hosts", "Hosts that caused failovers", columns, failedHosts, (it) => it.name);
}

function createFailoverSection(id, title, hostTitle, failovers) {
  const columns = {
    Match: (it) => it.name,
    Time: (it) => formatTime(it.completed_at),
    [hostTitle]: (it) => it.replaced_host,
    Freeze: (it) => formatSeconds(it.freeze_seconds),
    Cause: (it) => it.cause,
    "Failover duration": (it) => formatSeconds(it.resumed_seconds),
    Epoch: (it) => it.epoch,
    "New primary": (it) => it.primary,
    "New backup": (it) => it.backup,
  };
  return createListSection(id, title, columns, failovers, (it) => `${it.name} ${it.epoch} ${it.completed_at}`);
}

function createUnavailableHostSection(hosts) {
  const groups = Map.groupBy(hosts.filter((host) => host.state !== "up"), (host) => `${formatRack(host)} ${host.state} ${host.fault}`);
  const columns = {
    Rack: ([first]) => formatRack(first),
    State: ([first]) => createElement("span", "", createState(first), first.fault ? `: ${first.fault}` : ""),
    Hosts: (group) => group.map((host) => host.name).join(", "),
  };
  const rows = [...groups.values()];
  return createListSection("unavailable-hosts", "Hosts that are not up", columns, rows, ([first]) => first.name);
}

function createRackSection(hosts) {
  const columns = {
    Host: (it) => it.name,
    State: createState,
    Primaries: (it) => it.primary_count,
    Backups: (it) => it.backup_count,
    Spares: (it) => it.spare_count,
  };
  const cards = [...Map.groupBy(hosts, formatRack)].map(([rack, rackHosts]) => {
    const table = createTable(columns, rackHosts, (it) => it.name);
    return setKey(createElement("div", "card", createElement("h3", "", rack), table), rack);
  });
  return createSection("racks", "Racks and hosts", createElement("div", "cards", ...cards));
}

export function createSections(overview) {
  const hosts = overview.hosts.toSorted(
    (left, right) => compareNames(formatRack(left), formatRack(right)) || compareNames(left.name, right.name),
  );
  const isMigration = (failover) => failover.cause === "migration";
  const failovers = overview.recent_failovers;
  return [
    createCountSection(overview.match_counts),
    ...createUnavailableHostSection(hosts),
    ...createMatchSection(overview, "lost", "Lost matches"),
    ...createMatchSection(overview, "recovering", "Recovering matches"),
    ...createShortageSection(overview),
    ...createPoolSection(overview.pools),
    ...createFailedHostSection(overview.failed_hosts),
    ...createFailoverSection("failovers", "Recent failovers", "Failed host", failovers.filter((it) => !isMigration(it))),
    createRackSection(hosts),
    ...createFailoverSection("migrations", "Recent migrations", "Moved from", failovers.filter(isMigration)),
    ...createMatchSection(overview, "ended", "Ended matches"),
    ...createEventSection(overview.recent_events),
    ...createTokenSection(overview.tokens),
  ];
}
