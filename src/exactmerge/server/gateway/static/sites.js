// The admin's view of one round, site by site.

import { $, action, badge, button, choices, count, counted, element, fill, named, own, percent, sentence, short, span, table } from "./dom.js";
import { titled } from "./learning.js";
import { scatter } from "./plot.js";

const FIRST_ORDER = { column: "state", descending: false };

// A page is named by the row that it follows, since rows come and go before it. `passed` has those rows, page by page.
let order = FIRST_ORDER, passed = [], pagedRound = null, shown = null;

export function sortBy(column) {
  order = { column, descending: order.column === column ? !order.descending : !["site", "state"].includes(column) };
}

// Another model or round may lack the metric.
export function forgetMetricOrder() {
  if (order.column.startsWith("metric.")) order = FIRST_ORDER;
}

export function turnTo(which) {
  if (which === "first") passed = [];
  if (which === "previous") passed.pop();
  if (which === "next" && isAsked(shown.query)) {
    passed.push(shown.last);
    pagedRound = shown.round;
  }
}

export function find(site) {
  $("site-search").value = site;
  $("site-state").value = "";
  order = FIRST_ORDER;
}

// The node searches, filters and sorts all the sites, and sends one page of them.
export function tableQuery() {
  const sort = order !== FIRST_ORDER && order.column;
  return { search: $("site-search").value, state: $("site-state").value, sort, descending: order.descending, after: passed.at(-1) };
}

export const isAsked = (query) => JSON.stringify(query) === JSON.stringify(tableQuery());

export function excluding(label, sites, more = {}) {
  return action(label, { action: "exclude", sites: JSON.stringify(sites) }, more);
}

const excludingOne = (site) => excluding("Exclude", [site], { ariaLabel: `Exclude ${site}` });

export function showFlagged({ flagged: { round, sheet, note: lack } }) {
  if (!sheet) {
    fill("flagged-title", `Flagged sites in round ${round}`);
    fill("flagged-all");
    return fill("flagged", element("li", { className: "quiet" }, lack));
  }
  const { flags, state } = sheet.summary, isOver = state === "published";
  const open = isOver ? 0 : flags.counted, all = flags.sites + flags.unlisted.length;
  fill("flagged-title", span(open || flags.unlisted.length ? "bad" : "", all ? counted(all, "flagged site") : "No flagged site"), ` in round ${round}`);
  // That a version gives an update away is no fault of the upload, and excluding it may expose the next.
  const suspects = isOver ? [] : flags.suspects;
  const label = suspects.length < open ? `Exclude the ${count(suspects.length)} that stand apart` : `Exclude all ${count(open)}`;
  fill("flagged-all", suspects.length > 1 ? excluding(label, suspects) : "");
  const items = flags.first.map((row) => {
    const about = element("div", {}, named(row.site), ...row.flags.map((flag) => element("div", {}, sentence(flag))));
    return element("li", {}, about, !isOver && !row.excluded ? excludingOne(row.site) : span("quiet", row.excluded ? "excluded" : "counted"));
  });
  for (const site of flags.unlisted) {
    items.push(element("li", {}, element("div", {}, named(site), element("div", {}, `It is not in this round, but the version gives its earlier update away, since ${flags.absent[site]}.`))));
  }
  const note = (words) => items.push(element("li", { className: "quiet" }, words));
  if (!all) note("A site is flagged when its loss or its update stands apart, its adapter is another's, or the version gives its update away.");
  if (flags.sites > flags.first.length) note(`${count(flags.sites - flags.first.length)} more are in the table of sites.`);
  fill("flagged", ...items);
}

function showPages({ found, skipped, rows }) {
  const end = skipped + rows.length, isPaged = rows.length < found;
  const part = skipped ? `${count(skipped + 1)} to ${count(end)} of ` : `first ${end} of `;
  fill("site-count", `${isPaged ? part : ""}${counted(found, "site")}`);
  const turns = [button("Previous", { page: "previous" }, { disabled: !skipped }), " ", button("Next", { page: "next" }, { disabled: end === found })];
  fill("site-more", ...(isPaged ? turns : []));
}

function stateOf({ state, upload, revoked, moved_to: heir }) {
  const notes = ["quantized", "unverified", "revoked"].filter((note) => upload && { ...upload, revoked }[note]).map((note) => span("quiet", `, ${note}`));
  if (heir) notes.push(span("quiet", `${upload ? ", moved" : ""} to ${heir}`));
  return element("span", { title: upload?.flags.join("; ") ?? "" }, badge(state), ...notes);
}

function showTable(summary, rows) {
  const ofUpload = (value, format) => ({ upload }) => (upload && value(upload) !== null ? format(value(upload)) : "");
  const field = (heading, name, format) => [heading, name, ofUpload((upload) => upload[name], format)];
  const columns = [
    ["Site", "site", (row) => named(row.site)],
    ["State", "state", stateOf],
    field("Examples", "examples", count),
    field("Share", "share", percent),
    field("Rank", "rank", String),
    field("Update norm", "update_norm", short),
    ...summary.columns.map((name) => [titled(name, summary.round), `metric.${name}`, ofUpload(({ metrics }) => own(metrics, name), short)]),
  ];
  const isByMatch = order === FIRST_ORDER && $("site-search").value;
  const arrow = (column) => (column === order.column && !isByMatch ? (order.descending ? " ▾" : " ▴") : "");
  const headings = columns.map(([heading, column]) => button(heading + arrow(column), { sort: column }));
  const cells = (row) => [
    ...columns.map(([, , cell]) => cell(row)),
    row.upload && !row.upload.excluded && summary.state !== "published" ? excludingOne(row.site) : "",
  ];
  table("sites", [...headings, ""], rows.map(cells), [2, 3, 4, 5, 6, 7, 8]);
}

function showScatter({ round, scatter: { loss, dots, covered, lacking } }) {
  const labels = { x: "update norm", y: titled(loss ?? "rank", round) };
  fill("scatter-title", `Each site's ${labels.y} in round ${round}`);
  scatter("plot-sites", dots, labels, lacking ? "Nothing to plot" : "No uploads yet");
  fill("unplotted", covered ? `Close neighbours share a dot: ${count(dots.length)} dots for ${count(dots.length + covered)} sites. ` : "",
    lacking ? `Not shown: ${counted(lacking, "site")} without this figure.` : "");
}

export function showSites({ model, tabled: { round, sheet, query, note } }) {
  const rounds = [...(model.ended ? [] : [model.round]), ...model.versions.map(({ version }) => version).filter(Boolean).reverse()];
  choices("report-round", rounds.map((number) => [number, `Round ${number}`]), round);
  // A row's state and figures give no place in another round. Only its name does.
  const hasLostPlace = pagedRound !== round && order.column !== "site";
  if (hasLostPlace) passed = [];
  if (!sheet || (hasLostPlace && query.after)) {
    for (const id of ["sites", "site-more", "scatter-title", "plot-sites", "unplotted"]) fill(id);
    return fill("site-count", sheet ? `Reading round ${round}.` : note);
  }
  shown = { round, query, last: sheet.table.last };
  $("sites").ariaBusy = !isAsked(query);
  showPages(sheet.table);
  showTable(sheet.summary, sheet.table.rows);
  showScatter(sheet.summary);
}
