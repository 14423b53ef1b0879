// Signing in and out, keeping the page fresh, and passing clicks on.

import { confirm } from "./actions.js";
import { ask, ofModel } from "./api.js";
import { $, choices, clock, fill } from "./dom.js";
import { showFlagged, showMeans, showSites, sortBy } from "./learning.js";
import { loadOwn, showOwn } from "./own.js";
import { showNodes, showRound, showVersions } from "./running.js";

const REFRESH_MS = 2000;

let state = null, chosenRound = null, turn = 0, timer;

async function loadModel(name) {
  const overview = await ask(ofModel(name, "overview")), { model, current, revision } = overview;
  const kept = (round) => model.versions.find(({ version }) => version === round && round > 0);
  if (chosenRound !== model.round && !kept(chosenRound)) chosenRound = null;
  const version = kept(chosenRound ?? (current.sites.length ? model.round : model.version));
  const known = state?.report?.state === "published" && state.report.manifest === version?.manifest;
  if (!version || known) return { model, overview, current, revision, report: version ? state.report : current };
  // An earlier round is read from the disks, which may be out of reach.
  return { model, overview, current, revision, report: await ask(ofModel(model.name, `rounds/${version.version}/report`)).catch(() => current) };
}

async function loadAdmin(me) {
  const cluster = await ask("status"), models = cluster.models.filter((model) => model.version !== null);
  const model = models.find(({ name }) => name === sessionStorage.model) ?? models[0];
  return { me, cluster, models, ...(model && (await loadModel(model.name))) };
}

function show() {
  const role = state?.me.role;
  $("sign-in").hidden = Boolean(role);
  $("controls").hidden = !role;
  $("admin").hidden = role !== "admin";
  $("site").hidden = role !== "site";
  $("model-choice").hidden = !state?.model;
  if (role === "site") showOwn(state);
  if (role !== "admin") return;
  const { cluster, models, model } = state;
  choices("model", models.map(({ name }) => [name, name]), model?.name);
  $("no-model").hidden = Boolean(model);
  for (const part of document.querySelectorAll(".of-model")) part.hidden = !model;
  showNodes(cluster);
  if (model) for (const part of [showMeans, showFlagged, showRound, showSites, showVersions]) part(state);
}

function showProblem(text) {
  $("problem").hidden = !text;
  fill("problem", text ?? "");
}

// Only a site's token is looked up: that takes a quorum, and the admin needs the page most when there is none.
const identity = () => (sessionStorage.token.startsWith("ems.") ? ask("me") : { role: "admin" });

async function refresh() {
  clearTimeout(timer);
  const mine = ++turn; // An answer that comes after a later request began is dropped.
  try {
    const me = state?.me ?? (await identity());
    const fresh = await (me.role === "admin" ? loadAdmin(me) : loadOwn(me));
    if (mine !== turn) return;
    state = fresh;
    show();
    fill("updated", `Updated at ${clock(Date.now() / 1000)}${state.cluster ? ` by ${state.cluster.answered_by}` : ""}`);
    showProblem(state.cluster?.problem && `This may be out of date: ${state.cluster.problem}.`);
  } catch (error) {
    if (mine !== turn) return;
    if (["unauthorized", "forbidden"].includes(error.code)) return signOut("That token is wrong, or has been revoked.");
    showProblem(`No fresh figures: ${error.message}. Trying again.`);
  }
  timer = setTimeout(refresh, REFRESH_MS);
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
  [sessionStorage.model, chosenRound] = [$("model").value, null];
  refresh();
});
$("report-round").addEventListener("change", () => {
  chosenRound = Number($("report-round").value);
  refresh();
});
for (const id of ["metric", "site-state", "site-search"]) $(id).addEventListener("input", show);
addEventListener("resize", show);
$("admin").addEventListener("click", ({ target: { dataset } }) => {
  if (dataset.action) return confirm(state, dataset, refresh);
  if (dataset.sort) sortBy(dataset.sort);
  if (dataset.find) $("site-search").value = dataset.find;
  if (dataset.sort || dataset.find) show();
});

if (sessionStorage.token) refresh();
else signOut(sessionStorage.problem);
