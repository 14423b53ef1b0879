"""Putting a snapshot's models on a cluster."""

import asyncio
import logging
from collections.abc import Sequence
from functools import reduce
from itertools import chain
from pathlib import Path

from msgspec.structs import asdict, replace

from exactmerge.client.admin.backup.archive import Archive, Blobs, archive_in
from exactmerge.client.admin.backup.lanes import each_blob
from exactmerge.client.admin.backup.last_stored import check_has_last
from exactmerge.client.admin.backup.old_logs import ended_in_logs
from exactmerge.client.admin.backup.restoring_log import WORK_S, lines_of, put_back_log
from exactmerge.client.admin.backup.store import place_of
from exactmerge.client.admin.backup.summary import Summary
from exactmerge.client.admin.backup.taking import facts_of, lost_snapshot, put_back_text
from exactmerge.client.admin.backup.verifying import check_blobs
from exactmerge.client.admin.changing import change
from exactmerge.client.admin.oversight import Oversight
from exactmerge.client.http.body import Body
from exactmerge.client.http.download import Progress
from exactmerge.client.http.transport import Transport, route
from exactmerge.errors import ExactMergeError, Refused, unless_landed
from exactmerge.rounds.archive import salvage, snapshots
from exactmerge.rounds.archive.backup import (
    FIRST_WITH_RECORDS,
    Backup,
    SavedBlob,
    SavedModel,
    lasting_of,
    sizes_of,
    with_all_that_lasts,
)
from exactmerge.rounds.archive.safeguards import Limits
from exactmerge.rounds.archive.snapshots import Snapshot
from exactmerge.rounds.identity import tokens
from exactmerge.rounds.review import returning
from exactmerge.rounds.review.obstacles import listed

log = logging.getLogger(__name__)


async def _send(
    transport: Transport, blobs: Blobs, model: SavedModel, wanted: list[SavedBlob], progress: Progress | None
) -> None:
    async def send(blob: SavedBlob, lane: int) -> None:
        path = route("restore", "models", model.name, "blobs", model.id_of(blob), kind=blob.kind)
        if (data := await asyncio.to_thread(blobs.get, model.id_of(blob))) is None:
            raise ExactMergeError(f"blob {model.id_of(blob)} was pruned or damaged during the restore", "damaged")
        body = Body([data], name=blob.hash)
        await transport.call(lambda attempt: body.put(attempt, path), writes=True, hold_s=WORK_S, lane=lane)
        if progress:
            progress(blob.size)

    await each_blob({blob: blob.size for blob in wanted}, send)


def _is_there(cluster: Backup, saved: SavedModel) -> bool:
    """Whether the cluster has this very model, and has not gone back on it. Refuses if its name is taken otherwise."""
    present = next((model for model in cluster.models if model.name == saved.name), None)
    if present and present.id != saved.id:
        raise Refused(
            f"this cluster already has another model {saved.name}; restore on a new one, or choose others with --model",
            "conflict",
        )
    if present and not (snapshots.builds_on(present, saved) or snapshots.was_put_back(present, saved)):
        raise Refused(
            f"model {saved.name} is here at version {present.version}, and does not descend from the snapshot at "
            f"version {saved.version}; to put the snapshot in its place, delete the model first. Or choose others "
            "with --model",
            "conflict",
        )
    return present is not None


def _warn_of_restore(admin: Oversight, model: SavedModel) -> None:
    if model.lost:
        log.warning(
            "the snapshot lacks the accepted uploads of %s. Round %d waits until those sites send them again, or "
            "until `round drop` sets them aside",
            listed(model.lost, 100),
            model.round.number,
        )
    valid = {site for site, enrolment in model.sites.items() if enrolment.token_hash}
    without_token = [site for site in admin.sites(model.name) if site.revoked and site.name in valid]
    for keeper in sorted({site.moved_to for site in without_token if site.moved_to}):
        log.warning(
            "model %s has the tokens of %s, and keeps them; `exactmerge site take-over %s --from %s` moves its sites",
            keeper,
            listed([site.name for site in without_token if site.moved_to == keeper], 100),
            model.name,
            keeper,
        )
    if ended := [site.name for site in without_token if not site.moved_to]:
        log.warning(
            "the tokens of %s have ended since the snapshot, and stay dead; `site rotate` lets a site back in",
            listed(ended, 100),
        )


def _warn_of_hold(restored: SavedModel) -> None:
    if last := restored.round.returned:
        first = restored.round.number + (restored.round.restores is not None)
        log.warning(
            "round %d of %s is held%s. If sites have already pulled its version, making it anew with one site more or "
            "less will give away that site's update to them. `exactmerge status` lists who is missing. Wait for the "
            "same sites to push again, discard the round, or run `exactmerge round approve %s --accept-exposure`%s",
            first,
            restored.name,
            f", and so is each up to {last}" if last > first else "",
            restored.name,
            f". {returning.UNKNOWN_END}" if restored.round.open_ended else "",
        )


def _warn_of_erased(saved: SavedModel, restored: SavedModel) -> None:
    if erased := [site for site in saved.sites if tokens.was_erased_since(site, saved.ended, restored.ended)]:
        log.warning(
            "the restore has brought back %s, whom an admin had erased; repeat `exactmerge site erase %s SITE`",
            listed(erased, 100),
            restored.name,
        )


def _newest_states(model: SavedModel, every: Sequence[Snapshot]) -> list[SavedModel]:
    """One for each of its histories."""
    tips = snapshots.tips([each for each in every if each.backup.model(model.id)])
    return [state for each in tips if (state := each.backup.model(model.id))]


def _with_later_sites(
    admin: Oversight, blobs: Blobs, models: list[SavedModel], home: Backup, every: Sequence[Snapshot], cluster: Backup
) -> list[SavedModel]:
    """These models of one snapshot, with all that the cluster and the other snapshots know of sites."""
    tips = [each.backup for each in reversed(snapshots.tips(every))]
    # Before sites had records, a later snapshot did not have all that an earlier one knew.
    older = [each for each in every if not each.backup.lasting]
    sources = dict(chain(*map(reversed, (snapshots.tips(every), snapshots.last_of_each_ledger(every), older))))
    own, others = lasting_of(home), [lasting_of(each) for each in (cluster, *sources.values())]
    own.models = [*models, *(each for each in own.models if all(each.id != model.id for model in models))]
    if any(model.format < FIRST_WITH_RECORDS for model in models):
        logs = [list(admin.log_lines()), *(list(lines_of(blobs, [tip], [])) for tip in tips)]
        others.append(ended_in_logs(models, list(lines_of(blobs, [home], [])), logs, cluster))
    return with_all_that_lasts(models, own, others)


def _with_later_safeguards(model: SavedModel, every: Sequence[Snapshot]) -> SavedModel:
    """A history that has not seen the snapshot may have been given up before it, so only its seal counts."""
    states = _newest_states(model, every)
    model = reduce(SavedModel.as_strict_as, [each for each in states if snapshots.has_seen(each, model)], model)
    is_sealed = any(each.policy.seal_uploads for each in (model, *states))
    return replace(model, policy=replace(model.policy, seal_uploads=is_sealed))


def _warn_of_safeguards(saved: SavedModel, restored: SavedModel) -> None:
    was, now = asdict(saved.policy), asdict(restored.policy)
    kept = [f"{key}={value}" for key, value in now.items() if value != was[key]]
    both = (site for site in saved.sites if site in restored.sites)
    if sites := [site for site in both if Limits.of(saved.sites[site]) != Limits.of(restored.sites[site])]:
        kept.append(f"the cap or epsilon of {listed(sites, 100)}")
    if sites := [site for site, each in saved.sites.items() if each.paused != restored.sites.get(site, each).paused]:
        kept.append(f"the pause or resumption of {listed(sites, 100)}")
    if kept:
        log.warning("%s keeps what was set after the snapshot: %s", restored.name, ", ".join(kept))


def _warn_of_bystander(was: SavedModel, now: SavedModel) -> None:
    """For a model that the cluster had before the restore. What lasts of its sites is merged too."""
    before, after = (
        {site: (each.token_hash, Limits.of(each)) for site, each in model.sites.items()} for model in (was, now)
    )
    lifetime_s = now.policy.token_lifetime_s
    changed = [f"token_lifetime_s={lifetime_s}"] if lifetime_s != was.policy.token_lifetime_s else []
    if sites := [site for site in sorted(before) if after.get(site, before[site]) != before[site]]:
        changed.append(f"the token, cap or epsilon of {listed(sites, 100)}")
    if changed:
        log.warning("%s was here already, and has changed during the restore: %s", now.name, ", ".join(changed))


def _put_back_admins(admin: Oversight, source: Backup) -> None:
    if source.admins:
        admin.run(admin.transport.ask("POST", route("restore", "admins"), object, source.admins, WORK_S))
        valid = {each.name for each in source.admins if not each.revoked}
        if ended := [each.name for each in admin.admins() if each.revoked and each.name in valid]:
            log.warning("a backup holds no admin's token; `admin rotate` lets %s back in", listed(ended, 100))


def _put_back(
    admin: Oversight,
    archive: Archive,
    models: Sequence[SavedModel],
    taken: Backup,
    every: Sequence[Snapshot],
    cluster: Backup,
    accepts_exposure: bool,
) -> tuple[int, list[str]]:
    """Returns the bytes that were sent, and the log's unread blobs."""
    transport, moved_bytes = admin.transport, 0

    def begin(model: SavedModel) -> list[SavedBlob]:
        return admin.run(
            change(transport, "POST", route("restore", "models"), list[SavedBlob], replace(model, lasting={}))
        )

    check_blobs(archive, sizes_of(models))
    if models:
        begin(models[0])  # Nodes may refuse the models' format, so that comes before anything that would stay.
    unread = put_back_log(admin, archive.blobs(), taken, every, cluster)
    if models or not taken.models:
        _put_back_admins(admin, taken)
    restored: list[str] = []
    with unless_landed(lambda: f"{', '.join(restored)} was restored" if restored else None):
        for model in models:
            wanted = begin(model)
            try:
                with admin.progress_bar(model.name, sum(blob.size for blob in wanted)) as bar:
                    admin.run(_send(transport, archive.blobs(), model, wanted, bar))
            except Refused as refusal:  # A node that was frozen may have ended an earlier attempt meanwhile.
                if refusal.code != "conflict" or not _is_there(facts_of(admin, look=True), model):
                    raise
            finish = route("restore", "models", "finish", accept_exposure="true" if accepts_exposure else None)
            admin.run(transport.ask("POST", finish, object, model, WORK_S))
            moved_bytes += sum(blob.size for blob in wanted)
            restored.append(model.name)
            _warn_of_restore(admin, model)
    return moved_bytes, unread


def restore(
    admin: Oversight,
    source: str | Path,
    models: Sequence[str] = (),
    snapshot: str | None = None,
    *,
    key_file: str | Path | None = None,
    accept_exposure: bool = False,
) -> Summary:
    """Put those of a snapshot's models on the cluster that it lacks. A restore that was cut goes on where it was.

    Without `snapshot` it takes the newest, and refuses to choose among rival histories.
    `models` chooses some by name or id, each from the newest snapshot that has it. So a deleted one can come back.
    Each model's round is held for an admin's decision, unless `accept_exposure` is given.
    """
    place = place_of(source)
    with archive_in(place, "the restore", key_file) as archive:
        found = archive.read_some()
        offered = found.only(snapshot)
        picks = [snapshots.newest_of(offered, name) for name in models]
        taken = max((each for each, _ in picks), key=offered.index) if picks else snapshots.newest(offered)
        picked = list({model.id: model for _, model in picks}.values()) or taken.backup.models
        blobs = archive.blobs()
        whole = [each for each in found.snapshots if blobs.has_all(each.backup)]
        chosen = [salvage.with_earlier_records(model, whole) for model in picked]
        chosen = [_with_later_safeguards(model, found.snapshots) for model in chosen]
        for cause in found.unreadable.values():
            log.warning("%s, so the restore cannot heed the revocations and erasures in it", cause)
        for model in chosen:
            model.check()
        if len({model.name for model in chosen}) < len(chosen):
            raise Refused("two of those models have the same name, and a cluster can hold only one of them")
        cluster = facts_of(admin, look=True)
        if snapshot is None and (lost := lost_snapshot(archive, archive.series(), cluster)):
            raise Refused(f"{put_back_text(archive, lost)}. To go on, give --snapshot {taken.id}", "conflict")
        if snapshot is None:
            check_has_last(archive, taken.id)
        lacking = [model for model in chosen if not _is_there(cluster, model)]
        sources = {model.id: each for each, model in picks}
        homes = {model.id: salvage.home_of(model, sources.get(model.id, taken), found.snapshots) for model in lacking}
        ready = dict[str, SavedModel]()
        for name, home in dict(homes.values()).items():
            own = [model for model in lacking if homes[model.id].id == name]
            ready |= {each.id: each for each in _with_later_sites(admin, blobs, own, home, found.snapshots, cluster)}
        lacking = [ready[model.id] for model in lacking]
        moved_bytes, unread = _put_back(
            admin, archive, lacking, taken.backup, found.snapshots, cluster, accept_exposure
        )
    ids, restored = {model.id for model in chosen}, tuple(model.name for model in lacking)
    afterwards = facts_of(admin, look=True)
    for was in cluster.models:
        _warn_of_bystander(was, afterwards.model(was.id) or was)
    present = [model for model in afterwards.models if model.id in ids]
    for model in present:
        if model.name in restored:
            saved = next(each for each in picked if each.id == model.id)
            _warn_of_hold(model)
            _warn_of_erased(saved, model)
            _warn_of_safeguards(saved, model)
    return replace(
        Summary.of(place, taken, chosen),
        moved_bytes=moved_bytes,
        deleted={model_id: name for model_id, name in snapshots.deleted(offered).items() if model_id not in ids},
        restored=restored,
        unread=tuple(unread),
        locked=tuple(model.name for model in present if model.locked),
    )
