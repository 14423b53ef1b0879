// The named admins, and the end of the log. They are fetched only while their card is open.

import { ask } from "./api.js";
import { $, badge, clock, named, table } from "./dom.js";

const LINES = 50;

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
