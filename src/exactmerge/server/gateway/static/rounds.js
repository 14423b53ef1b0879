// Which round each card is about. Reports of earlier rounds come from the disks, so the page never waits for one.

import { ask, ofModel } from "./api.js";

const RETRY_MS = 5000;

const reports = new Map(); // by manifest
let picked = null;

export function pick({ model }, round) {
  picked = round === model.round ? null : { id: model.id, round, during: model.round };
}

// It has the round's number, and its report or else a note on why not.
function earlier({ model }, { version: round, manifest }, whenRead) {
  if (!reports.has(manifest)) {
    const entry = { round, note: `Reading round ${round}.` };
    reports.set(manifest, entry);
    ask(ofModel(model.name, `rounds/${round}/report`)).then((report) => (entry.report = report), (error) => {
      entry.note = `Round ${round} cannot be read just now: ${error.message}.`;
      setTimeout(() => reports.get(manifest) === entry && reports.delete(manifest), RETRY_MS);
    }).then(whenRead);
  }
  return reports.get(manifest);
}

// The flagged sites are those that the buttons would act on. Only before the first upload are they an earlier round's.
export function roundsShown(state, whenRead) {
  const { model, current } = state, underWay = { round: model.round, report: current };
  const kept = (round) => model.versions.find(({ version }) => version === round && round > 0);
  const inTable = picked?.id === model.id && kept(picked.round);
  const inCard = !current.sites.length && model.open && (inTable && picked.during === model.round ? inTable : kept(model.version));
  for (const manifest of reports.keys()) if (![inTable?.manifest, inCard?.manifest].includes(manifest)) reports.delete(manifest);
  const [tabled, flagged] = [inTable, inCard].map((version) => (version ? earlier(state, version, whenRead) : underWay));
  return { tabled, flagged };
}
