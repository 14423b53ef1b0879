// Signing in and out, keeping the page fresh, and passing clicks on.

import { allowActions, confirm } from "./actions.js";
import { SILENT, ask, ofModel, withQuery } from "./api.js";
import { $, choices, clock, fill } from "./dom.js";
import { showFleet, turnFleet } from "./fleet.js";
import { showMeans } from "./learning.js";
import { loadOwn, showOwn } from "./own.js";
import { keepHistory, loadPeople, showHistory, showPeople } from "./people.js";
import { pick, roundsShown } from "./rounds.js";
import { showNodes, showRound, showVersions } from "./running.js";
import { showScores } from "./scores.js";
import { find, forgetMetricOrder, isAsked, showFlagged, showSites, sortBy, tableQuery, turnTo } from "./sites.js";

const REFRESH_MS = 2000, LATE_MS = 5000, LONGEST_REST_MS = 8000;

// `doubt` says why the figures may be out of date. While there is one, nothing can be decided on them.
let state = null, doubt = null, failure = null, turn = 0, isRefreshing = false, lastTook = 0, timer;

async function loadAdmin(me) {
  const { cluster, models, admin, role } = await ask("nodes");
  if (models.length) sessionStorage.model ??= models[0]; // No other may take its place unasked.
  const name = sessionStorage.model, loaded = { me, cluster, models, admin, role, people: cluster.problem ? null : await loadPeople() };
  if (!models.includes(name)) return { ...loaded, isGone: name !== undefined && !cluster.problem };
  try {
    const query = tableQuery(), overview = await ask(withQuery(ofModel(name, "overview"), { ...query, stale: Boolean(cluster.problem) }));
    return { ...loaded, overview, query, model: overview.model, current: overview.current.summary };
  } catch (error) {
    if (state?.model) throw error; // Its last figures stay, and are marked as old.
    return { ...loaded, lack: error.message };
  }
}

// A part that cannot be drawn hides its cards, which are named by something in each. They may have another model's figures.
function draw(part, ...within) {
  try {
    part();
  } catch (error) {
    console.error(error);
    for (const id of within) $(id).closest(".card").hidden = true;
    failure = error;
  }
}

function showAdmin({ cluster, models, model, isGone, admin, role, people }) {
  allowActions(state, doubt);
  fill("who", `${admin} (${role})`);
  if (people) showPeople(people);
  choices("model", models.map((name) => [name, name]), sessionStorage.model);
  $("no-model").hidden = models.length > 0 || Boolean(cluster.problem); // A node that has just started knows of none.
  $("no-figures").hidden = Boolean(model) || sessionStorage.model === undefined;
  fill("no-figures", isGone ? `Model ${sessionStorage.model} has been deleted.` : `No figures of ${sessionStorage.model} have come yet.`);
  for (const part of document.querySelectorAll(".of-model")) part.hidden = !model;
  $("nodes").closest(".card").hidden = false;
  draw(() => showNodes(cluster), "nodes");
  keepHistory(state);
  if (!model) return;
  const all = { ...state, ...roundsShown(state, show) };
  draw(() => showMeans(all), "means");
  draw(() => showFlagged(all), "flagged");
  draw(() => showRound(all), "round", "refusals", "matrices");
  draw(() => showSites(all), "sites", "plot-sites");
  draw(() => showVersions(all), "versions", "plot-turnaround", "plot-download", "plot-rounding", "plot-error");
  draw(() => showScores(state, show), "plot-scores", "worse");
  showFleet(model);
}

function showRole() {
  const role = state?.me.role;
  $("sign-in").hidden = Boolean(role);
  $("controls").hidden = !role;
  $("admin").hidden = role !== "admin";
  $("site").hidden = role !== "site";
  $("model-choice").hidden = !state?.models?.length;
  if (role === "site") showOwn(state);
  if (role === "admin") showAdmin(state);
}

// It never throws, so that the refresh goes on, and the next figures get their chance.
function show() {
  failure = null;
  try {
    showRole();
  } catch (error) {
    console.error(error);
    $("admin").hidden = $("site").hidden = true;
    $("confirm").close();
    failure = error;
  }
  showProblem([doubt, failure && `Some figures are hidden, since the page could not draw them: ${failure.message}.`].filter(Boolean).join(" "));
}

function showProblem(text) {
  $("problem").hidden = !text;
  fill("problem", text ?? "");
}

function showWith(problem) {
  doubt = problem && `${problem}. Trying again${state?.model ? "; until then the buttons are off" : ""}.`;
  show();
}

const showLost = (cause) => showWith(`No fresh figures${state ? ` since ${clock(state.time)}` : ""}: ${cause}`);

// Only a site's token is looked up: that takes a quorum, and the admin needs the page most when there is none.
// It is looked up again after a failure, since another model may have taken the site over.
const identity = () => (sessionStorage.token.startsWith("ems.") ? ask("me") : { role: "admin" });

// Refreshes that keep taking long leave most of the time to the node's uploads, or to the link. Not while a question is open.
function restAfter(took) {
  const rest = Math.min(3 * took, 3 * lastTook, LONGEST_REST_MS);
  lastTook = took;
  return $("confirm").open ? REFRESH_MS : Math.max(REFRESH_MS, rest);
}

async function refresh() {
  clearTimeout(timer);
  const mine = ++turn; // An answer that comes after a later request began is dropped.
  const began = performance.now();
  let late;
  const awaitMore = () => {
    clearTimeout(late);
    late = setTimeout(() => mine === turn && showLost(SILENT), LATE_MS);
    if (mine === turn && performance.now() - began > LATE_MS) $("slow").hidden = false;
  };
  awaitMore();
  addEventListener("heard", awaitMore);
  isRefreshing = true;
  let pause = REFRESH_MS;
  try {
    const me = (!doubt && state?.me) || (await identity());
    const fresh = await (me.role === "admin" ? loadAdmin(me) : loadOwn(me));
    if (mine !== turn) return;
    state = { ...fresh, time: Date.now() / 1000 };
    fill("updated", `Updated at ${clock(state.time)}${state.cluster ? ` by ${state.cluster.answered_by}` : ""}`);
    showWith(state.lack ? `No fresh figures of ${sessionStorage.model}: ${state.lack}` : state.cluster?.problem && `This may be out of date: ${state.cluster.problem}`);
    pause = state.query && !isAsked(state.query) ? 0 : restAfter(performance.now() - began);
  } catch (error) {
    if (mine !== turn) return;
    if (error.code === "forbidden") return signOut("That token's role may not use the dashboard.");
    if (error.code === "unauthorized") return signOut("That token is wrong, or has been revoked.");
    showLost(error.message);
  } finally {
    clearTimeout(late);
    removeEventListener("heard", awaitMore);
    if (mine === turn) {
      isRefreshing = false;
      $("slow").hidden = true;
    }
  }
  refreshIn(pause);
}

function refreshIn(pause) {
  clearTimeout(timer);
  timer = setTimeout(refresh, pause);
}

// However fast one types, one request is under way. Its end brings the next.
function showPage(which = "first") {
  turnTo(which);
  $("sites").parentElement.scrollTop = 0;
  show();
  if (!isRefreshing) refresh();
}

// Reloading leaves nothing of the last view in the page.
function signOut(problem) {
  sessionStorage.clear();
  if (state) {
    sessionStorage.problem = problem ?? "";
    location.reload();
  }
  showProblem(problem);
  $("sign-in").hidden = false;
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
$("confirm-no").addEventListener("click", () => $("confirm").close());
$("model").addEventListener("change", () => {
  sessionStorage.model = $("model").value;
  $("metric").value = "";
  forgetMetricOrder();
  turnTo("first");
  state = { ...state, model: null, isGone: false }; // The last model's figures and buttons go at once, whether or not others come.
  show();
  refresh();
});
$("report-round").addEventListener("change", () => {
  pick(state, Number($("report-round").value));
  forgetMetricOrder();
  showPage();
});
for (const id of ["metric", "fleet-search"]) $(id).addEventListener("input", show);
for (const id of ["site-state", "site-search"]) $(id).addEventListener("input", () => showPage());
$("history-form").addEventListener("submit", (event) => {
  event.preventDefault();
  showHistory(state, $("history-site").value.trim());
});
$("people").addEventListener("toggle", () => isRefreshing || refresh());
addEventListener("resize", () => state && show());
$("admin").addEventListener("click", ({ target: { dataset } }) => {
  if (dataset.action) confirm(state, dataset, refresh);
  if (dataset.action && !isRefreshing) refreshIn(REFRESH_MS - (Date.now() - 1000 * state.time));
  if (dataset.skip) turnFleet(Number(dataset.skip));
  if (dataset.sort) sortBy(dataset.sort);
  if (dataset.find) find(dataset.find);
  if (dataset.sort || dataset.find || dataset.page) showPage(dataset.page);
});

if (sessionStorage.token) refresh();
else signOut(sessionStorage.problem);
