// The admin's changes. Each is confirmed first, and carries what its dialog showed, so that the cluster does that or nothing.

import { ask, ofModel } from "./api.js";
import { $, count, counted, element, fill, named, sentence } from "./dom.js";
import { exposedByAbsence } from "./sites.js";

const MOST_NAMED = 8;

function listed(sites) {
  const names = sites.slice(0, MOST_NAMED).flatMap((site, index) => [index ? ", " : "", element("strong", {}, named(site))]);
  return [...names, sites.length > MOST_NAMED ? ` and ${count(sites.length - MOST_NAMED)} more` : ""];
}

const uploadsOf = ({ current }) => current.sites.filter((row) => !row.excluded);

function stillFlagged(state) {
  const sites = uploadsOf(state).filter((row) => row.flagged).map(({ site }) => site);
  const absent = exposedByAbsence(state.current).map(([site]) => site);
  return [
    ...(sites.length ? [[`It includes ${counted(sites.length, "flagged site")}: `, ...listed(sites), "."]] : []),
    ...(absent.length ? [["It gives away the earlier update of ", ...listed(absent), " to the other sites."]] : []),
  ];
}

const ending = ({ policy }) => (policy.hold ? "held for your approval" : "published to all sites");

function restoring(state, version) {
  const uploads = uploadsOf(state).length;
  const text = [[`The weights of version ${version} are published as version ${state.model.round}.`]];
  if (uploads) text.push([`The round's ${counted(uploads, "upload")} will be set aside for good, and the sites told.`]);
  return { route: "rollback", body: { version, discard_uploads: uploads > 0 }, shown: { if_uploads: uploads }, text, grave: true };
}

// Each gives the question, the paragraphs under it, the word on the button, the request, and the conditions that were shown.
const PLANS = {
  close(state) {
    const { model } = state, uploads = counted(uploadsOf(state).length, "upload");
    const text = [[`It has ${uploads} so far. All that come before the close are merged and ${ending(model)}.`], ...stillFlagged(state)];
    const shown = { if_hold: model.policy.hold };
    return { title: `Close round ${model.round} of ${model.name}?`, text, verb: "Close", route: "close", body: {}, shown };
  },
  exclude(state, data) {
    const sites = JSON.parse(data.sites), { model } = state, left = uploadsOf(state).length - sites.length;
    const text = [["The round is merged without ", ...listed(sites), ". This cannot be undone, and each such site is told."]];
    const shown = { if_enough: left >= model.min_sites, if_hold: model.policy.hold };
    if (!shown.if_enough) text.push([`That leaves ${counted(left, "upload")}, and a version needs ${model.min_sites}.`]);
    text.push([`Once the round is merged, its version is ${ending(model)}.`]);
    const title = `Exclude ${counted(sites.length, "site")} from round ${model.round} of ${model.name}?`;
    return { title, text, verb: "Exclude", route: "exclude", body: { sites }, shown, grave: true };
  },
  approve(state) {
    const { name, held: { version, manifest, sites } } = state.model;
    const text = [[`All sites get this merge of ${counted(sites, "upload")}, with the manifest ${manifest.slice(0, 12)}.`], ...stillFlagged(state)];
    return { title: `Publish version ${version} of ${name}?`, text, verb: "Approve", route: "approve", body: { manifest } };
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

let doubted = false, answered = false;

const showYes = () => ($("confirm-yes").disabled = doubted || answered);

// After each drawing of the page, which makes its buttons afresh.
export function allowActions(doubt) {
  doubted = Boolean(doubt);
  if (doubted) for (const action of document.querySelectorAll("[data-action]")) action.disabled = true;
  fill("confirm-doubt", doubt ?? "");
  showYes();
}

export function confirm(state, data, afterwards) {
  const plan = PLANS[data.action](state, data), yes = $("confirm-yes");
  const conditions = new URLSearchParams({ revision: state.overview.revision, ...plan.shown });
  const path = ofModel(state.model.name, `rounds/${state.model.round}/${plan.route}?${conditions}`);
  const key = crypto.getRandomValues(new Uint32Array(4)).join("-");
  fill("confirm-title", plan.title);
  fill("confirm-text", ...plan.text.map((paragraph) => element("p", {}, ...paragraph)));
  fill("confirm-problem");
  Object.assign(yes, { textContent: plan.verb, className: plan.grave ? "danger" : "primary" });
  answered = false;
  showYes();
  yes.onclick = async () => {
    const shown = yes.onclick;
    answered = true;
    showYes();
    const error = await ask(path, { body: plan.body, key }).then(() => null, (failure) => failure);
    await afterwards();
    if (yes.onclick !== shown) return; // The admin has gone on to another question.
    if (!error) return $("confirm").close();
    const outcome = error.refused ? "Nothing was changed." : "It may or may not have taken effect; trying again is safe.";
    fill("confirm-problem", `${sentence(error.message)} ${outcome}`);
    answered = Boolean(error.refused);
    showYes();
  };
  $("confirm").showModal();
}
