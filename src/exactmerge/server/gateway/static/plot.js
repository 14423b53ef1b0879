// Charts as SVG, drawn at the size of their place on the page.

import { $, fill, short } from "./dom.js";

const LEFT = 56, RIGHT = 14, TOP = 10, BOTTOM = 22, MOST_DOTS = 80;

function shape(tag, attributes, ...children) {
  const node = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children);
  return node;
}

const text = (x, y, anchor, words) => shape("text", { x, y, "text-anchor": anchor }, words);
const extent = (values) => values.reduce(([low, high], value) => [Math.min(low, value), Math.max(high, value)], [Infinity, -Infinity]);

function roundStep(rough) {
  const power = 10 ** Math.floor(Math.log10(rough));
  return power * [1, 2, 5, 10].find((step) => step * power >= rough * (1 - 1e-9));
}

// An axis has ticks, and places a value between 0 and 1.
function linear(values, most) {
  let [low, high] = extent(values);
  if (high - low <= 1e-6 * Math.abs(high)) [low, high] = [low - Math.abs(low) / 10, high + (Math.abs(high) / 10 || 1)];
  const step = roundStep((high - low) / most), first = Math.floor(low / step), last = Math.ceil(high / step);
  const ticks = Array.from({ length: last - first + 1 }, (_, index) => (first + index) * step);
  return { ticks, place: (value) => (value / step - first) / (last - first) };
}

function logarithmic(values, most) {
  const [low, high] = extent(values.map(Math.log10)).map((end, side) => end + (side ? 0.15 : -0.15));
  const ticks = [], steps = high - low > 2 ? [1] : high - low > 0.7 ? [1, 2, 5] : [1, 1.5, 2, 3, 4, 5, 7];
  for (let power = Math.floor(low); power <= high; power += Math.ceil((high - low) / most)) {
    ticks.push(...steps.map((step) => step * 10 ** power));
  }
  const place = (value) => (Math.log10(value) - low) / (high - low);
  return { ticks: ticks.filter((tick) => place(tick) >= 0 && place(tick) <= 1), place };
}

function byRound(rounds, most) {
  const [first, last] = extent(rounds), step = Math.max(1, roundStep((last - first || 1) / most)), ticks = [];
  for (let round = Math.ceil(first / step) * step; round <= last; round += step) ticks.push(round);
  return { ticks, place: (round) => (last > first ? 0.02 + (0.96 * (round - first)) / (last - first) : 0.5) };
}

function canvas(id, label) {
  const { clientWidth: width, clientHeight: height } = $(id);
  return { width, height, svg: shape("svg", { width, height, role: "img", "aria-label": label }) };
}

function blank(id, words) {
  const { width, height, svg } = canvas(id, words);
  svg.append(text(width / 2, height / 2, "middle", words));
  svg.classList.add("blank");
  fill(id, svg);
}

function grid({ width, height, svg }, across, up, formats, bottom = BOTTOM) {
  const x = (value) => (LEFT + (width - LEFT - RIGHT) * across.place(value)).toFixed(1);
  const y = (value) => (height - bottom - (height - TOP - bottom) * up.place(value)).toFixed(1);
  for (const value of up.ticks) {
    svg.append(shape("line", { x1: LEFT, x2: width - RIGHT, y1: y(value), y2: y(value) }));
    svg.append(text(LEFT - 8, Number(y(value)) + 4, "end", value ? formats.y(value) : "0"));
  }
  svg.append(...across.ticks.map((value) => text(x(value), height - bottom + 16, "middle", formats.x(value))));
  return { x, y };
}

// A line across a mark, or across a round that has no point, would show what nobody measured.
function unbroken(points, marks) {
  const runs = [];
  for (const point of points) {
    const goesOn = runs.at(-1)?.at(-1).round === point.round - 1 && !marks.some(({ round }) => round === point.round);
    if (goesOn) runs.at(-1).push(point);
    else runs.push([point]);
  }
  return runs;
}

// Each series has a label and points. A point has a round and a value, and may have a title. It is `pending` until its
// round is published, and `few` if not all sites sent it. Each of the `marks` has a round and a label, and breaks the lines.
export function lines(id, series, format, { fromZero = true, empty = "Nothing measured yet", marks = [], axis = "round" } = {}) {
  const all = series.flatMap(({ points }) => points);
  if (!all.length) return blank(id, empty);
  const frame = canvas(id, `${series.map(({ label }) => label).join(" and ")} by ${axis}`);
  const across = byRound([...all, ...marks].map(({ round }) => round), frame.width / 60);
  const values = [...all.map(({ value }) => value), ...(fromZero ? [0] : [])], [low, high] = extent(values);
  const up = (low > 0 && high > 30 * low ? logarithmic : linear)(values, frame.height / 50); // One spike must not flatten the rest.
  const { x, y } = grid(frame, across, up, { x: String, y: format });
  frame.svg.append(text(LEFT - 14, frame.height - BOTTOM + 16, "end", axis));
  const path = (points) => points.map(({ round, value }) => `${x(round)},${y(value)}`).join(" ");
  for (const { round, label } of marks) {
    const upright = shape("line", { x1: x(round), x2: x(round), y1: TOP, y2: frame.height - BOTTOM });
    const words = shape("text", { transform: `translate(${x(round) - 4} ${TOP + 2}) rotate(-90)`, "text-anchor": "end" }, label);
    frame.svg.append(shape("g", { class: "mark" }, upright, words));
  }
  for (const [index, { label, points }] of [...series.entries()].reverse()) {
    const group = shape("g", { class: `series-${index}` });
    const runs = unbroken(points, marks);
    for (const run of runs) {
      group.append(shape("polyline", { points: path(run.filter(({ pending }) => !pending)) }));
      if (run.at(-1).pending) group.append(shape("polyline", { class: "pending", points: path(run.slice(-2)) }));
    }
    for (const { round, value, pending, few, title } of new Set([...runs.filter((run) => run.length === 1).flat(), ...points.slice(points.length > MOST_DOTS ? -2 : 0)])) {
      const words = shape("title", {}, `${title ?? `${label}, round ${round}`}: ${format(value)}`);
      group.append(shape("circle", { cx: x(round), cy: y(value), r: pending ? 4 : 2.5, class: pending ? "pending" : few ? "few" : "" }, words));
    }
    frame.svg.append(group);
  }
  fill(id, frame.svg);
}

// One dot for each site, on logarithmic axes where the values allow. Later dots lie on top.
export function scatter(id, shown, labels, empty) {
  if (!shown.length) return blank(id, empty);
  const frame = canvas(id, `${labels.y} against ${labels.x} for each site`);
  const [across, up] = [shown.map(({ x }) => x), shown.map(({ y }) => y)].map((values) => (extent(values)[0] > 0 ? logarithmic : linear)(values, 6));
  const { x, y } = grid(frame, across, up, { x: short, y: short }, BOTTOM + 16);
  frame.svg.append(text((LEFT + frame.width - RIGHT) / 2, frame.height - 4, "middle", labels.x));
  for (const dot of shown) {
    const title = shape("title", {}, `${dot.site}: ${labels.x} ${short(dot.x)}, ${labels.y} ${short(dot.y)}`);
    const r = dot.state === "uploaded" && shown.length > MOST_DOTS ? 2 : 4.5;
    frame.svg.append(shape("circle", { cx: x(dot.x), cy: y(dot.y), r, class: dot.state, "data-find": dot.site }, title));
  }
  fill(id, frame.svg);
}
