// A small line chart by round, from zero, as SVG.

const WIDTH = 400, HEIGHT = 170, LEFT = 62, RIGHT = 14, TOP = 10, BOTTOM = 24;

function shape(tag, attributes, ...children) {
  const node = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children);
  return node;
}

function roundedUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 2, 4, 6, 8, 10].find((step) => step * power >= value * (1 - 1e-9));
}

// `series` maps a label to the field of each round that it shows. A field may be null.
export function plot(rounds, series, format) {
  const fields = Object.values(series);
  const values = rounds.flatMap((round) => fields.map((field) => round[field])).filter((value) => value !== null);
  const svg = shape("svg", { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img" });
  if (!values.length) {
    svg.append(shape("text", { x: WIDTH / 2, y: HEIGHT / 2, "text-anchor": "middle" }, "Nothing measured yet"));
    return svg;
  }
  const first = rounds[0].version, last = rounds.at(-1).version, top = roundedUp(Math.max(...values) || 1);
  const x = (version) => LEFT + (WIDTH - LEFT - RIGHT) * (last > first ? (version - first) / (last - first) : 0.5);
  const y = (value) => HEIGHT - BOTTOM - ((HEIGHT - TOP - BOTTOM) * value) / top;
  for (const value of [0, top / 2, top]) {
    svg.append(shape("line", { x1: LEFT, x2: WIDTH - RIGHT, y1: y(value), y2: y(value) }));
    svg.append(shape("text", { x: LEFT - 8, y: y(value) + 4, "text-anchor": "end" }, value ? format(value) : "0"));
  }
  for (let version = first; version <= last; version += Math.ceil((last - first + 1) / 8)) {
    svg.append(shape("text", { x: x(version), y: HEIGHT - 6, "text-anchor": "middle" }, version));
  }
  svg.append(shape("text", { x: LEFT - 16, y: HEIGHT - 6, "text-anchor": "end" }, "round"));
  for (const [index, [label, field]] of [...Object.entries(series).entries()].reverse()) {
    const known = rounds.filter((round) => round[field] !== null);
    const line = shape("polyline", { points: known.map((round) => `${x(round.version)},${y(round[field])}`).join(" ") });
    const dots = known.map((round) => {
      const title = shape("title", {}, `Round ${round.version}: ${label} ${format(round[field])}`);
      return shape("circle", { cx: x(round.version), cy: y(round[field]), r: known.length > 60 ? 1.5 : 3 }, title);
    });
    svg.append(shape("g", { class: `series-${index}` }, line, ...dots));
  }
  return svg;
}
