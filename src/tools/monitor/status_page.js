// The live status page. The sites' history is kept here; the server gives only its own past.
// Names are set as text.
"use strict";
const POLL_MS = 250, TIMEOUT_MS = 4000, SHORTEST_S = 10, LONGEST_S = 300, MOST_EVENTS = 200;
const lines = new Map();  // site -> [[seconds, ms or null]]
const marks = [];
const openFaults = new Map();  // what is amiss now -> its mark
let ownPast = [], previous = null, steeredEpoch = null;

const byId = (id) => document.getElementById(id);
const seconds = () => performance.now() / 1000;
const width = (ns) => (ns === null || ns === undefined ? "–" : drawChart.widthText(ns / 1e6));

const offset = ({offset_ns: ns, half_width_ns: error}) =>
  (ns === null ? "unknown" : `${ns < 0 ? "−" : "+"}${width(Math.abs(ns))} ± ${width(error)}`);

function element(tag, text, className = "") {
  return Object.assign(document.createElement(tag), {textContent: text, className});
}

function parent(tag, children, className = "") {
  const node = element(tag, "", className);
  node.append(...children);
  return node;
}

function fillTable(id, headings, rows) {
  byId(id).replaceChildren(
      parent("tr", headings.map((text) => element("th", text))),
      ...rows.map(({cells, tone}) => parent("tr", cells.map((text) => element("td", text)), tone)));
}

function mark(kind, label, at = seconds()) {
  marks.push({at, date: new Date(Date.now() + 1000 * (at - seconds())), kind, label});
  if (marks.length > MOST_EVENTS) marks.shift();
  return marks.at(-1);
}

// Opens a mark for each new fault, and stretches the marks of those that go on.
function trackFaults(labels) {
  for (const [label, open] of openFaults) {
    open.until = seconds();
    if (!labels.includes(label)) openFaults.delete(label);
  }
  for (const label of labels.filter((l) => !openFaults.has(l))) openFaults.set(label, mark("fault", label));
}

function faultsOf(status) {
  const labels = status.steerer === null ? ["no steerer"] : [];
  for (const site of status.sites) {
    const down = status.members.filter((m) => m.site === site.name && m.state === "unreachable");
    if (down.length > 2) labels.push(`${down.length} servers down in ${site.name}`);
    else labels.push(...down.map((m) => `${m.name} down`));
  }
  return labels;
}

function markEvents(status) {
  if (status.steerer !== null) {
    if (steeredEpoch !== null && steeredEpoch !== status.epoch) mark("takeover", `${status.steerer} takes over`);
    steeredEpoch = status.epoch;
  }
  for (const member of status.members) {
    const before = previous?.members.find((m) => m.name === member.name);
    if (member.clock_faults > before?.clock_faults) mark("fault", `clock fault on ${member.name}`);
    if (member.alarms > before?.alarms) mark("fault", `alarm on ${member.name}`);
  }
  previous = status;
}

function record(sites) {
  const now = seconds();
  for (const site of sites) if (!lines.has(site.name)) lines.set(site.name, []);
  for (const [name, points] of lines) {
    const ns = sites.find((site) => site.name === name)?.half_width_ns ?? null;
    points.push([now, ns === null ? null : ns / 1e6]);
    while (points[0][0] < now - LONGEST_S) points.shift();
  }
}

function showHistory() {
  const now = seconds();
  ownPast = ownPast.filter(([t]) => t >= now - LONGEST_S);
  const shown = [...lines, ...(ownPast.length ? [["this server, before the page opened", ownPast]] : [])];
  const kept = now - (ownPast[0]?.[0] ?? 0);
  drawChart(byId("chart"), {
    series: shown.map(([name, points]) => ({name, points: points.map(([t, ms]) => [t - now, ms])})),
    marks: marks.map((m) => ({...m, at: m.at - now, until: m.until - now})),
    limit: 5, from: -Math.min(Math.max(kept, SHORTEST_S), LONGEST_S), to: 0, xLabel: "seconds from now",
  });
  fillTable("events", ["time", "event", "lasted"], [...marks].reverse().map((m) => ({
    cells: [m.date.toLocaleTimeString(), m.label, m.until ? `${(m.until - m.at).toFixed(1)} s` : ""],
  })));
}

function showVerdict(text, tone) {
  Object.assign(byId("verdict"), {textContent: text, className: tone});
}

function waitText(wait) {
  const span = (ns, words) => (ns === null ? "" : ` ${Math.round(ns / 1e9)} s ${words}.`);
  const who = wait.servers.length ? `${wait.servers.join(", ")}: ` : "";
  return `${who}${wait.why}.${span(wait.so_far_ns, "so far")}${span(wait.left_ns, "left")} Remedy: ${wait.remedy}`;
}

function showSummary(status) {
  if (status.steerer === null) showVerdict("no steerer", "bad");
  else if (status.hosts?.sites.some((site) => site.unknown)) showVerdict("a site is lost", "bad");
  else if (!status.hosts) showVerdict("steering; hosts not yet known", "warn");
  else if (status.waits.length || status.warnings.length) showVerdict("steering, with warnings", "warn");
  else showVerdict("healthy", "good");
  byId("source").textContent = `as seen from ${status.seen_from}`;
  const facts = [["steerer", status.steerer ?? "none"], ["epoch", status.epoch],
                 ["servers answering", `${status.answered} of ${status.members.length}`],
                 ["drift bound", `${Math.round(status.drift_bound_ppm)} ppm`]];
  if (status.links.length) facts.push(["geography allows", width(status.links[0].least_half_width_ns)]);
  if (status.utc) facts.push(["UTC − cluster time", offset(status.utc)]);
  byId("facts").replaceChildren(
      ...facts.map(([name, value]) => parent("div", [element("dt", name), element("dd", value)])));
  byId("notices").replaceChildren(...status.waits.map((wait) => element("p", waitText(wait), "bad")),
                                  ...status.warnings.map((text) => element("p", text, "warn")));
}

// `lead` gives the cells under `headings`; the half-width and its parts follow.
function fillWidths(id, headings, groups, lead) {
  const parts = ["geography", "frame_age", "takeover", "hop", "poll_age", "recovery"];
  fillTable(id, [...headings, "serving", "half-width", ...parts.map((p) => p.replace("_", " "))],
            groups.map((group) => ({
              cells: [...lead(group), `${group.serving} of ${group.servers}`, width(group.half_width_ns),
                      ...parts.map((p) => width(group.parts?.[`${p}_ns`]))],
              tone: group.serving || group.votes_only ? "" : "bad",
            })));
}

function hostsRow(site) {
  const troubles = Object.entries(site.troubles).filter(([, count]) => count > 0)
      .map(([name, count]) => `${count} ${name.replace("_", " ")}`);
  if (site.unknown) troubles.unshift("unknown");
  return {
    cells: [site.name, site.heard, ...["p50", "p90", "p99", "max"].map((q) => width(site.half_width?.[`${q}_ns`])),
            troubles.join(", ") || "none"],
    tone: site.unknown ? "bad" : troubles.length ? "warn" : "",
  };
}

function showTables(status) {
  fillWidths("sites", ["site", "anchors"], status.sites,
             (site) => [site.name, site.votes_only ? "votes only" : site.anchors.length]);
  fillWidths("scopes", ["scope", "kind"], status.scopes, (scope) => [scope.name, scope.kind]);
  fillTable("hosts", ["site", "heard", "median", "90%", "99%", "widest", "in trouble"],
            (status.hosts?.sites ?? []).map(hostsRow));
  byId("utc").hidden = !status.utc;
  fillTable("references", ["server", "state", "UTC − cluster time"], (status.utc?.references ?? []).map((r) => ({
    cells: [r.name, r.state.replace("_", " "), offset(r)], tone: r.state === "good" ? "" : "warn",
  })));
  fillTable("servers", ["server", "site", "address", "state", "half-width", "version", "key"], status.members.map((m) => ({
    cells: [m.name, m.site, m.address, m.state.replace("_", " ") + (m.anchor ? ", anchor" : ""), width(m.half_width_ns),
            m.version ?? "–", m.keys?.sends_with ?? "–"],
    tone: {unreachable: "bad", steering: "good", following: ""}[m.state] ?? "warn",
  })));
}

async function fetchJson(path) {
  try {
    const response = await fetch(path, {signal: AbortSignal.timeout(TIMEOUT_MS)});
    return response.ok ? {value: await response.json()} : {problem: await response.text()};
  } catch {
    return {problem: "This page's server doesn't answer. Any other server shows the same cluster."};
  }
}

async function poll() {
  const {value: status, problem} = await fetchJson("status.json");
  setTimeout(poll, POLL_MS);
  document.body.classList.toggle("stale", !status);
  record(status?.sites ?? []);
  trackFaults(status ? faultsOf(status) : ["no status"]);
  if (status) {
    markEvents(status);
    showSummary(status);
    showTables(status);
  } else {
    showVerdict("unknown", "bad");
    byId("notices").replaceChildren(element("p", problem, "bad"));
  }
  showHistory();
}

async function start() {
  const {value: past} = await fetchJson("history.json");
  const now = seconds();
  ownPast = (past?.points ?? []).map(([t, ms]) => [now + t, ms]);
  for (const {at, kind, label} of past?.marks ?? []) mark(kind, label, now + at);
  poll();
}

start();
