// The admin's view of one round, site by site.

import { $, badge, button, choices, count, counted, element, fill, named, own, percent, sentence, short, span, table } from "./dom.js";
import { inOrder, isLoss, titled } from "./learning.js";
import { scatter } from "./plot.js";

const FIRST_ROWS = 200, MOST_FLAGGED = 50;
const STATES = ["flagged", "lost", "excluded", "missing", "uploaded", "resting", "revoked"];
const STROKED = { Ø: "O", Ł: "L", Đ: "D", Ð: "D", Þ: "TH", Ħ: "H", Ŧ: "T", Æ: "AE", Œ: "OE", ẞ: "SS" }; // Unicode does not take these apart.

const byName = new Intl.Collator("en", { numeric: true }).compare;

let order = { column: "State", sign: 1 }, mostRows = FIRST_ROWS;

export function sortBy(column) {
  order = { column, sign: order.column === column ? -order.sign : ["Site", "State"].includes(column) ? 1 : -1 };
}

export function toggleAllRows() {
  mostRows = mostRows === FIRST_ROWS ? Infinity : FIRST_ROWS;
}

// Without case, accents, spaces, punctuation, letters that look like an apostrophe, or the invisible marks that come along with a pasted name
const plain = (text) => text.normalize("NFKD").toUpperCase().replace(/[\p{Mn}\p{Cf}\p{P}\s\u02b9-\u02bf]/gu, "").replace(/./gu, (letter) => STROKED[letter] ?? letter);

// How well a name matches, best first, or -1.
function matching(typed) {
  const exact = typed.trim().normalize(), wanted = plain(typed);
  return (site) => {
    if (!wanted) return [site === exact, site.includes(exact)].indexOf(true);
    const name = plain(site);
    return [site === exact, site.toUpperCase() === exact.toUpperCase(), name === wanted, name.startsWith(wanted), name.includes(wanted)].indexOf(true);
  };
}

export function excluding(label, sites, more = {}) {
  return button(label, { action: "exclude", sites: JSON.stringify(sites) }, more);
}

const excludingOne = (site) => excluding("Exclude", [site], { ariaLabel: `Exclude ${site}` });

// Pairs of a site that has no upload which counts, and why the version gives its earlier update away all the same.
export function exposedByAbsence({ exposed, sites }) {
  return Object.entries(exposed).filter(([name]) => !sites.some((row) => row.site === name && !row.excluded));
}

export function showFlagged({ flagged: { round, report, note: lack } }) {
  if (!report) {
    fill("flagged-title", `Flagged sites in round ${round}`);
    fill("flagged-all");
    return fill("flagged", element("li", { className: "quiet" }, lack));
  }
  const flagged = report.sites.filter((row) => row.flagged).sort((a, b) => a.excluded - b.excluded);
  const open = report.state === "published" ? [] : flagged.filter((row) => !row.excluded).map(({ site }) => site);
  const absent = exposedByAbsence(report).filter(([name]) => !flagged.some((row) => row.site === name)), all = flagged.length + absent.length;
  fill("flagged-title", span(open.length || absent.length ? "bad" : "", all ? counted(all, "flagged site") : "No flagged site"), ` in round ${report.round}`);
  // That a version gives an update away is no fault of the upload, and excluding it may expose the next.
  const suspects = flagged.filter((row) => row.suspect && open.includes(row.site)).map(({ site }) => site);
  const label = suspects.length < open.length ? `Exclude the ${count(suspects.length)} that stand apart` : `Exclude all ${count(open.length)}`;
  fill("flagged-all", suspects.length > 1 ? excluding(label, suspects) : "");
  const items = flagged.slice(0, MOST_FLAGGED).map((row) => {
    const about = element("div", {}, named(row.site), ...row.flags.map((flag) => element("div", {}, sentence(flag))));
    return element("li", {}, about, open.includes(row.site) ? excludingOne(row.site) : span("quiet", row.excluded ? "excluded" : "counted"));
  });
  for (const [site, cause] of absent) {
    items.push(element("li", {}, element("div", {}, named(site), element("div", {}, `It is not in this round, but the version gives its earlier update away, since ${cause}.`))));
  }
  const note = (words) => items.push(element("li", { className: "quiet" }, words));
  if (!all) note("A site is flagged when its loss or its update stands apart, its adapter is another's, or the version gives its update away.");
  if (flagged.length > MOST_FLAGGED) note(`${count(flagged.length - MOST_FLAGGED)} more are in the table of sites.`);
  fill("flagged", ...items);
}

function siteRows({ model, overview }, report) {
  const uploads = new Map(report.sites.map((row) => [row.site, row]));
  const lost = new Set(report.round === model.round ? model.lost : []);
  const enrolled = overview.sites.filter(({ name, first_round }) => first_round <= report.round || uploads.has(name));
  return enrolled.map(({ name, revoked, drawn }) => {
    const upload = uploads.get(name);
    if (!upload) return { site: name, state: revoked ? "revoked" : drawn || report.round !== model.round ? "missing" : "resting" };
    return { ...upload, revoked, state: upload.excluded ? "excluded" : lost.has(name) ? "lost" : upload.flagged ? "flagged" : "uploaded" };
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
    for (const id of ["sites", "site-more", "scatter-title", "plot-sites", "unplotted"]) fill(id);
    return fill("site-count", note);
  }

  const rows = siteRows(state, report), metrics = inOrder(Object.keys(report.means)).slice(0, 2);
  const stateOf = (row) => element("span", { title: row.flags?.join("; ") ?? "" }, badge(row.state), ...["quantized", "unverified"].map((note) => (row[note] ? span("quiet", `, ${note}`) : "")));
  const columns = [
    ["Site", (row) => row.site, named],
    ["State", (row) => STATES.indexOf(row.state), (_, row) => stateOf(row)],
    ["Examples", (row) => row.examples ?? null, count],
    ["Share", (row) => row.share ?? null, percent],
    ["Rank", (row) => row.rank ?? null, String],
    ["Update norm", (row) => row.update_norm ?? null, (norm) => short(norm)],
    ...metrics.map((name) => [name, (row) => own(row.metrics ?? {}, name), (value) => short(value)]),
  ];
  const wantedState = $("site-state").value, match = matching($("site-search").value);
  const hasState = (row) => row.state === wantedState || (wantedState === "uploaded" && row.upload) || (["flagged", "revoked"].includes(wantedState) && row[wantedState]);
  const found = rows.filter((row) => !wantedState || hasState(row)).map((row) => ({ ...row, match: match(row.site) })).filter((row) => row.match >= 0);
  const [, key] = columns.find(([heading]) => heading === order.column) ?? columns[1];
  const shown = found.sort((a, b) => a.match - b.match || compare(key(a), key(b)) || byName(a.site, b.site)).slice(0, mostRows);
  fill("site-count", `${shown.length < found.length ? `first ${shown.length} of ` : ""}${counted(found.length, "site")}`);
  fill("site-more", found.length > FIRST_ROWS ? button(shown.length < found.length ? "Show all" : "Show fewer", { rows: "toggle" }) : "");
  const arrow = (heading) => (heading === order.column ? (order.sign > 0 ? " ▴" : " ▾") : "");
  const headings = columns.map(([heading]) => button(titled(heading, round) + arrow(heading), { sort: heading }));
  const cells = (row) => [
    ...columns.map(([, value, format]) => (value(row) === null ? "" : format(value(row), row))),
    row.upload && !row.excluded && report.state !== "published" ? excludingOne(row.site) : "",
  ];
  table("sites", [...headings, ""], shown.map(cells), [2, 3, 4, 5, 6, 7, 8]);

  const loss = metrics.find(isLoss), labels = { x: "update norm", y: titled(loss ?? "rank", round) };
  const uploads = rows.filter((row) => row.upload).sort((a, b) => STATES.indexOf(b.state) - STATES.indexOf(a.state));
  fill("scatter-title", `Each site's ${labels.y} in round ${report.round}`);
  const dots = uploads.map((row) => ({ site: row.site, state: row.state, x: row.update_norm, y: loss ? own(row.metrics, loss) : row.rank }));
  const placed = dots.filter(({ x, y }) => x !== null && y !== null), left = dots.length - placed.length;
  scatter("plot-sites", placed, labels, dots.length ? "Nothing to plot" : "No uploads yet");
  fill("unplotted", left ? `Not shown: ${counted(left, "site")} without this figure.` : "");
}
