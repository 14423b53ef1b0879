// Which round each card is about. Reports of earlier rounds come from the disks, so the page never waits for one.

import { ask, ofModel, withQuery } from "./api.js";
import { tableQuery } from "./sites.js";

const RETRY_MS = 5000;

const reports = new Map(); // by manifest
let picked = null;

export function pick({ model }, round) {
  picked = round === model.round ? null : { id: model.id, round, during: model.round };
}

// It has the round's number, and its sheet with the query that it answers, or else a note on why not.
// It is read again only for another query, or after a change to the sites, such as an erasure.
function earlier({ model, overview }, { version: round, manifest }, query, whenRead) {
  if (!reports.has(manifest)) reports.set(manifest, { round, note: `Reading round ${round}.` });
  const entry = reports.get(manifest), wanted = JSON.stringify([query, overview.roster]);
  if (entry.wanted !== wanted && !entry.isBeingRead) {
    Object.assign(entry, { wanted, isBeingRead: true });
    ask(withQuery(ofModel(model.name, `rounds/${round}/sheet`), query)).then((sheet) => ({ sheet, query }), (error) => {
      setTimeout(() => (entry.wanted = null), RETRY_MS);
      return { sheet: null, note: `Round ${round} cannot be read just now: ${error.message}.` };
    }).then((outcome) => {
      Object.assign(entry, outcome, { isBeingRead: false });
      whenRead();
    });
  }
  return entry;
}

// The flagged sites are those that the buttons would act on. Only before the first upload are they an earlier round's.
export function roundsShown(state, whenRead) {
  const { model, overview, query } = state, underWay = { round: model.round, ...(model.ended ? { note: "No round has run." } : { sheet: overview.current, query }) };
  const kept = (round) => model.versions.find(({ version }) => version === round && round > 0);
  const chosen = picked?.id === model.id && kept(picked.round);
  const inTable = chosen || (model.ended && kept(model.version)); // No round follows the last version.
  const inCard = !model.accepted && model.open && (chosen && picked.during === model.round ? chosen : kept(model.version));
  for (const manifest of reports.keys()) if (![inTable?.manifest, inCard?.manifest].includes(manifest)) reports.delete(manifest);
  const [tabled, flagged] = [inTable, inCard].map((version) => (version ? earlier(state, version, version === inTable ? tableQuery() : {}, whenRead) : underWay));
  return { tabled, flagged };
}
