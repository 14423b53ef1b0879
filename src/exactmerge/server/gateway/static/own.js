// What a site is shown of itself.

import { ask, ofModel } from "./api.js";
import { clock, counted, fill, named, sentence, span, table } from "./dom.js";

export async function loadOwn(me) {
  const [latest, refusals] = await Promise.all(["latest", "refusals"].map((rest) => ask(ofModel(me.model, rest))));
  return { me, latest, refusals };
}

function upload({ receipt, set_aside, resend, version }) {
  if (!receipt) return "You have not uploaded yet.";
  const yours = `Your ${receipt.unverified ? "unverified " : ""}upload for round ${receipt.round}, of ${counted(receipt.examples, "example")},`;
  if (set_aside) return span("bad", `${yours} was set aside by the admin, and does not count.`);
  if (resend) return span("bad", `${yours} was lost by the cluster. Your next wait or pull sends it again.`);
  return span("good", `${yours} ${receipt.round > version ? "is accepted" : `counted in version ${receipt.round}`}.`);
}

export function showOwn({ me, latest, refusals }) {
  fill("own-title", named(me.site), span("quiet", ` in ${me.model}`));
  fill("own-round", `The newest version is ${latest.version}. Round ${latest.version + 1} is ${latest.open ? "open" : "closed"}, and waits for `,
    span(latest.stalled ? "bad" : "", latest.waiting_for), ".");
  fill("own-upload", upload(latest), latest.exposed ? span("bad", ` ${sentence(latest.exposed)}`) : "");
  table("own-refusals", ["Time", "Round", "Cause"], refusals.map((item) => [clock(item.time), item.round ?? "-", span("prose", item.message)]));
  table("own-settings", ["Name", "Value"], Object.entries(latest.settings).map((pair) => pair.map((text) => span("prose", String(text)))));
}
