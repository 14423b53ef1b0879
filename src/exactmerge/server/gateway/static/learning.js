// The admin's view of the model: its metrics by round, and one round site by site.

import { $, badge, button, choices, count, counted, element, figure, fill, named, own, percent, sentence, short, span, table } from "./dom.js";
import { lines, scatter } from "./plot.js";

const MOST_ROWS = 200, MOST_FLAGGED = 50, MOST_SERIES = 4;
const STATES = ["flagged", "lost", "excluded", "missing", "uploaded", "revoked"];
const LOSSES = "all losses"; // No metric has a space in its name.

const byName = new Intl.Collator("en", { numeric: true }).compare;

let order = { column: "State", sign: 1 };

export function sortBy(column) {
  order = { column, sign: order.column === column ? -order.sign : ["Site", "State"].includes(column) ? 1 : -1 };
}

const isLoss = (name) => name.toLowerCase().includes("loss");
const precedence = (name) => (name === "loss" ? 0 : name === "eval_loss" ? 1 : isLoss(name) ? 2 : 3);
const inOrder = (names) => [...new Set(names)].sort((a, b) => precedence(a) - precedence(b) || a.localeCompare(b));

function trend({ label, points }, index) {
  const [last, before] = [points.at(-1), points.at(-2)];
  const legend = element("span", {}, span(`series-${index}`, "● "), `${label}, round ${last.round}${last.pending ? " so far" : ""}`);
  if (!before) return figure(legend, short(last.value, 4));
  const step = last.value - before.value, className = isLoss(label) && step ? (step > 0 ? "bad" : "good") : "quiet";
  return figure(legend, short(last.value, 4), element("small", { className }, `${step > 0 ? "+" : ""}${short(step, 2)}`));
}

export function showMeans({ model, current }) {
  const rounds = [...model.metrics, { round: current.round, means: current.means, pending: true }];
  const names = inOrder(rounds.flatMap(({ means }) => Object.keys(means))), losses = names.filter(isLoss);
  const options = [...(losses.length > 1 ? [LOSSES] : []), ...names];
  const chosen = options.includes($("metric").value) ? $("metric").value : options[0];
  choices("metric", options.map((name) => [name, name]), chosen);
  $("metric").hidden = options.length < 2;
  const series = (chosen === LOSSES ? losses.slice(0, MOST_SERIES) : names.filter((name) => name === chosen)).map((label) => ({
    label,
    points: rounds.map(({ round, means, pending }) => ({ round, pending, value: own(means, label) })).filter(({ value }) => value !== null),
  }));
  fill("means-title", `${chosen && !isLoss(chosen) ? chosen : "Loss"} by round `, span("quiet", "weighted mean over the sites"));
  fill("means", ...series.map(trend));
  const empty = "No site has sent a metric yet";
  lines("plot-loss", series, (value) => short(value, 4), { fromZero: false, empty });
}

export function excluding(label, sites, more = {}) {
  return button(label, { action: "exclude", sites: JSON.stringify(sites) }, more);
}

const excludingOne = (site) => excluding("Exclude", [site], { ariaLabel: `Exclude ${site}` });

export function showFlagged({ flagged: { round, report, note: lack } }) {
  if (!report) {
    fill("flagged-title", `Flagged sites in round ${round}`);
    fill("flagged-all");
    return fill("flagged", element("li", { className: "quiet" }, lack));
  }
  const flagged = report.sites.filter((row) => row.flagged).sort((a, b) => a.excluded - b.excluded);
  const open = report.state === "published" ? [] : flagged.filter((row) => !row.excluded).map(({ site }) => site);
  fill("flagged-title", span(open.length ? "bad" : "", flagged.length ? counted(flagged.length, "flagged site") : "No flagged site"), ` in round ${report.round}`);
  fill("flagged-all", open.length > 1 ? excluding(`Exclude all ${count(open.length)}`, open) : "");
  const items = flagged.slice(0, MOST_FLAGGED).map((row) => {
    const about = element("div", {}, named(row.site), ...row.flags.map((flag) => element("div", {}, sentence(flag))));
    return element("li", {}, about, open.includes(row.site) ? excludingOne(row.site) : span("quiet", row.excluded ? "excluded" : "counted"));
  });
  const note = (words) => items.push(element("li", { className: "quiet" }, words));
  if (!flagged.length) note("A site is flagged when its loss, or the size of its update, stands apart from the others'.");
  if (flagged.length > MOST_FLAGGED) note(`${count(flagged.length - MOST_FLAGGED)} more are in the table of sites.`);
  fill("flagged", ...items);
}

function siteRows({ model, overview }, report) {
  const uploads = new Map(report.sites.map((row) => [row.site, row]));
  const lost = new Set(report.round === model.round ? model.lost : []);
  return overview.sites.map(({ name, revoked }) => {
    const upload = uploads.get(name);
    if (!upload) return { site: name, state: revoked ? "revoked" : "missing" };
    return { ...upload, state: upload.excluded ? "excluded" : lost.has(name) ? "lost" : upload.flagged ? "flagged" : "uploaded" };
  });
}

function compare(a, b) {
  if (a === null || b === null) return (a === null) - (b === null);
  return order.sign * (typeof a === "string" ? byName(a, b) : a - b);
}

export function showSites(state) {
  const { model, tabled: { round, report, note } } = state;
  const rounds = [model.round, ...model.versions.map(({ version }) => version).filter(Boolean).reverse()];
  choices("report-round", rounds.map((number) => [number, `Round ${number}`]), round);
  if (!report) {
    for (const id of ["sites", "scatter-title", "plot-sites"]) fill(id);
    return fill("site-count", note);
  }

  const rows = siteRows(state, report), metrics = inOrder(Object.keys(report.means)).slice(0, 2);
  const stateOf = (row) => element("span", { title: row.flags?.join("; ") ?? "" }, badge(row.state), row.quantized ? span("quiet", ", quantized") : "");
  const columns = [
    ["Site", (row) => row.site, named],
    ["State", (row) => STATES.indexOf(row.state), (_, row) => stateOf(row)],
    ["Examples", (row) => row.examples ?? null, count],
    ["Share", (row) => row.share ?? null, percent],
    ["Rank", (row) => row.rank ?? null, String],
    ["Update norm", (row) => row.update_norm ?? null, (norm) => short(norm)],
    ...metrics.map((name) => [name, (row) => own(row.metrics ?? {}, name), (value) => short(value)]),
  ];
  const wantedState = $("site-state").value, wanted = $("site-search").value.normalize().toLowerCase();
  const hasState = (row) => row.state === wantedState || (wantedState === "uploaded" && row.upload) || (wantedState === "flagged" && row.flagged);
  const found = rows.filter((row) => (!wantedState || hasState(row)) && row.site.toLowerCase().includes(wanted));
  const [, key] = columns.find(([heading]) => heading === order.column) ?? columns[1];
  const shown = found.sort((a, b) => compare(key(a), key(b)) || byName(a.site, b.site)).slice(0, MOST_ROWS);
  fill("site-count", `${shown.length < found.length ? `first ${MOST_ROWS} of ` : ""}${counted(found.length, "site")}`);
  const arrow = (heading) => (heading === order.column ? (order.sign > 0 ? " ▴" : " ▾") : "");
  const headings = columns.map(([heading]) => button(heading + arrow(heading), { sort: heading }));
  const cells = (row) => [
    ...columns.map(([, value, format]) => (value(row) === null ? "" : format(value(row), row))),
    row.upload && !row.excluded && report.state !== "published" ? excludingOne(row.site) : "",
  ];
  table("sites", [...headings, ""], shown.map(cells), [2, 3, 4, 5, 6, 7, 8]);

  const loss = metrics.find(isLoss), labels = { x: "update norm", y: loss ?? "rank" };
  const uploads = rows.filter((row) => row.upload).sort((a, b) => STATES.indexOf(b.state) - STATES.indexOf(a.state));
  fill("scatter-title", `Each site's ${labels.y} in round ${report.round}`);
  scatter("plot-sites", uploads.map((row) => ({ site: row.site, state: row.state, x: row.update_norm, y: loss ? own(row.metrics, loss) : row.rank })), labels);
}
