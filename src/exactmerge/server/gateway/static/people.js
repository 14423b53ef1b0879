// The named admins, the end of the log, and a site's history. They are fetched only when asked for.

import { ask, ofModel } from "./api.js";
import { $, badge, clock, fill, named, sentence, table } from "./dom.js";

const LINES = 50;

let asked = null; // whose history is on the screen

export async function loadPeople() {
  if (!$("people").open) return null;
  const [admins, log] = await Promise.all([ask("admins"), ask(`log?last=${LINES}`)]);
  return { admins, log };
}

export function showPeople({ admins, log }) {
  const token = (admin) => (admin.revoked ? badge("revoked") : `from ${admin.issued_by}, ${clock(admin.issued_at)}`);
  table("admins", ["Admin", "Role", "Token"], admins.map((admin) => [admin.name, admin.role, token(admin)]));
  const from = (line) => (line.forwarded_for ? `${line.address} for ${line.forwarded_for}` : line.address);
  const rows = log.map((line) => [clock(line.time), line.actor, from(line), line.action, named(line.detail)]);
  table("log", ["When", "Who", "From", "Action", "Detail"], rows.reverse());
}

export async function showHistory({ model: { id, name: model }, overview: { roster } }, site, isRepeat = false) {
  if (["", ".", ".."].includes(site)) { // No site has such a name, and a URL could not carry it.
    asked = { id, roster };
    return fill("history", "Give a site's whole name.");
  }
  const mine = (asked = { id, roster, site });
  try {
    const { versions, set_aside: setAside, incomplete_until: unknown } = await ask(ofModel(model, `sites/${encodeURIComponent(site)}/history`));
    if (mine !== asked) return;
    const numbers = versions.map(({ version, undone }) => (undone ? `${version} (undone)` : version));
    fill("history", named(site), ` counted in ${numbers.length ? `version ${numbers.join(", ")}` : "no version"} of ${model}.`,
      setAside.length ? ` Its upload was set aside in round ${setAside.join(", ")}.` : "",
      unknown ? ` Up to version ${unknown}, only kept versions are on record.` : "");
  } catch (error) {
    if (mine === asked) fill("history", isRepeat ? "" : sentence(error.message));
  }
}

// It goes with its model, and with its site if that is erased.
export function keepHistory(state) {
  if (asked?.id !== state.model?.id) {
    asked = null;
    fill("history");
  }
  if (asked?.site && asked.roster !== state.overview.roster) showHistory(state, asked.site, true);
}
