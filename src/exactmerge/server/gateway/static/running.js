// The admin's view of the round under way, the versions and the machines.

import { $, action, actions, badge, clock, count, duration, element, figure, fill, named, percent, sentence, short, size, span, table } from "./dom.js";
import { lines } from "./plot.js";
import { excluding } from "./sites.js";

const STATES = { open: "is open", merging: "is being merged", blocked: "cannot be published as it stands", held: "is merged, and held for your approval" };

function roundNotes({ policy, ended, late }, lateCount) {
  const names = late.flatMap((site, index) => [index ? ", " : "", named(site)]);
  const notes = [
    policy.paused && ["The model is paused."],
    policy.ended && ["The programme ends with this round."],
    lateCount && [`Sites that keep missing the close (${count(lateCount)}): `, ...names, lateCount > late.length ? ", ..." : "."],
  ];
  return ended ? [] : notes.filter(Boolean).map((note) => element("p", {}, ...note));
}

function bestNotes({ best, policy, unimproved, uncompared, unranked, best_doubts: doubts }) {
  if (unranked) return ["The best version is not known just now, since the scores could not be read in time."];
  if (best === null) return policy.best ? [`No version is the best yet, since no site has scored a kept one by ${policy.best}.`] : [];
  const plateau = policy.plateau && !policy.ended ? ` Versions since then that are no better: ${unimproved} of ${policy.plateau}.` : "";
  const newer = `${uncompared.length > 1 ? `${uncompared.length} versions up to ` : ""}version ${uncompared.at(-1)}`;
  const doubt = `The newer ${newer} may be better than version ${best}, but too few sites have scored both; ask with \`scores request\`.`;
  return [`Version ${best} is the best by ${policy.best}.${plateau}`, ...(uncompared.length ? [doubt] : []), ...doubts];
}

export function showRound({ model, overview, current }) {
  fill("round", model.ended ? `The programme has ended at version ${model.version}` : `Round ${model.round} ${STATES[current.state] ?? "is published"}`);
  // An open round that is merely short of uploads needs no decision.
  const obstacles = model.obstacles.filter(({ code }) => !(model.open && code === "too_few_sites"));
  const [step] = model.waiting_for.split(overview.hindrances.length ? `. ${overview.hindrances[0]}` : undefined);
  $("waiting").hidden = !model.returned && /^(a decision|an admin's approval)/.test(step); // The obstacles or the heading say that.
  const closer = actions.areShown ? "you" : "an approver or an owner";
  fill("waiting", `It waits for ${step.startsWith("an admin to run") ? `${closer} to close it` : step}.`);
  fill("round-notes", ...roundNotes(model, overview.late), ...bestNotes(model).map((note) => element("p", {}, note)));
  fill("obstacles", ...[...obstacles, ...overview.hindrances.map((message) => ({ message, sites: [] }))].map(({ message, sites }) =>
    element("li", {}, sentence(message), sites.length ? excluding(sites.length > 1 ? "Exclude them" : "Exclude it", sites) : "")));

  const stuck = model.obstacles.length > 0;
  const main = (label, name) => action(label, { action: name }, { className: "primary", disabled: stuck });
  fill("round-actions", model.accepted || !model.open ? action("Discard the round", { action: "discard" }) : "",
    model.open && !model.ended ? main("Close the round", "close") : model.held ? main(`Approve version ${model.round}`, "approve") : "");

  const { missing } = current;
  const left = Math.round(model.deadline - overview.time);
  const figures = { Uploaded: count(model.accepted), Missing: count(missing), Excluded: count(model.accepted - current.counted), "Newest version": model.version };
  if (model.drawn) figures.Drawn = `${count(model.drawn)} of ${count(model.sites)}`;
  if (model.deadline !== null) figures.Deadline = `${clock(model.deadline)}, ${left > 0 ? `in ${duration(left)}` : "passed"}`;
  if (model.held) figures["Held manifest"] = model.held.manifest.slice(0, 12);
  fill("figures", ...Object.entries(model.ended ? {} : figures).map(([label, value]) => figure(label, value)));
  Object.assign($("uploaded"), { max: model.accepted + missing || 1, value: model.accepted, hidden: model.ended });

  const each = overview.matrices[0].matrices;
  fill("merge-count", `${count(model.merged)} of ${count(model.matrices)} merged.`, each > 1 ? ` A box stands for ${each} matrices.` : "", model.open ? " Results come once the round closes." : "");
  fill("matrices", ...overview.matrices.map(({ module, matrices, merged, by }) => {
    const state = merged === matrices ? "merged" : model.open ? "collecting" : "merging";
    const title = matrices > 1 ? `${module} and the next ${matrices - 1}: ${merged} merged` : `${module}: ${state}${by ? ` by ${by}` : ""}`;
    return element("span", { className: state, title });
  }));
  const some = overview.refusals.length;
  fill("refusal-count", some < overview.refusals_kept ? `the newest ${count(some)} of ${count(overview.refusals_kept)}` : "");
  table("refusals", ["Time", "Site", "Cause"], overview.refusals.map((item) => [clock(item.time), named(item.site), span("prose", item.message)]));
}

export function showVersions({ model, overview }) {
  const row = (item) => {
    const { version } = item, held = item === model.held;
    const notes = [item.pinned && "pinned", item.restores !== null && `restores ${item.restores}`].filter(Boolean);
    const back = action("Roll back to it", { action: "rollback", version }, { ariaLabel: `Roll back to version ${version}` });
    return [
      element("span", {}, version, span("quiet", notes.map((note) => `, ${note}`).join(""))),
      held ? span("merging", "held") : clock(item.published_at),
      count(item.sites),
      item.rounding_error ? percent(item.rounding_error) : "exact",
      size(item.download_bytes),
      size(item.site_bytes),
      size(item.cross_zone_bytes),
      version < model.version ? back : "",
    ];
  };
  const versions = [...model.versions, ...(model.held ? [model.held] : [])].reverse();
  table("versions", ["Version", "Published", "Sites", "Rounding", "Download", "To sites", "Between zones", ""], versions.map(row), [2, 3, 4, 5, 6, 7]);

  const series = (label, field) => ({
    label,
    points: overview.history.map((round) => ({ round: round.version, value: round[field] })).filter(({ value }) => value !== null),
  });
  lines("plot-turnaround", [series("p99", "turnaround_p99_s"), series("p50", "turnaround_p50_s")], duration);
  lines("plot-download", [series("head and patch", "download_bytes")], size);
  // The history follows the versions by some seconds, and never has a held one.
  const rounding = new Map([...overview.history, ...versions.toReversed()].filter(({ version }) => version).map((item) => [item.version, item]));
  const points = [...rounding].map(([round, item]) => ({ round, value: item.rounding_error, pending: item === model.held })).sort((a, b) => a.round - b.round);
  const rounded = points.some(({ value }) => value) ? [{ label: "error, relative to the mean update", points }] : [];
  lines("plot-rounding", rounded, percent, { empty: "No version has a rounded upload" });
  lines("plot-error", [series("error, relative to the mean update", "error")], short);
}

export function showNodes(cluster) {
  const shortOf = `${count(cluster.blobs_short_of_copies)} short of ${cluster.copies} copies`;
  fill("copies", `${count(cluster.blobs)} blobs, ${shortOf}, ${count(cluster.blobs_unreachable)} unreachable.`);
  table("nodes", ["Node", "Zone", "State", "Copies", "Stored", "Free", "Memory"], cluster.nodes.map((node) => {
    const { usage } = node;
    const sizes = usage ? [usage.disk_bytes, usage.disk_free_bytes, usage.memory_bytes].map(size) : ["-", "-", "-"];
    return [node.name, node.zone, badge(node.state), count(node.blobs), ...sizes];
  }), [3, 4, 5, 6]);
  const members = cluster.ledger_members;
  $("members").hidden = !members.length;
  table("members", ["Ledger member", "Zone", "State"], members.map(({ name, zone, state }) => [name, zone, badge(state)]));
  const troubles = [
    ...cluster.nodes.map(({ name, problem }) => problem && `Node ${name}: ${problem}.`),
    ...members.map(({ name, problem }) => problem && `Ledger member ${name} waits: ${problem}.`),
    cluster.ledger_warning,
  ];
  fill("troubles", ...troubles.filter(Boolean).map((text) => element("p", {}, text)));
}
