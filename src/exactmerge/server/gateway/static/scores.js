// The sites' scores by version, and who got worse. They are fetched apart from the other figures, and less often.

import { ask, ofModel, withQuery } from "./api.js";
import { $, choices, count, fill, named, own, short, span, table } from "./dom.js";
import { lines } from "./plot.js";

const VERSIONS = 100, SITES = 25, MOST_DRAWN = 3, REST_MS = 1500, REST_MS_A_SITE = 10, REST_MS_A_VERSION = 200;

let held = { key: null };

function refresh(model, redraw) {
  if (held.id !== model.id) delete $("score-metric").dataset.chosen;
  const metric = $("score-metric").dataset.chosen === model.id ? $("score-metric").value : "", key = `${model.id} ${metric}`;
  if (held.key !== key) held = { key, id: model.id, report: held.id === model.id ? held.report : null, dueAt: 0 };
  if (Date.now() < held.dueAt) return;
  const mine = Object.assign(held, { dueAt: Infinity });
  ask(withQuery(ofModel(model.name, "scores/report"), { metric, recent: VERSIONS, sites: SITES }))
    .then((report) => ({ report, problem: null }), (error) => ({ problem: error.message, code: error.code }))
    .then((outcome) => {
      Object.assign(mine, outcome, { dueAt: Date.now() + REST_MS + REST_MS_A_SITE * model.sites + REST_MS_A_VERSION * Math.min(VERSIONS, model.version) });
      if (mine !== held) return;
      if (outcome.code === "not_found") delete $("score-metric").dataset.chosen; // An erasure may have taken that metric's last score.
      redraw();
    });
}

function seriesOf({ metric, versions, sites }) {
  const points = (label, values) => versions
    .map(({ version, state }, index) => ({ round: version, value: values[index], pending: state === "held", title: `${label}, ${state} version ${version}` }))
    .filter(({ value }) => value !== null);
  const mean = { label: "mean", points: points("Mean", versions.map(({ means }) => own(means, metric))) };
  return [mean, ...sites.filter(({ worse }) => worse).slice(0, MOST_DRAWN).map(({ site, values }) => ({ label: site, points: points(site, values) }))];
}

function siteRow({ site, values, baseline, change, worse }, index) {
  const dot = worse && index < MOST_DRAWN ? span(`series-${index + 1}`, "● ") : "";
  const step = change === null ? "-" : span(worse ? "bad" : change ? "good" : "quiet", `${change > 0 ? "+" : ""}${short(change, 2)} since v${baseline}`);
  return [span("", dot, named(site)), short(values.findLast((value) => value !== null), 4), step];
}

export function showScores({ model }, redraw) {
  refresh(model, redraw);
  const { report, problem } = held;
  for (const part of document.querySelectorAll(".of-scores")) part.hidden = !report?.metric;
  $("no-scores").hidden = !problem || Boolean(report?.metric);
  fill("no-scores", problem ? `The scores cannot be read: ${problem}` : "");
  if (!report?.metric) return;
  choices("score-metric", report.metrics.map((name) => [name, name]), $("score-metric").dataset.chosen === model.id ? $("score-metric").value : report.metric);
  $("score-metric").hidden = report.metrics.length < 2;
  $("score-metric").oninput = () => {
    $("score-metric").dataset.chosen = model.id;
    redraw();
  };
  const notes = [`${report.lower_is_better ? "lower" : "higher"} is better`, ...(model.best === null ? [] : [`version ${model.best} is the best by ${model.policy.best}`])];
  fill("scores-title", `${report.metric} at the sites, by version `, span("quiet", span("series-0", "● "), `weighted mean; ${notes.join("; ")}`), problem ? span("bad", ` Not fresh: ${problem}`) : "");
  lines("plot-scores", seriesOf(report), (value) => short(value, 4), { fromZero: false, axis: "version" });
  fill("worse-title", `${count(report.worse)} of ${count(report.site_count)} sites got worse`);
  table("worse", ["Site", "Last score", "Change"], report.sites.map(siteRow), [1, 2]);
}
