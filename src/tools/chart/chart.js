// Half-width over time, one line per site, as SVG. Every name and label is set as text.
//
// drawChart(element, {
//   series: [{name, points: [[seconds, milliseconds or null]]}],  // null breaks the line
//   marks: [{at, until, label, kind: "takeover" or "fault"}],     // `until` is optional
//   limit: 5,           // optional: a dashed line, in ms, drawn once the data comes near it
//   from: 0, to: 60,    // optional: the range of the x axis, in seconds
//   xLabel: "seconds",  // optional
// })
"use strict";
const drawChart = (() => {
  const WIDTH = 960, HEIGHT = 340, LEFT = 64, RIGHT = 16, TOP = 50, BOTTOM = 40, LABEL_ROWS = 3;
  const COLORS = ["#0072b2", "#e69f00", "#009e73", "#cc79a7", "#56b4e9", "#8c6d31", "#7f7f7f"];
  const MARK_COLORS = {takeover: "#8250df", fault: "#d1242f"};

  function add(parent, tag, attributes, text) {
    const node = document.createElementNS("http://www.w3.org/2000/svg", tag);
    for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
    if (text !== undefined) node.textContent = text;
    return parent.appendChild(node);
  }

  // Round values within [low, high], about `count` of them.
  function ticks(low, high, count) {
    const rough = (high - low) / count, power = 10 ** Math.floor(Math.log10(rough));
    const step = [1, 2, 5, 10].map((n) => n * power).find((s) => s >= rough);
    const values = [];
    for (let n = Math.ceil(low / step); n * step <= high; n++) {
      values.push(Number((n * step).toPrecision(12)));
    }
    return values;
  }

  function widthText(ms) {
    if (ms === 0) return "0";
    return ms < 1 ? `${Number((ms * 1000).toPrecision(3))} µs` : `${Number(ms.toPrecision(3))} ms`;
  }

  function scales(chart) {
    const points = chart.series.flatMap((line) => line.points);
    const from = chart.from ?? points.reduce((least, [t]) => Math.min(least, t), 0);
    const to = chart.to ?? points.reduce((most, [t]) => Math.max(most, t), from + 1);
    const widest = points.reduce((most, [, ms]) => Math.max(most, ms ?? 0), 0) || 1;
    const top = 1.1 * (widest > chart.limit / 2 ? Math.max(widest, chart.limit) : widest);
    return {
      from, to, top,
      x: (t) => LEFT + ((t - from) / (to - from)) * (WIDTH - LEFT - RIGHT),
      y: (ms) => HEIGHT - BOTTOM - (ms / top) * (HEIGHT - TOP - BOTTOM),
    };
  }

  function drawAxes(svg, chart, {from, to, top, x, y}) {
    const across = (ms) => ({x1: LEFT, x2: WIDTH - RIGHT, y1: y(ms), y2: y(ms), stroke: "currentColor"});
    for (const ms of ticks(0, top, 6)) {
      add(svg, "line", {...across(ms), opacity: ms ? 0.12 : 0.5});
      add(svg, "text", {x: LEFT - 8, y: y(ms) + 4, "text-anchor": "end"}, widthText(ms));
    }
    for (const t of ticks(from, to, 12)) {
      add(svg, "text", {x: x(t), y: HEIGHT - BOTTOM + 16, "text-anchor": "middle"}, t);
    }
    add(svg, "text", {x: x((from + to) / 2), y: HEIGHT - 6, "text-anchor": "middle"},
        chart.xLabel ?? "seconds");
    if (chart.limit <= top) {
      add(svg, "line", {...across(chart.limit), "stroke-dasharray": "6 4", opacity: 0.6});
      add(svg, "text", {x: WIDTH - RIGHT, y: y(chart.limit) - 4, "text-anchor": "end"},
          `promise: ${widthText(chart.limit)}`);
    }
  }

  // A label takes the first row with room. With none, it is left to the tooltip.
  function drawMarks(svg, marks, {from, to, x}) {
    const rowEnds = Array(LABEL_ROWS).fill(-Infinity);
    for (const mark of marks.filter((m) => m.at >= from && m.at <= to).sort((a, b) => a.at - b.at)) {
      const color = MARK_COLORS[mark.kind], at = x(mark.at), length = 6.2 * mark.label.length;
      const group = add(svg, "g", {class: `mark ${mark.kind}`, fill: color});
      add(group, "title", {}, mark.label);
      if (mark.until > mark.at) {
        add(group, "rect", {x: at, y: TOP, width: x(Math.min(mark.until, to)) - at,
                            height: HEIGHT - TOP - BOTTOM, opacity: 0.06});
      }
      const start = at + length + 4 > WIDTH ? at - length - 4 : at + 4;
      const row = rowEnds.findIndex((end) => end < start);
      add(group, "line", {x1: at, x2: at, y1: row < 0 ? TOP : 4 + 14 * row, y2: HEIGHT - BOTTOM,
                          stroke: color, "stroke-dasharray": mark.kind === "fault" ? "none" : "3 3"});
      if (row < 0) continue;
      add(group, "text", {x: start, y: 14 + 14 * row}, mark.label);
      rowEnds[row] = Math.max(at, start + length) + 4;
    }
  }

  function drawLine(svg, line, color, {x, y}) {
    const steps = line.points.map(([t, ms], n) => {
      if (ms === null) return "";
      const place = `${x(t).toFixed(1)} ${y(ms).toFixed(1)}`;
      return n > 0 && line.points[n - 1][1] !== null ? `L${place}` : `M${place}h0`;
    });
    const path = add(svg, "path", {d: steps.join(""), fill: "none", stroke: color, "stroke-width": 1.8,
                                   "stroke-linejoin": "round", "stroke-linecap": "round"});
    add(path, "title", {}, line.name);
  }

  function addKey(legend, name, color) {
    const key = legend.appendChild(document.createElement("span"));
    key.style.cssText = `border-left: 14px solid ${color}; padding-left: 6px`;
    key.textContent = name;
  }

  function draw(element, chart) {
    element.replaceChildren();
    const svg = add(element, "svg", {viewBox: `0 0 ${WIDTH} ${HEIGHT}`, width: "100%", role: "img",
                                     "aria-label": "Half-width per site over time",
                                     "font-size": 12, fill: "currentColor"});
    const legend = element.appendChild(document.createElement("div"));
    legend.style.cssText = "display: flex; flex-wrap: wrap; gap: 4px 20px; justify-content: center";
    const scale = scales(chart);
    drawAxes(svg, chart, scale);
    drawMarks(svg, chart.marks ?? [], scale);
    chart.series.forEach((line, n) => {
      drawLine(svg, line, COLORS[n % COLORS.length], scale);
      addKey(legend, line.name, COLORS[n % COLORS.length]);
    });
  }

  return Object.assign(draw, {widthText});
})();
