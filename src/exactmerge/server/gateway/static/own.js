// What a site is shown of itself.

import { ask, ofModel } from "./api.js";
import { clock, counted, fill, named, sentence, span, table } from "./dom.js";

export async function loadOwn(me) {
  const [latest, refusals, undone] = await Promise.all(["latest", "refusals", "undone"].map((rest) => ask(ofModel(me.model, rest))));
  return { me, latest, refusals, undone };
}

function upload({ receipt, set_aside, resend, version }, undone) {
  if (!receipt) return "You have not uploaded yet.";
  const yours = `Your ${receipt.unverified ? "unverified " : ""}upload for round ${receipt.round}, of ${counted(receipt.examples, "example")},`;
  if (set_aside) return span("bad", `${yours} was set aside by the admin, and does not count.`);
  if (resend) return span("bad", `${yours} was lost by the cluster. Your next wait or pull sends it again.`);
  if (undone.includes(receipt.round)) return span("bad", `${yours} was undone by a rollback.`);
  return span("good", `${yours} ${receipt.round > version ? "is accepted" : `counted in version ${receipt.round}`}.`);
}

function round({ version, ended, open, stalled, waiting_for: awaited, drawn }) {
  if (ended) return [`The programme has ended at version ${version}.`];
  const state = `The newest version is ${version}. Round ${version + 1} is ${open ? "open" : "closed"}, and waits for `;
  return [state, span(stalled ? "bad" : "", awaited), drawn ? "." : ". It drew other sites, so you need not train."];
}

export function showOwn({ me, latest, refusals, undone }) {
  fill("own-title", named(me.site), span("quiet", ` in ${me.model}`));
  fill("own-round", ...round(latest), ...latest.asked.map(({ version }) => ` The admin asks for a score of version ${version}.`));
  fill("own-upload", upload(latest, undone), latest.exposed ? span("bad", ` ${sentence(latest.exposed)}`) : "");
  table("own-refusals", ["Time", "Round", "Cause"], refusals.map((item) => [clock(item.time), item.round ?? "-", span("prose", item.message)]));
  table("own-settings", ["Name", "Value"], Object.entries(latest.settings).map((pair) => pair.map((text) => span("prose", String(text)))));
}
