"""The state of a model or the cluster, as the API reports it."""

from collections import Counter
from collections.abc import Mapping, Sequence, Set
from typing import Literal

from exactmerge.formats.api import ClusterStatus, ModelStatus, NodeStatus, Usage, VersionStatus
from exactmerge.formats.layout import Layout
from exactmerge.formats.review import Refusal
from exactmerge.formats.upload import UNVERIFIED
from exactmerge.rounds import folding, rules, sampling
from exactmerge.rounds.admin import withdrawn_decision
from exactmerge.rounds.cluster import placement, retention, shard_assignment
from exactmerge.rounds.identity import tokens
from exactmerge.rounds.reports import history
from exactmerge.rounds.review import exposure, obstacles, precedents, returning
from exactmerge.rounds.review.obstacles import counted
from exactmerge.rounds.scores import ranking
from exactmerge.rounds.state.facts import BlobId, Version
from exactmerge.rounds.state.view import Model, View

OVERDUE_S = 5.0  # after its deadline, by when a round would have been closed


def waiting_for(
    view: View, model: Model, layout: Layout | None, lost: list[str], now: float, just_left: Set[str] = frozenset()
) -> str:
    """Why the round under way is not published yet, and what may keep that from coming."""
    return ". ".join([_next_step(view, model, layout, lost, now), *hindrances(view, model, just_left)])


def hindrances(view: View, model: Model, just_left: Set[str] = frozenset()) -> list[str]:
    """The nodes that have `just_left` may only have been too busy to keep their leases."""
    causes, least = [], obstacles.min_sites(model)
    if model.round.model_id in view.locked and model.version >= 0:
        causes.append(
            f"Its sites are locked, since a revocation may have been lost: {tokens.how_to_unlock(model.name)}"
        )
    if unreachable := placement.unreachable_inputs(view, model):
        causes.append(_missing(view, unreachable))
    can_give_up = model.awaits_fold and all(blob.round not in (0, model.version) for blob in unreachable)
    way_out = f". {_how_to_give_up(model)}" if can_give_up else ""  # A rollback reads those two versions as well.
    if model.awaits_fold and (inputs := folding.unreachable_inputs(view, model)):
        if all(not just_left.isdisjoint(view.upload_copies(blob).holders) for blob in inputs):
            causes.append(
                f"The fold of version {model.version} may have to wait for nodes that have only just gone down"
            )
        else:
            causes.append(
                f"The fold of version {model.version} is stuck, unless the nodes still have its sums. "
                f"{_missing(view, inputs)}{way_out}"
            )
    elif failures := fold_failures(view, model):
        causes.append(failures + way_out)
    if full := sorted(node for node in view.live if view.presence[node].full):
        causes.append(
            f"There is no room on the disks of {obstacles.listed(full)}: free some space, add nodes, or lower "
            "keep_versions and keep_uploads"
        )
    if any(retention.has_left(view, node) for node in full):
        causes.append("The files that can undo a recovery take room there, until you run `exactmerge recover --prune`")
    if failed := sorted(node for node in view.live if view.presence[node].failed):
        causes.append(f"The disks of {obstacles.listed(failed)} hang or cannot be written: mend or replace them")
    if hung := sorted(node for node in view.live if view.presence[node].hangs and not view.presence[node].failed):
        causes.append(f"The disks of {obstacles.listed(hung)} hang or are very slow: if it lasts, mend or replace them")
    if apart := sorted(node for node in view.live if view.presence[node].cut_off):
        causes.append(f"Most other nodes do not answer {obstacles.listed(apart)}: mend the network")
    if model.round.open and (troubles := _troubles(view, trouble_key(model))):
        causes.append(f"Storing uploads {troubles}")
    if (remaining := model.valid_tokens) < min(least, len(model.sites)):
        causes.append(obstacles.too_few_remain(model.name, remaining, least, model.policy.close_at))
    elif in_vain := waits_in_vain(model):
        causes.append(in_vain)
    if model.round.open and (refused := precedents.refused_sites(model)):
        way_out = (
            f". If their data or settings have really changed, run `exactmerge round clear-precedent {model.name}`"
        )
        causes.append(
            f"{counted(len(refused), 'site')} had a claim refused as dominant, or an update as an outlier, in this "
            f"round: {obstacles.listed(refused)}" + (way_out if model.round.precedent else "")
        )
    if unproven := _refused_for_want_of_proof(model):
        causes.append(
            f"Pushes of {obstacles.listed(unproven)} were refused for want of proof of their start. "
            "Those sites can get it by training under `exactmerge run`"
        )
    return causes


def fold_lacks(view: View, model: Model) -> str:
    """Besides its inputs, a fold reads version 0 and its own version, which no rollback can do without either."""
    if not model.is_folding:
        return ""
    own = (blob for blob in placement.unreachable_inputs(view, model) if blob.round in (0, model.version))
    unreachable = list(dict.fromkeys((*folding.unreachable_inputs(view, model), *own)))
    return _missing(view, unreachable) if unreachable else ""


def fold_failures(view: View, model: Model) -> str:
    troubles = _troubles(view, round_key(model.id, model.version)) if model.is_folding else ""
    return troubles and f"The fold of version {model.version} {troubles}"


def _refused_for_want_of_proof(model: Model) -> list[str]:
    """In this round or the last, and with no upload accepted since."""

    def is_shut_out(site: str, refusal: Refusal) -> bool:
        accepted = model.entries[site].round if site in model.entries else 0
        return refusal.code == UNVERIFIED and (refusal.round or 0) > max(accepted, model.version - 1)

    known = {} if model.policy.allow_unverified else model.refusals
    return sorted(site for site in known if any(is_shut_out(site, refusal) for refusal in known[site].recent))


def lack_of_mergers(view: View, layout: Layout) -> str | None:
    """If no node that merges has the memory for the model's largest matrix."""
    merging = {node for node in view.live if not view.is_degraded(node)}
    if merging and merging <= shard_assignment.too_small(view, layout):
        return f"more memory: {shard_assignment.lack_of_memory(view, layout, min(merging))}"
    return None


def _short_by_withdrawals(model: Model) -> str | None:
    """Whether the round cannot reach its minimum without the sites that have withdrawn records, and the ways out."""
    if not (model.roll.withdrawn and model.round.open):
        return None
    least = obstacles.min_sites(model)
    if len(model.counted) >= least or len(model.counted) + model.awaited >= least:
        return None
    absent = [site for site in model.roll.withdrawn if model.roll.withdrawn[site] >= model.version]
    if not (absent := sorted({*absent} - {receipt.site for receipt in model.counted})):
        return None
    last = min(model.roll.withdrawn[site] for site in absent) + 1
    each = f" for each round up to {last}" if last > model.round.number else ""
    return (
        f"It cannot get {counted(least, 'upload')} (min_sites) without {obstacles.listed(absent)}, who withdrew "
        "records and must pull and train again. That takes exactmerge 0.11.0 or later, and a proof. "
        f"Otherwise enrol more sites, or run `exactmerge round discard {model.name}`{each}"
    )


def waits_in_vain(model: Model) -> str | None:
    """Whether a round that has begun needs more uploads than its sites can still send, and the ways out."""
    paused = sorted(site for site in model.roll.paused if not model.has_upload_of(site))
    if paused and model.round.open and len(model.counted) + model.awaited < obstacles.min_sites(model):
        return f"It cannot reach min_sites while {obstacles.listed(paused)} stay paused: resume some, or enrol more"
    if (short := _short_by_withdrawals(model)) or not (model.round.open and model.accepted):
        return short
    awaited, close_at = model.awaited, model.policy.close_at
    cause = f"Only {counted(awaited, 'more site')} can upload to it" if awaited else "No other site can upload to it"
    if len(model.counted) + awaited < obstacles.min_sites(model):
        return f"{cause}: enrol more, discard the round, or lower --min-sites"
    is_too_high = isinstance(close_at, int) and len(model.accepted) + awaited < close_at
    if is_too_high and model.deadline is None and not model.sitting_out:
        return f"{cause}: enrol more, close the round yourself, or lower --close-at"
    return None


def _missing(view: View, blobs: Sequence[BlobId]) -> str:
    stored = {blob: view.upload_copies(blob) for blob in blobs}
    pieces = Counter(blob.round for blob, copies in stored.items() if copies.kind == "version")
    what = [counted(len(blobs) - pieces.total(), "upload")] if len(blobs) > pieces.total() else []
    what += [f"{counted(count, 'piece')} of version {version}" for version, count in sorted(pieces.items())]
    holders = Counter(sorted(node for copies in stored.values() for node in copies.holders))
    if not holders:
        return f"No node holds {' and '.join(what)}"
    down = obstacles.listed([node for node, _ in holders.most_common()])
    return f"Every copy of {' and '.join(what)} is on nodes that are down: {down}"


def _next_step(view: View, model: Model, layout: Layout | None, lost: list[str], now: float) -> str:
    if len(view.live) < view.quorum:
        return f"a storage quorum: {len(view.live)} of {len(view.members)} nodes are up and {view.quorum} are needed"
    if (serving := len(placement.serving(view))) < view.quorum:
        return (
            f"a storage quorum: {view.quorum} nodes must take copies, and all but {serving} are down, draining or "
            "without a working disk"
        )
    if model.version < 0:
        return "the rest of the base: repeat `exactmerge model create` or `restore` if it was interrupted"
    if not view.live_holders(model.version_blob(model.version)):
        return (
            f"a copy of version {model.version}: start the nodes that hold it or, if their disks are lost, delete the "
            f"model and run `exactmerge restore --model {model.name}`"
        )
    if model.has_ended:
        return f"nothing, since the programme has ended. `exactmerge model reopen {model.name}` lets it go on"
    if lost:
        return (
            f"{counted(len(lost), 'accepted upload')} with no reachable copy: the nodes that hold them must return, "
            "or the sites must send them again, or an admin must drop them from the closed round"
        )
    if model.policy.paused and model.round.open and not model.has_ended:
        return f"an admin to end its pause: `exactmerge model resume {model.name}`"
    found, least = obstacles.of(model), obstacles.min_sites(model)
    if model.round.has_returned and (model.round.open or model.held or found):
        others = [each.message for each in found] + ([exposure.decision(model)] if exposure.held_for(model) else [])
        return "a decision: " + ". Also, ".join([returning.decision(model), *others])
    if model.round.open and [obstacle.code for obstacle in found] == ["too_few_sites"]:
        return f"{counted(least - len(model.counted), 'more upload')}, to reach the minimum of {least}"
    if found:
        exposed = [layout.matrices[matrix].module for one in found for matrix in one.matrices] if layout else []
        causes = ". Also, ".join(obstacle.message for obstacle in found)
        return f"a decision: {causes}" + (f". The matrices are {obstacles.listed(exposed, 3)}" if exposed else "")
    if model.held and model.withdrawn_but_counted:
        return f"a decision: {withdrawn_decision(model)}"
    if model.held and exposure.held_for(model):
        return f"a decision: {exposure.decision(model)}"
    if model.held:
        return f"an admin's approval of its version: `exactmerge round approve {model.name}`"
    if not model.round.open:
        troubles = _troubles(view, trouble_key(model))
        return _merge_step(view, model, layout) + _waits(view, model) + (f". It {troubles}" if troubles else "")
    if model.deadline is not None and now > model.deadline + OVERDUE_S:
        return (
            "the nodes' own count of its time, though its deadline has passed by this node's clock: check their "
            f"clocks, or run `exactmerge round close {model.name}`"
        )
    if model.policy.round_every_s and not model.round_s:
        return "an admin to confirm its sites"
    return _triggers(model, now) or f"an admin to run `exactmerge round close {model.name}`"


def unmerged(view: View, model: Model, layout: Layout) -> set[int]:
    """The matrices of which some shard has no result."""
    missing = (shard for shard in layout.shards if not rules.has_result(view, model, shard.number))
    return {matrix for shard in missing for matrix in shard.matrices}


def _merge_step(view: View, model: Model, layout: Layout | None) -> str:
    if not layout:
        return "the merge. This node cannot read the model's layout just now"
    if model.awaits_fold:
        return f"the fold of version {model.version}, with {counted(folding.left(view, model), 'shard')} left"
    if missing := unmerged(view, model, layout):
        return f"the merge of {len(missing)} of {len(layout.matrices)} matrices"
    if short := sum(not rules.is_durable(view, model.blob(recorded.blob)) for recorded in model.results.values()):
        count = len(layout.shards)
        return f"a second copy of {short} of its {count} results, which takes another node with room and a link"
    if short := len(rules.short_for_a_fold(view, model)):
        return f"a second copy of {counted(short, 'input')} of its fold, which takes another node with room and a link"
    return "the manifest to be stored"


def round_key(model_id: str, number: int) -> str:
    return f"{model_id}/{number}"


def trouble_key(model: Model) -> str:
    """In an open round, a trouble is over once any node has taken another upload."""
    key = round_key(model.round.model_id, model.round.number)
    return f"{key}/{len(model.accepted)}" if model.round.open else key


def wait_key(model: Model) -> str:
    return f"{round_key(model.round.model_id, model.round.number)}/waits"


def _waits(view: View, model: Model) -> str:
    key = wait_key(model)
    nodes = sorted(node for node in view.live if key in view.presence[node].troubles)
    if not nodes:
        return ""
    return f". It is in line on {obstacles.listed(nodes)}, on {nodes[0]} for {view.presence[nodes[0]].troubles[key]}"


def trouble_keys(view: View) -> set[str]:
    """Of all rounds and folds under way."""
    folds = (round_key(model.id, model.version) for model in view.models.values() if model.is_folding)
    return {*map(trouble_key, view.models.values()), *folds}


def _how_to_give_up(model: Model) -> str:
    return (
        f"If it cannot end, `exactmerge round rollback {model.name} --to VERSION --give-up {model.version}` deletes "
        "that version, and goes on from an earlier one that is whole"
    )


def _troubles(view: View, key: str) -> str:
    nodes = sorted(node for node in view.live if key in view.presence[node].troubles)
    if not nodes:
        return ""
    cause = view.presence[nodes[0]].troubles[key]
    return f"has failed more than once on {obstacles.listed(nodes)}, on {nodes[0]} because {cause}"


def _triggers(model: Model, now: float) -> str:
    triggers = []
    if (short := sampling.short_of_close(model)) is not None:
        triggers.append(counted(short, "more upload") + (" from the sites that it drew" if model.drawn else ""))
    if model.deadline is not None:
        triggers.append(f"its deadline in {max(0, model.deadline - now):.0f} s")
    return " or ".join(triggers)


def told_to_sites(model: Model, now: float) -> tuple[str, bool]:
    """What the round waits for, with no site's name or claim, and whether it is stalled."""
    if model.has_ended:
        return "nothing, since the programme has ended", False
    if model.round.model_id in model.locks and model.round.open:
        return "the admin to confirm its sites, which are locked", True
    if model.policy.paused and model.round.open:
        return "the admin to resume the model, which is paused", True
    if model.round.open and not rules.is_time(model, now - model.round.opened_at):
        least = obstacles.min_sites(model)
        by_hand = (
            f"more uploads, since it needs at least {least}" if len(model.counted) < least else "the admin to close it"
        )
        return _triggers(model, now) or by_hand, False
    if found := obstacles.of(model):
        if model.round.open and found[0].code == "too_few_sites":
            return f"more uploads, since it needs at least {obstacles.min_sites(model)}", True
        few = found[0].code in ("too_few_sites", "exposed_update")
        cause = "too few sites stand behind its changes" if few else "a site claims too much weight"
        return f"the admin's decision, since {cause}", True
    if returning.stays_open(model):
        return "its other sites or the admin's decision, since it has come back with a restore or a recovery", True
    return ("the admin's approval: its version is merged, and held", True) if model.held else ("the merge", False)


def lost_uploads(view: View, model: Model) -> list[str]:
    """The sites whose uploads count in the round under way, and have no reachable copy."""
    unreachable = {blob.hash for blob in placement.unreachable_inputs(view, model) if blob.round == model.round.number}
    return [receipt.site for receipt in model.counted if receipt.upload in unreachable]


def model_status(
    view: View, model: Model, layout: Layout | None, now: float, just_left: Set[str] = frozenset()
) -> ModelStatus:
    lost = lost_uploads(view, model)
    with_uploads = retention.rounds_with_uploads(view, model)
    points = history.points(view, model.name)

    def described(number: int, version: Version) -> VersionStatus:
        traffic = points[number].traffic if number in points else history.Traffic()
        return VersionStatus(
            version=number,
            manifest=version.manifest,
            sites=version.sites,
            closed_at=version.closed_at,
            published_at=version.published_at,
            error=version.error,
            download_bytes=version.download_bytes,
            pinned=number in model.pins or number == model.best,
            uploads_kept=number in with_uploads,
            restores=version.restores,
            rounding_error=version.rounding_error,
            unfolded=folding.left(view, model) if version.unfolded else 0,
            site_bytes=traffic.site_bytes,
            cross_zone_bytes=traffic.cross_zone_bytes,
        )

    return ModelStatus(
        name=model.name,
        version=model.version if model.version >= 0 else None,
        round=model.round.number,
        open=model.round.open,
        deadline=model.deadline,
        policy=model.policy,
        sites=model.valid_tokens,
        accepted=len(model.accepted),
        matrices=len(layout.matrices) if layout else 0,
        merged=len(layout.matrices) - len(unmerged(view, model, layout)) if layout else 0,
        lost=lost,
        waiting_for=(layout and lack_of_mergers(view, layout))
        or waiting_for(view, model, layout, lost, now, just_left),
        versions=[described(*item) for item in sorted(model.versions.items())],
        id=model.round.model_id,
        min_sites=obstacles.min_sites(model),
        excluded=tuple(sorted(receipt.site for receipt in model.excluded)),
        obstacles=tuple(obstacles.of(model)),
        held=described(model.round.number, model.held) if model.held else None,
        metrics=tuple(model.metrics),
        rollbacks=model.rollbacks,
        discarded=tuple(number for number, to in model.restored.items() if to == number - 1),
        awaited=model.awaited,
        locked=model.round.model_id in view.locked,
        drawn=len(model.drawn) if model.drawn else None,
        drawn_awaited=tuple(sorted(sampling.awaited(model))) if model.drawn else (),
        paused_sites=tuple(sorted(model.roll.paused)),
        late=tuple(sorted(model.roll.late)),
        ended=model.has_ended,
        best=model.best,
        uncompared=ranking.uncompared(model),
        best_doubts=ranking.doubts(model),
        unranked=model.policy.best not in (None, model.ranking.by) and model.version >= 0,
        returned=model.round.has_returned,
        missing=returning.missing(model),
        exposed=tuple(sorted(exposure.held_for(model))),
        unimproved=0 if model.best is None else len(model.ranking.stale),
    )


def node_state(view: View, node: str) -> Literal["up", "slow", "draining", "drained", "down"]:
    if node not in view.live:
        return "down"
    if node in view.draining:
        return "drained" if placement.is_drained(view, node) else "draining"
    if view.presence[node].failed:
        return "down"
    return "up" if node in view.fit else "slow"


def node_problem(view: View, node: str) -> str | None:
    """What its state does not tell."""
    if node not in view.live:
        return None
    if node in view.draining:
        if placement.misses_a_blob(view):
            return "its drain waits, since some blobs have no readable copy and its disk may have one; keep that disk"
        held = {frozenset(copies.holders): copies for copies in view.blobs.values() if node in copies.holders}
        unreached = placement.unreached_by(view, node)
        if any(unreached.intersection(placement.lasting_holders(view, copies)) for copies in held.values()):
            return f"its drain waits, since it cannot reach {obstacles.listed(sorted(unreached))}; mend the network"
        short = (copies for copies in held.values() if not placement.is_surplus(view, copies, node))
        if not all(placement.can_be_copied(view, copies) for copies in short):
            return f"its drain waits until {view.copies} other nodes are up and have room"
        if retention.has_left(view, node) and not view.presence[node].failed:
            return "no drain moves the files that can undo a recovery; keep its disk until `exactmerge recover --prune`"
    return "it is running, and its disk hangs or cannot be written" if view.presence[node].failed else None


def cluster_status(
    view: View, answered_by: str, problem: str | None, usage: Mapping[str, Usage], models: list[ModelStatus]
) -> ClusterStatus:
    alike, held = Counter(copies.holders for copies in view.blobs.values()), Counter[str]()
    short = unreachable = 0
    for holders, blob in {copies.holders: blob for blob, copies in view.blobs.items()}.items():
        held.update(dict.fromkeys(holders, alike[holders]))
        short += alike[holders] * (len(placement.lasting_holders(view, view.blobs[blob])) < view.copies)
        unreachable += alike[holders] * (not view.live_holders(blob))
    nodes = [
        NodeStatus(
            node, member.url, member.zone, node_state(view, node), held[node], usage.get(node), node_problem(view, node)
        )
        for node, member in sorted(view.members.items())
    ]
    return ClusterStatus(
        answered_by=answered_by,
        problem=problem,
        copies=view.copies,
        nodes=nodes,
        models=models,
        blobs=len(view.blobs),
        blobs_short_of_copies=short,
        blobs_unreachable=unreachable,
        ledger_revision=view.revision,
        ledger_keys=len(view.raw),
        ledger_bytes=sum(len(key) + len(change.value or b"") for key, change in view.raw.items()),
        models_to_restore=tokens.yet_to_restore(view),
    )
