// The admin's view of the model: its metrics by round.

import { $, choices, count, element, figure, fill, own, short, span } from "./dom.js";
import { lines } from "./plot.js";

const MOST_SERIES = 4;
const LOSSES = "all losses"; // No metric has a space in its name.
const isOfStart = (name) => name.startsWith("eval_"); // A site measures it on the version that it pulled, so it tells nothing of the round's own.

export const titled = (name, round) => (isOfStart(name) ? `${name} of version ${round - 1}` : name);

function point(name, { round, sites, means, senders, pending }) {
  const few = own(senders, name), about = isOfStart(name) ? titled(name, round) : `${name}, round ${round}`;
  const title = `${about}${pending ? " so far" : ""}${few ? `, from ${count(few)} of ${count(sites)} sites` : ""}`;
  return { round: isOfStart(name) ? round - 1 : round, value: own(means, name), pending, few, title };
}

// A step across a rollback would pass for progress.
function trend({ isLoss, points }, index, marks) {
  const [last, before] = [points.at(-1), points.at(-2)];
  const legend = element("span", {}, span(`series-${index}`, "● "), last.title), value = short(last.value, 4);
  const mark = marks.findLast(({ round }) => round > (before ?? last).round);
  if (mark) return figure(legend, value, element("small", { className: "quiet" }, `${mark.round > last.round ? "before" : "after"} the rollback`));
  if (!before) return figure(legend, value);
  const step = last.value - before.value, className = isLoss && step ? (step > 0 ? "bad" : "good") : "quiet";
  return figure(legend, value, element("small", { className }, `${step > 0 ? "+" : ""}${short(step, 2)}`));
}

export function showMeans({ model, current, overview: { metrics: names, losses } }) {
  const rounds = [...model.metrics, { ...current, sites: current.counted, pending: true }];
  const options = [...(losses.length > 1 ? [LOSSES] : []), ...names];
  const chosen = options.includes($("metric").value) ? $("metric").value : options[0];
  choices("metric", options.map((name) => [name, name]), chosen);
  $("metric").hidden = options.length < 2;
  const series = (chosen === LOSSES ? losses.slice(0, MOST_SERIES) : names.filter((name) => name === chosen)).map((label) => ({
    label,
    isLoss: losses.includes(label),
    points: rounds.map((round) => point(label, round)).filter(({ value }) => value !== null),
  }));
  const marks = Object.entries(model.rollbacks).map(([round, version]) => ({ round: Number(round), label: `back to ${version}` }));
  fill("means-title", `${chosen && ![LOSSES, ...losses].includes(chosen) ? chosen : "Loss"} by round `, span("quiet", "weighted mean over the sites that sent it"));
  fill("means", ...series.map((each, index) => trend(each, index, marks)));
  const empty = "No site has sent a metric yet";
  lines("plot-loss", series, (value) => short(value, 4), { fromZero: false, empty, marks });
}
