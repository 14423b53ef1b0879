// Everything reaches the page as text nodes. The page's policy makes the browser refuse any string as markup.

import { plot } from "./plot.js";

const REFRESH_MS = 2000, TIMEOUT_MS = 15000, MOST_ROWS = 200;
const SITE_STATES = ["lost", "missing", "uploaded", "revoked"];

const $ = (id) => document.getElementById(id);
const count = (number) => number.toLocaleString("en");
const clock = (seconds) => new Date(seconds * 1000).toLocaleTimeString();
const short = (number) => Number(number.toPrecision(3));

let sites = [], turn = 0, timer;

function size(bytes) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(1, bytes)) / 3));
  return `${short(bytes / 1000 ** power)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

function duration(seconds) {
  if (seconds < 120) return `${short(seconds)} s`;
  return seconds < 7200 ? `${short(seconds / 60)} min` : `${short(seconds / 3600)} h`;
}

function element(tag, properties, ...children) {
  const node = Object.assign(document.createElement(tag), properties);
  node.append(...children);
  return node;
}

const badge = (state) => element("span", { className: state }, state);

// Leaves a part alone if it has not changed, so that a selection or a tooltip in it survives the refresh.
function fill(id, ...children) {
  const fresh = $(id).cloneNode();
  fresh.append(...children);
  if (!fresh.isEqualNode($(id))) $(id).replaceChildren(...fresh.childNodes);
}

function table(id, headings, rows) {
  const row = (tag, cells) => element("tr", {}, ...cells.map((cell) => element(tag, {}, cell)));
  const body = rows.length ? rows.map((cells) => row("td", cells)) : [row("td", ["None"])];
  fill(id, element("thead", {}, row("th", headings)), element("tbody", {}, ...body));
}

function showProblem(text) {
  $("problem").hidden = !text;
  fill("problem", text ?? "");
}

function showNodes(cluster) {
  const shortOf = `${count(cluster.blobs_short_of_copies)} short of ${cluster.copies} copies`;
  fill("copies", `${count(cluster.blobs)} blobs, ${shortOf}, ${count(cluster.blobs_unreachable)} unreachable.`);
  table("nodes", ["Node", "Zone", "State", "Copies", "Stored", "Free", "Memory"], cluster.nodes.map((node) => {
    const { usage } = node;
    const sizes = usage ? [usage.disk_bytes, usage.disk_free_bytes, usage.memory_bytes].map(size) : ["-", "-", "-"];
    return [node.name, node.zone, badge(node.state), count(node.blobs), ...sizes];
  }));
}

function showSites() {
  const state = $("site-state").value, wanted = $("site-search").value.normalize().toLowerCase();
  const found = sites.filter((site) => (!state || site.state === state) && site.name.toLowerCase().includes(wanted));
  const shown = found.slice(0, MOST_ROWS);
  fill("site-count", `${shown.length < found.length ? `first ${MOST_ROWS} of ` : ""}${count(found.length)}`);
  table("sites", ["Site", "This round", "Last round", "Examples", "Accepted"], shown.map((site) => {
    const last = site.receipt ? [site.receipt.round, count(site.receipt.examples), clock(site.accepted_at)] : ["-", "-", "-"];
    return [site.name, badge(site.state), ...last];
  }));
}

function showModel(model, overview) {
  const lost = new Set(model.lost);
  const stateOf = (site) => {
    if (lost.has(site.name)) return "lost";
    if (site.receipt?.round === model.round) return "uploaded";
    return site.revoked ? "revoked" : "missing";
  };
  sites = overview.sites.map((site) => ({ ...site, state: stateOf(site) }));
  sites.sort((a, b) => SITE_STATES.indexOf(a.state) - SITE_STATES.indexOf(b.state));
  showSites();

  const missing = sites.filter((site) => site.state === "missing").length;
  const left = Math.round(model.deadline - overview.time);
  const deadline = model.deadline === null ? "none" : `${clock(model.deadline)}, ${left > 0 ? `in ${duration(left)}` : "passed"}`;
  const figures = { Uploaded: count(model.accepted), Missing: count(missing), Deadline: deadline, "Newest version": model.version };
  fill("round", `Round ${model.round} is ${model.open ? "open" : "closed"}`);
  fill("waiting", `It waits for ${model.waiting_for}.`);
  fill("figures", ...Object.entries(figures).map(([name, value]) => element("div", {}, element("dt", {}, name), element("dd", {}, value))));
  Object.assign($("uploaded"), { max: model.accepted + missing || 1, value: model.accepted });

  table("refusals", ["Time", "Site", "Cause"], overview.refusals.map((item) => [clock(item.time), item.site, item.message]));
  const merged = overview.matrices.filter((matrix) => matrix.state === "merged").length;
  fill("merge-count", `${merged} of ${overview.matrices.length} merged.${model.open ? " Results come once the round closes." : ""}`);
  fill("matrices", ...overview.matrices.map(({ module, state, by }) =>
    element("span", { className: state, title: `${module}: ${state}${by ? ` by ${by}` : ""}` })));
  fill("plot-turnaround", plot(overview.history, { p99: "turnaround_p99_s", p50: "turnaround_p50_s" }, duration));
  fill("plot-error", plot(overview.history, { error: "error" }, (error) => error.toExponential(1)));
  fill("plot-rounding", plot(overview.history, { rounding: "rounding_error" }, (error) => `${+(100 * error).toPrecision(2)}%`));
  fill("plot-download", plot(overview.history, { "head and patch": "download_bytes" }, size));
}

async function ask(path) {
  const headers = { Authorization: `Bearer ${sessionStorage.token}` };
  const response = await fetch(`v1/${path}`, { headers, signal: AbortSignal.timeout(TIMEOUT_MS) });
  if (response.ok) return response.json();
  const problem = await response.json().catch(() => ({ message: `HTTP ${response.status}` }));
  throw Object.assign(new Error(problem.message), { denied: [401, 403].includes(response.status) });
}

function show(signedIn) {
  $("sign-in").hidden = signedIn;
  $("controls").hidden = document.querySelector("main").hidden = !signedIn;
}

async function refresh() {
  clearTimeout(timer);
  const mine = ++turn; // An answer that comes after a sign-out or a change of model is dropped.
  try {
    const cluster = await ask("status");
    const models = cluster.models.filter((model) => model.version !== null);
    const model = models.find(({ name }) => name === sessionStorage.model) ?? models[0];
    if (mine !== turn) return;
    fill("model", ...models.map(({ name }) => element("option", {}, name)));
    $("model").value = model?.name;
    $("no-model").hidden = Boolean(model);
    for (const part of document.querySelectorAll(".of-model")) part.hidden = !model;
    showNodes(cluster);
    show(true);
    const overview = model && (await ask(`models/${encodeURIComponent(model.name)}/overview`));
    if (mine !== turn) return;
    if (model) showModel(model, overview);
    fill("updated", `From ${cluster.answered_by} at ${clock(Date.now() / 1000)}`);
    showProblem(cluster.problem && `This may be out of date: ${cluster.problem}.`);
  } catch (error) {
    if (mine !== turn) return;
    if (error.denied) return signOut("That is not the admin's token.");
    showProblem(`No fresh figures: ${error.message}. Trying again.`);
  }
  timer = setTimeout(refresh, REFRESH_MS);
}

function signOut(problem) {
  sessionStorage.clear();
  clearTimeout(timer);
  turn += 1;
  sites = [];
  for (const part of document.querySelectorAll("table, #model, #figures, #matrices, #round, #waiting, #copies, [id^=plot]")) {
    part.replaceChildren();
  }
  showProblem(problem);
  show(false);
}

$("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  const token = $("token").value.trim();
  $("token").value = "";
  if (!/^[!-~]+$/.test(token)) return signOut("That is not a token: a token is one word of ASCII.");
  sessionStorage.token = token;
  refresh();
});
$("sign-out").addEventListener("click", () => signOut());
$("model").addEventListener("change", () => {
  sessionStorage.model = $("model").value;
  refresh();
});
$("site-state").addEventListener("change", showSites);
$("site-search").addEventListener("input", showSites);

if (sessionStorage.token) refresh();
else show(false);
