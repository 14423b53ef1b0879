// Which sites are there. The node asks all the others for this, so no other part of the page waits for it.

import { ask, ofModel, withQuery } from "./api.js";
import { $, clock, count, fill, named, span, table } from "./dom.js";

const REFRESH_MS = 10000;
const COLOURS = { blocked: "bad", silent: "bad", stopped: "missing", unseen: "missing" };

let shown = {}, isLoading = false;

const stateOf = (state, prefix = "") => span(COLOURS[state] ?? "", prefix + state.replace("_", " "));

function cells(site) {
  const error = site.last_error ? span("prose", span("quiet", `${clock(site.last_error_at)}: `), site.last_error) : "";
  const seen = site.last_seen === null ? "-" : clock(site.last_seen);
  return [named(site.name), stateOf(site.state), seen, `${site.counted} of ${site.recent_rounds}`, error];
}

function show({ states, found, sites }) {
  const counts = Object.entries(states).flatMap(([state, number]) => [", ", stateOf(state, `${count(number)} `)]);
  fill("fleet-count", ...counts.slice(1), found > sites.length ? `; the ${sites.length} that most need attention` : "");
  table("fleet", ["Site", "State", "Last seen", "Recent rounds", "Last error"], sites.map(cells));
}

export async function showFleet({ id, name }) {
  const search = $("fleet-search").value;
  if (shown.id !== id) {
    shown = { id, name };
    for (const part of ["fleet", "fleet-count"]) fill(part);
  }
  if (isLoading || (shown.search === search && performance.now() - shown.at < REFRESH_MS)) return;
  isLoading = true;
  const answer = await ask(withQuery(ofModel(name, "fleet"), { search })).catch((error) => error);
  isLoading = false;
  if (shown.id === id) {
    shown = { id, name, search, at: performance.now() };
    if (answer instanceof Error) fill("fleet-count", `No fresh figures: ${answer.message}`);
    else show(answer);
  }
  showFleet(shown); // The model or the search may have changed meanwhile.
}
