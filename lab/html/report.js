// Fills report.html from a run's JSON. Everything that comes from the report is set as text.
"use strict";
(() => {
  const REFUSED = 1e9;  // the report's stand-in for an infinite half-width
  const PART_COLORS = ["#0072b2", "#e69f00", "#8250df", "#009e73", "#56b4e9", "#7f7f7f", "#cc79a7"];
  const get = (id) => document.getElementById(id);
  const report = JSON.parse(get("data").textContent);
  const sites = Object.entries(report.sites);

  function make(tag, properties, ...children) {
    const node = Object.assign(document.createElement(tag), properties);
    node.append(...children);
    return node;
  }

  const words = (key) => key.replaceAll("_", " ");
  const number = (n) =>
    n?.toLocaleString("en-US", Math.abs(n) < 100 ? {maximumSignificantDigits: 3}
                                                 : {maximumFractionDigits: 0}) ?? "–";
  const seconds = (s) => (s == null ? "–" : `${Number(s.toFixed(2))} s`);
  const width = (ms) => {
    if (ms == null) return "–";
    if (ms >= REFUSED) return "refused";
    return Math.abs(ms) < 1 ? `${number(1000 * ms)} µs` : `${number(ms)} ms`;
  };

  function addTable(title, header, rows) {
    if (rows.length === 0) return;
    const row = (tag, cells) => make("tr", {}, ...cells.map((cell) => make(tag, {}, cell)));
    const table = make("table", {}, row("th", header));
    for (const cells of rows) table.append(row("td", cells));
    document.body.append(make("section", {}, make("h2", {}, title), table));
  }

  function showSummary() {
    document.title = `${report.name}: Spanclock lab report`;
    get("name").textContent = report.name;
    get("verdict").textContent = report.passed ? "passed" : "failed";
    get("verdict").className = report.passed ? "good" : "bad";
    get("setup").textContent =
        `${number(report.servers)} servers and ${number(report.hosts)} hosts, ` +
        (report.runner === "sim" ? "simulated" : `in ${number(report.processes)} processes`) +
        `, for ${seconds(report.duration_s)} with seed ${report.seed}`;
    for (const failure of report.failures) get("failures").append(make("li", {}, failure));
    for (const [label, value] of [
      ["headline half-width", width(report.half_width_ms.headline)],
      ["median half-width", width(report.half_width_ms.median)],
      ["commit wait, p99", width(report.commit_wait_ms.p99)],
      ["stamps a second", number(report.stamps_per_s)],
      ["takeovers", number(report.takeovers)],
      ["longest recovery", seconds(report.recovery_s)],
    ]) get("figures").append(make("div", {}, make("b", {}, value), label));
  }

  // A refusal can't be drawn to scale, so it breaks the line and is marked.
  function refusalMarks(name, values) {
    const marks = [];
    values.forEach((ms, i) => {
      if (!(ms >= REFUSED)) return;
      if (!(values[i - 1] >= REFUSED)) {
        marks.push({at: i * report.step_s, label: `${name} refuses`, kind: "fault"});
      }
      marks.at(-1).until = (i + 1) * report.step_s;
    });
    return marks;
  }

  function showPlot() {
    const choice = get("choice").selectedOptions[0];
    const lines = sites.map(([name, site]) => [name, site.series[choice.value]]);
    get("caption").textContent = `Half-width per site: ${choice.textContent}`;
    drawChart(get("chart"), {
      from: 0, to: report.duration_s, limit: 5,
      series: lines.map(([name, values]) => ({
        name, points: values.map((ms, i) => [Math.min((i + 0.5) * report.step_s, report.duration_s),
                                             ms >= REFUSED ? null : ms]),
      })),
      marks: [
        ...report.faults.map((f) => ({at: f.at_s, until: f.end_s, label: f.text, kind: "fault"})),
        ...report.takeover_events.map((t) => ({at: t.at_s, label: `${t.steerer} steers`,
                                               kind: "takeover"})),
        ...lines.flatMap(([name, values]) => refusalMarks(name, values)),
      ],
    });
  }

  function showChecks() {
    addTable(`Checks on ${number(report.reads_checked)} reads`, ["what must not happen", "times"], [
      ["a later read lies wholly before an earlier one", report.order_violations],
      ["a half-width grows faster than the drift bound", report.growth_violations],
      ["a read is answered past the refusal limit", report.overwide_reads],
      ["two steerers, or a former one, take effect", report.epoch_violations],
      ["an acknowledged membership change is lost", report.lost_changes],
      ["a healthy host refuses a read", report.healthy_refusals],
    ].map(([what, n]) => [what, make("b", {className: n === 0 ? "good" : "bad"}, number(n))]));
    if (report.exposure?.hosts > 0) {
      addTable("Hosts whose clocks all went wrong together", ["figure", "value"],
               Object.entries(report.exposure).map(([key, n]) => [words(key), number(n)]));
    }
  }

  function showSites() {
    addTable("Sites", ["site", "servers", "hosts", "median", "headline", "widest"],
             sites.map(([name, {servers, hosts, half_width_ms: w}]) =>
               [name, number(servers), number(hosts), ...[w.median, w.headline, w.max].map(width)]));

    const measured = sites.filter(([, site]) => Object.keys(site.parts_ms ?? {}).length > 0);
    const parts = [...new Set(measured.flatMap(([, site]) => Object.keys(site.parts_ms)))];
    const total = (site) => Object.values(site.parts_ms).reduce((sum, ms) => sum + ms, 0);
    const widest = Math.max(...measured.map(([, site]) => total(site)));
    const paint = (i) => `background: ${PART_COLORS[i % PART_COLORS.length]}`;
    const bar = (site) => make("div", {className: "bar"}, ...parts.map((part, i) => make("span", {
      title: words(part), style: `${paint(i)}; width: ${100 * site.parts_ms[part] / widest}%`,
    })));
    const heading = (part, i) =>
      make("span", {}, make("span", {className: "swatch", style: paint(i)}), words(part));
    addTable("What the mean half-width is made of", ["site", "", ...parts.map(heading)],
             measured.map(([name, site]) =>
               [name, bar(site), ...parts.map((part) => width(site.parts_ms[part]))]));
  }

  function showScopes() {
    for (const [kind, scope] of Object.entries(report.scopes ?? {})) {
      addTable(`In the ${kind}'s scope`, ["site", "median", "headline", "widest"],
               Object.entries(scope.sites).map(([name, {half_width_ms: w}]) =>
                 [name, ...[w.median, w.headline, w.max].map(width)]));
    }
  }

  function showEvents() {
    addTable("Faults", ["from", "until", "fault"],
             report.faults.map((f) => [seconds(f.at_s), seconds(f.end_s), f.text]));
    addTable("Takeovers", ["at", "steerer", "epoch", "time without frames",
                           "hosts' requests, against normal"],
             report.takeover_events.map((t) => [
               seconds(t.at_s), t.steerer, number(t.epoch), width(t.gap_ms),
               t.request_ratio == null ? "–" : `${Math.round(100 * t.request_ratio)}%`]));
    addTable("Costs", ["figure", "value"], Object.entries({
      "hosts' requests a second, mean": report.requests_per_s.mean,
      "hosts' requests a second, peak": report.requests_per_s.peak, ...report.costs,
    }).map(([key, n]) => [words(key), number(n)]));
    addTable("Notes", [], report.notes.map((note) => [note]));
  }

  document.body.classList.toggle("plot-only", location.hash === "#plot");
  get("choice").addEventListener("change", showPlot);
  showSummary();
  showPlot();
  showChecks();
  showSites();
  showScopes();
  showEvents();
})();
