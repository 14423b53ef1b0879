// The admin's changes. Each is confirmed first, and is tied to the state that the page showed when it was chosen.

import { ask, ofModel } from "./api.js";
import { $, count, counted, element, fill, named, sentence } from "./dom.js";

const MOST_NAMED = 8;

function listed(sites) {
  const names = sites.slice(0, MOST_NAMED).flatMap((site, index) => [index ? ", " : "", element("strong", {}, named(site))]);
  return [...names, sites.length > MOST_NAMED ? ` and ${count(sites.length - MOST_NAMED)} more` : ""];
}

const uploadsOf = ({ current }) => current.sites.filter((row) => !row.excluded);

function stillFlagged(state) {
  const sites = uploadsOf(state).filter((row) => row.flagged).map(({ site }) => site);
  return sites.length ? [[`It includes ${counted(sites.length, "flagged site")}: `, ...listed(sites), "."]] : [];
}

function restoring(state, version) {
  const uploads = uploadsOf(state).length;
  const text = [[`The weights of version ${version} are published as version ${state.model.round}.`]];
  if (uploads) text.push([`The round's ${counted(uploads, "upload")} will be set aside for good, and the sites told.`]);
  return { route: "rollback", body: { version, discard_uploads: uploads > 0 }, text, grave: true };
}

// Each gives the question, the paragraphs under it, the word on the button, and the request.
const PLANS = {
  close(state) {
    const { model } = state, end = model.policy.hold ? "held for your approval" : "published to all sites";
    const text = [[`It takes no more uploads. The ${count(uploadsOf(state).length)} so far are merged and ${end}.`], ...stillFlagged(state)];
    return { title: `Close round ${model.round}?`, text, verb: "Close", route: "close", body: {} };
  },
  exclude(state, data) {
    const sites = JSON.parse(data.sites), { model } = state, left = uploadsOf(state).length - sites.length;
    const text = [["The round is merged without ", ...listed(sites), ". This cannot be undone, and each such site is told."]];
    if (left < model.min_sites) text.push([`That leaves ${counted(left, "upload")}, and a version needs ${model.min_sites}.`]);
    return { title: `Exclude ${counted(sites.length, "site")} from round ${model.round}?`, text, verb: "Exclude", route: "exclude", body: { sites }, grave: true };
  },
  approve(state) {
    const { version, manifest, sites } = state.model.held;
    const text = [[`All sites get this merge of ${counted(sites, "upload")}, with the manifest ${manifest.slice(0, 12)}.`], ...stillFlagged(state)];
    return { title: `Publish version ${version}?`, text, verb: "Approve", route: "approve", body: { manifest } };
  },
  discard: (state) => ({ title: `Discard round ${state.model.round}?`, verb: "Discard", ...restoring(state, state.model.version) }),
  rollback: (state, data) => ({ title: `Roll back to version ${data.version}?`, verb: "Roll back", ...restoring(state, Number(data.version)) }),
};

export function confirm(state, data, afterwards) {
  const plan = PLANS[data.action](state, data), yes = $("confirm-yes");
  const path = ofModel(state.model.name, `rounds/${state.model.round}/${plan.route}?revision=${state.revision}`);
  const key = crypto.getRandomValues(new Uint32Array(4)).join("-");
  fill("confirm-title", plan.title);
  fill("confirm-text", ...plan.text.map((paragraph) => element("p", {}, ...paragraph)));
  fill("confirm-problem");
  Object.assign(yes, { textContent: plan.verb, className: plan.grave ? "danger" : "primary", disabled: false });
  yes.onclick = async () => {
    const shown = yes.onclick;
    yes.disabled = true;
    const error = await ask(path, { body: plan.body, key }).then(() => null, (failure) => failure);
    await afterwards();
    if (yes.onclick !== shown) return; // The admin has gone on to another question.
    if (!error) return $("confirm").close();
    const outcome = error.refused ? "Nothing was changed." : "It may or may not have taken effect; trying again is safe.";
    fill("confirm-problem", `${sentence(error.message)} ${outcome}`);
    yes.disabled = Boolean(error.refused);
  };
  $("confirm").showModal();
}
