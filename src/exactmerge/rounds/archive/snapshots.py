"""Which of a backup's snapshots a restore takes, and which a prune may delete. Descent decides, and no clock."""

from collections.abc import Collection, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from exactmerge.errors import Refused, quote
from exactmerge.formats.chain import identity
from exactmerge.rounds.archive.backup import Backup, SavedModel
from exactmerge.rounds.identity import tokens
from exactmerge.rounds.state.facts import LOG_ID, Entry
from exactmerge.rounds.state.lineage import NOWHERE

FIRST_WITH_POSITIONS, FIRST_WITH_SOURCES = 6, 7  # of the formats


class Snapshot(NamedTuple):
    id: str
    backup: Backup


def descends(now: SavedModel | None, was: SavedModel) -> bool:
    """Whether the model has passed through that very state, in this life or in one that it was restored from."""
    deletions, position = was.lives[-1].deletions, was.lives[-1].lineage.position
    return now is not None and any(
        life.deletions == deletions and life.lineage.includes(position) for life in now.lives
    )


def has_seen(now: SavedModel, was: SavedModel) -> bool:
    """Whether it is later, even if the model has gone back in between. An early release's may be."""
    position = was.lives[-1].lineage.position
    return was.format < FIRST_WITH_POSITIONS or any(life.lineage.includes(position) for life in now.lives)


def _has_version(now: SavedModel, was: SavedModel) -> bool:
    """Something must show it: the hash of the snapshot's newest version, or its figures, which outlast it."""

    def figures(model: SavedModel) -> list[tuple[int, float, int]]:
        return [
            (each.sites, each.merge_s, each.download_bytes) for each in model.history if each.version == was.version
        ]

    means = {each.round: each.means for each in now.metrics}
    return (
        (was.version in now.versions or figures(now) == figures(was) != [])
        and all(now.versions.get(number, kept).manifest == kept.manifest for number, kept in was.versions.items())
        and all(means.get(each.round, each.means) == each.means for each in was.metrics)
    )


def _comes_after(new: Entry, old: Entry) -> bool:
    """An entry lists its site's last adapters. Once the old one has left that list, nothing shows that it counted."""
    return new.round > old.round and set(old.recent[:1]) <= set(new.recent)


def _has_site(now: SavedModel, was: SavedModel, site: str) -> bool:
    """With its last upload, or one that came after it."""
    old, new = was.entries.get(site), now.entries.get(site)
    has_upload = old is None or (new is not None and (_comes_after(new, old) or new.upload == old.upload))
    return (site in now.sites and has_upload) or tokens.is_in(now.ended, tokens.erased(site))


def builds_on(now: SavedModel | None, was: SavedModel) -> bool:
    """An earlier release recorded no position, so its model is judged by what both still hold."""
    if now is None or was.format >= FIRST_WITH_POSITIONS or descends(now, was):
        return descends(now, was)
    forks = tuple(fork for fork in now.round.forks if fork[0] <= was.version)
    return forks == was.round.forks and _has_version(now, was) and all(_has_site(now, was, site) for site in was.sites)


def was_put_back(now: SavedModel, was: SavedModel) -> bool:
    """Whether it builds on what an earlier release's restore made of `was`. That left a fork, and no source."""
    forks = now.round.forks[: len(was.round.forks) + 1]
    if was.format >= FIRST_WITH_POSITIONS or len(now.lives) > 1 or not forks or forks[:-1] != was.round.forks:
        return False
    return forks[-1][0] == was.version and builds_on(now, replace(was, round=replace(was.round, forks=forks)))


def includes(later: Backup, earlier: Backup) -> bool:
    return earlier.lineage.position != NOWHERE and later.lineage.includes(earlier.lineage.position)


def _lacks_last_line(later: Backup, earlier: Backup) -> bool:
    """Only a log without volumes can show that."""
    return bool(earlier.log) and not later.log_volumes and identity(earlier.log[-1]) not in map(identity, later.log)


def _is_source(later: Backup, earlier: Backup, was: SavedModel) -> bool:
    """0.7.0 recorded no source. But a ledger that has no part in the model's past can only have restored it."""
    if was.id in later.sources or was.format >= FIRST_WITH_SOURCES:
        return later.sources.get(was.id) == was.lives[-1].lineage.position
    has_part = any(life.lineage.ends.keys() & later.lineage.ends.keys() for life in was.lives)
    return not has_part and not _lacks_last_line(later, earlier)


def _has_deleted(later: Backup, earlier: Backup, was: SavedModel) -> bool:
    """Of another ledger's model. It may live on there, so only the state that was restored here is deleted."""
    return was.id in later.deleted and (was.format < FIRST_WITH_POSITIONS or _is_source(later, earlier, was))


def _has_lost_lines(later: Backup, earlier: Backup) -> bool:
    """Whether the last line of an earlier release's log is missing."""
    return earlier.lineage.position == NOWHERE and bool(earlier.models) and _lacks_last_line(later, earlier)


def _follows(later: Backup, earlier: Backup) -> bool:
    """By the ledger's history if they share one, and otherwise model by model, as after a restore on a new cluster."""
    if includes(later, earlier) or includes(earlier, later):
        return includes(later, earlier)
    go_on = (_has_deleted(later, earlier, was) or builds_on(later.model(was.id), was) for was in earlier.models)
    return all(go_on) and not _has_lost_lines(later, earlier)


def _is_after(one: Snapshot, other: Snapshot) -> bool:
    def among_equals(snapshot: Snapshot) -> tuple[bool, float, str]:
        return bool(snapshot.backup.models), snapshot.backup.time, snapshot.id

    if not _follows(one.backup, other.backup):
        return False
    return not _follows(other.backup, one.backup) or among_equals(one) > among_equals(other)


def tips(snapshots: Sequence[Snapshot]) -> list[Snapshot]:
    """The newest of each history."""
    return [each for each in snapshots if not any(_is_after(other, each) for other in reversed(snapshots))]


def last_of_each_ledger(snapshots: Sequence[Snapshot]) -> list[Snapshot]:
    """These have all that any knows of sites. A tip need not: it can follow a ledger that it never heard from."""

    def is_included(one: Backup, other: Backup) -> bool:
        return includes(other, one) and not includes(one, other)

    return [each for each in snapshots if not any(is_included(each.backup, it.backup) for it in reversed(snapshots))]


def versions_text(backup: Backup) -> str:
    return ", ".join(f"{model.name} at version {model.version}" for model in backup.models) or "no models"


def newest(snapshots: Sequence[Snapshot]) -> Snapshot:
    if len(found := tips(snapshots) or snapshots) > 1:
        rivals = " or ".join(f"{each.id} ({versions_text(each.backup)})" for each in found)
        raise Refused(f"the backup holds rival histories; choose one with --snapshot: {rivals}", "conflict")
    return found[0]


def newest_of(snapshots: Sequence[Snapshot], name: str) -> tuple[Snapshot, SavedModel]:
    """Of one model, by its id or name. A name means the model that had it last, unless that one is deleted too."""
    models = [model for each in snapshots for model in each.backup.every_model]
    ids = {model.id for model in models if name in (model.name, model.id)}
    if not ids:
        held = ", ".join(sorted({model.name for model in models})) or "none"
        raise Refused(f"the backup has no model {quote(name)}; it has {held}", "not_found")
    model_id, *others = sorted(ids - deleted(snapshots).keys() or ids)
    if others:
        raise Refused(f"the backup has several models {name}; name one by its id: {' or '.join([model_id, *others])}")
    chosen = newest([each for each in snapshots if each.backup.model(model_id)])
    return chosen, next(model for model in chosen.backup.every_model if model.id == model_id)


def deleted(snapshots: Sequence[Snapshot]) -> dict[str, str]:
    """By id, the names of the models that only older snapshots have."""
    present = {model.id for each in tips(snapshots) for model in each.backup.models}
    return {model.id: model.name for each in snapshots for model in each.backup.every_model if model.id not in present}


def check_deleted(
    ids: Collection[str], cluster: Backup, snapshots: Sequence[Snapshot], with_blobs: Collection[str] = ()
) -> None:
    """Before models are erased from every snapshot. A run that was cut may have left only their blobs."""
    half_erased = {each for each in with_blobs if not any(backup.model(each) for _, backup in snapshots)} - {LOG_ID}
    gone = {*cluster.deleted, *deleted(snapshots), *half_erased}
    if unknown := set(ids) - (gone - {model.id for model in cluster.models}):
        raise Refused(f"no deleted model has the id {quote(min(unknown))}; nothing was changed", "not_found")
    for name, backup in tips([*snapshots, Snapshot("", cluster)]):
        if alive := [model.id for model in backup.models if model.id in ids]:
            raise Refused(
                f"model {alive[0]} lives on in another history, whose newest snapshot is {name}; nothing was changed. "
                "Delete it on that cluster too and back up, or drop that history's snapshots with `snapshot prune`",
                "conflict",
            )


def _has_all_of(one: Backup, other: Backup) -> bool:
    """A file that the cluster has lost for good is a gap in each later snapshot, and must not stop every prune."""
    return set(one.gaps) <= set(other.gaps)


def _has_log_of(one: Backup, other: Backup) -> bool:
    return includes(one, other) or all(identity(last) in map(identity, one.log) for last in other.log[-1:])


def surplus(snapshots: Sequence[Snapshot], whole: Collection[str], keep: int) -> list[Snapshot]:
    """All but the last `keep` whole ones of each history, and the last of a model before it was deleted or restored.

    `whole` are those that have their blobs. One with gaps counts only against those that have the same gaps.
    """
    sound = [each for each in snapshots if each.id in whole]
    later = {each.id: [other.backup for other in sound if _is_after(other, each)] for each in snapshots}
    kept: list[Backup] = []
    found = []
    for each in sorted(snapshots, key=lambda snapshot: len(later[snapshot.id])):
        heirs = [other for other in kept if _has_all_of(other, each.backup)]
        lives_on = (any(descends(other.model(was.id), was) for other in heirs) for was in each.backup.every_model)
        # A model's restore brings the log along. Without models, any cluster's snapshot would follow this one.
        log_goes_on = bool(each.backup.models) or any(_has_log_of(other, each.backup) for other in heirs)
        if sum(_has_all_of(other, each.backup) for other in later[each.id]) >= keep and all(lives_on) and log_goes_on:
            found.append(each)
        elif each.id in whole:
            kept.append(each.backup)
    return _without_links(snapshots, found)


def _without_links(snapshots: Sequence[Snapshot], found: list[Snapshot]) -> list[Snapshot]:
    """A new cluster knows only the snapshot that it was restored from. Without that, an older one would be a rival."""
    going = {each.id: each for each in found}
    kept = [each for each in snapshots if each.id not in going]
    for each in kept:  # It grows.
        if not any(_is_after(other, each) for other in kept):
            links = [other.id for other in going.values() if _is_after(other, each)]
            kept += map(going.pop, links[:1])
    return list(going.values())
