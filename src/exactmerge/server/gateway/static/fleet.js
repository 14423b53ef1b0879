// Which sites are there. The node asks all the others for this, so no other part of the page waits for it.

import { ask, ofModel, withQuery } from "./api.js";
import { $, button, clock, count, fill, named, span, table } from "./dom.js";

const REFRESH_MS = 10000, PAGE_SITES = 50;
const COLOURS = { blocked: "bad", silent: "bad", stopped: "missing", unseen: "missing" };

let shown = {}, isLoading = false, wanted = { search: "", skip: 0 };

const stateOf = (state, prefix = "") => span(COLOURS[state] ?? "", prefix + state.replace("_", " "));

function cells(site) {
  const error = site.last_error ? span("prose", span("quiet", `${clock(site.last_error_at)}: `), site.last_error) : "";
  const seen = site.last_seen === null ? "-" : clock(site.last_seen);
  return [named(site.name), stateOf(site.state), seen, `${site.counted} of ${site.recent_rounds}`, error];
}

function show({ states, found, skipped, sites }) {
  const counts = Object.entries(states).flatMap(([state, number]) => [", ", stateOf(state, `${count(number)} `)]);
  const end = skipped + sites.length, isPaged = found > sites.length, first = wanted.search ? "match best" : "most need attention";
  fill("fleet-count", ...counts.slice(1), !isPaged ? "" : skipped ? `; ${count(skipped + 1)} to ${count(end)} of ${count(found)}` : `; the ${end} that ${first}`);
  const turns = [button("Earlier", { skip: Math.max(0, skipped - PAGE_SITES) }, { disabled: !skipped }), " ", button("Further", { skip: end }, { disabled: end === found })];
  fill("fleet-more", ...(isPaged ? turns : []));
  table("fleet", ["Site", "State", "Last seen", "Recent rounds", "Last error"], sites.map(cells));
}

export function turnFleet(skip) {
  wanted = { ...wanted, skip };
  $("fleet").parentElement.scrollTop = 0;
  showFleet(shown);
}

export async function showFleet({ id, name }) {
  const search = $("fleet-search").value;
  if (shown.id !== id || wanted.search !== search) wanted = { search, skip: 0 };
  if (shown.id !== id) {
    shown = { id, name };
    for (const part of ["fleet", "fleet-count", "fleet-more"]) fill(part);
  }
  const query = wanted;
  if (isLoading || (shown.query === query && performance.now() - shown.at < REFRESH_MS)) return;
  isLoading = true;
  const answer = await ask(withQuery(ofModel(name, "fleet"), query)).catch((error) => error);
  isLoading = false;
  if (shown.id === id) {
    shown = { id, name, query, at: performance.now() };
    if (answer instanceof Error) fill("fleet-count", `No fresh figures: ${answer.message}`);
    else show(answer);
  }
  showFleet(shown); // The model, the search or the page may have changed meanwhile.
}
