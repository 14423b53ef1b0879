// The admin's changes. Each is confirmed first, and carries what its dialog showed, so that the cluster does that or nothing.

import { ask, ofModel } from "./api.js";
import { $, actions, count, counted, element, fill, named, sentence } from "./dom.js";

const DECIDERS = ["approver", "owner"];
const MOST_NAMED = 8;
const MANY_UPLOADS = 20; // In a rush, a change that names their number might never land.
const ARMING_MS = 700; // The second half of a double tap must not confirm what the first half asked.
// Refusals that speak only of the present. They cannot tell whether an earlier try took effect, or still will.
const INCONCLUSIVE = ["unauthorized", "forbidden", "not_found", "too_few_sites"];

function listed(sites, total = sites.length) {
  const names = sites.slice(0, MOST_NAMED).flatMap((site, index) => [index ? ", " : "", element("strong", {}, named(site))]);
  return [...names, total > MOST_NAMED ? ` and ${count(total - MOST_NAMED)} more` : ""];
}

function stillFlagged({ current: { flags } }) {
  const sites = flags.first.filter((row) => !row.excluded).map(({ site }) => site), absent = Object.keys(flags.absent);
  return [
    ...(sites.length ? [[`It includes ${counted(flags.counted, "flagged site")}: `, ...listed(sites, flags.counted), "."]] : []),
    ...(absent.length ? [["It gives away the earlier update of ", ...listed(absent), " to the other sites."]] : []),
  ];
}

function stillExposed({ model: { returned, round, missing, exposed } }) {
  const alone = exposed.length ? [["Other sites can work out much of the update of ", ...listed(exposed), "."]] : [];
  const lacks = missing.length ? ["It lacks ", ...listed(missing), "."] : ["It lacks no enrolled site."];
  const danger = `The round has come back. If sites already have a version ${round}, one with a site more or less gives that site's update away. `;
  return returned ? [[danger, ...lacks, " Sites that are erased, or were enrolled in the history that was given up, cannot be listed."], ...alone] : alone;
}

const isToHold = ({ policy, returned }) => policy.hold || returned;
const ending = (model) => (isToHold(model) ? "held for your approval" : "published to all sites");

function restoring(state, version) {
  const uploads = state.current.counted, moreMayCome = state.model.open && uploads >= MANY_UPLOADS;
  const text = [[`The weights of version ${version} are published as version ${state.model.round}.`]];
  if (uploads) text.push([`The round's ${counted(uploads, "upload")}${moreMayCome ? ", and all that still come," : ""} will be set aside for good, and the sites told.`]);
  const body = { version, discard_uploads: state.model.accepted > 0 };
  return { route: "rollback", body, shown: moreMayCome ? {} : { if_uploads: uploads }, text, grave: true };
}

// Each gives the question, the paragraphs under it, the word on the button, the request, and the conditions that were shown.
const PLANS = {
  close(state) {
    const { model } = state, uploads = counted(state.current.counted, "upload");
    const text = [[`It has ${uploads} so far. All that come before the close are merged and ${ending(model)}.`]];
    const shown = { if_hold: isToHold(model) };
    return { title: `Close round ${model.round} of ${model.name}?`, text, verb: "Close", route: "close", body: {}, shown, warnings: stillFlagged };
  },
  exclude(state, data) {
    const sites = JSON.parse(data.sites), { model } = state, left = state.current.counted - sites.length;
    const text = [["The round is merged without ", ...listed(sites), ". This cannot be undone, and each such site is told."]];
    const shown = { if_enough: left >= model.min_sites, if_hold: isToHold(model) };
    if (!shown.if_enough) text.push([`That leaves ${counted(left, "upload")}, and a version needs ${model.min_sites}.`]);
    text.push([`If what is left needs a decision, as when one site then has most of the weight, the round waits for you. Otherwise its version is ${ending(model)} once it is merged.`]);
    const title = `Exclude ${counted(sites.length, "site")} from round ${model.round} of ${model.name}?`;
    return { title, text, verb: "Exclude", route: "exclude", body: { sites }, shown, grave: true };
  },
  approve(state) {
    const { name, returned, exposed, held: { version, manifest, sites } } = state.model;
    const text = [[`All sites get this merge of ${counted(sites, "upload")}, with the manifest ${manifest.slice(0, 12)}.`], ...stillExposed(state), ...stillFlagged(state)];
    const plan = { title: `Publish version ${version} of ${name}?`, text, verb: "Approve", route: "approve", body: { manifest } };
    return returned || exposed.length ? { ...plan, verb: "Accept the exposure", body: { manifest, accept_exposure: true }, grave: true } : plan;
  },
  discard(state) {
    const { name, round, version } = state.model;
    return { title: `Discard round ${round} of ${name}?`, verb: "Discard", ...restoring(state, version) };
  },
  rollback(state, { version }) {
    const plan = restoring(state, Number(version));
    plan.text.push([`Sites keep what they have pulled. If the next round repeats round ${Number(version) + 1} with one site more or less, the two versions give away that site's update.`]);
    return { title: `Roll ${state.model.name} back to version ${version}?`, verb: "Roll back", ...plan };
  },
};

// The question on the screen. Its `phase` is "arming", "asking", "sending" or "refused".
let question = null, doubted = false;

const paragraphs = (text) => text.map((paragraph) => element("p", {}, ...paragraph));

function enter(phase, problem = "") {
  clearTimeout(question.arming);
  question.phase = phase;
  if (phase === "arming") question.arming = setTimeout(() => enter("asking", problem), ARMING_MS);
  fill("confirm-problem", problem);
  showButtons();
}

// A request that has left cannot be called back, so nothing may look as if it could.
function showButtons() {
  $("confirm-yes").disabled = doubted || question?.phase !== "asking";
  Object.assign($("confirm-no"), { disabled: question?.phase === "sending", textContent: question?.mayHaveLanded ? "Dismiss" : "Cancel" });
}

// Whether they have changed.
function showWarnings(state) {
  const before = $("confirm-warnings").textContent;
  fill("confirm-warnings", ...paragraphs(question.plan.warnings?.(state) ?? []));
  return $("confirm-warnings").textContent !== before;
}

// Before each drawing of the page.
export function allowActions(state, doubt) {
  doubted = Boolean(doubt);
  Object.assign(actions, { areShown: DECIDERS.includes(state.role), areOn: !doubted });
  fill("confirm-doubt", doubt ?? "");
  const isUndecided = ["arming", "asking"].includes(question?.phase) && !question.mayHaveLanded;
  if (isUndecided && state.model?.id === question.model.id && state.model.round === question.model.round && showWarnings(state)) enter("arming");
  showButtons();
}

async function send(path, key, afterwards) {
  const wasInDoubt = question.mayHaveLanded;
  question.mayHaveLanded = true;
  enter("sending", "The request has been sent, and can no longer be called back.");
  const error = await ask(path, { body: question.plan.body, key }).then(() => null, (failure) => failure);
  if (!error) {
    await afterwards();
    question = null;
    return $("confirm").close();
  }
  const isRefused = error.refused && !(wasInDoubt && INCONCLUSIVE.includes(error.code));
  question.mayHaveLanded = !isRefused;
  const outcome = isRefused ? "Nothing was changed." : "It may or may not take effect; trying again is safe.";
  const refreshed = afterwards();
  if (isRefused) await refreshed; // The ledger records a refusal, which makes any question from the old figures stale.
  enter(isRefused ? "refused" : "asking", `${sentence(error.message)} ${outcome}`);
}

export function confirm(state, data, afterwards) {
  const { model } = state, plan = PLANS[data.action](state, data);
  const conditions = new URLSearchParams({ revision: state.overview.revision, ...plan.shown });
  const path = ofModel(model.name, `rounds/${model.round}/${plan.route}?${conditions}`);
  const key = crypto.getRandomValues(new Uint32Array(4)).join("-");
  clearTimeout(question?.arming);
  question = { plan, model };
  fill("confirm-title", plan.title);
  fill("confirm-text", ...paragraphs(plan.text));
  showWarnings(state);
  Object.assign($("confirm-yes"), { textContent: plan.verb, className: plan.grave ? "danger" : "primary", onclick: () => send(path, key, afterwards) });
  enter("arming");
  $("confirm").showModal();
}

$("confirm").addEventListener("close", () => question?.phase === "sending" && $("confirm").showModal()); // as after Escape
