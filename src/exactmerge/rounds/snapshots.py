"""Which of a backup's snapshots a restore takes, and which a prune may delete. Descent decides, and no clock."""

from collections.abc import Collection, Sequence
from typing import NamedTuple

from exactmerge.errors import Refused, quote
from exactmerge.rounds.backup import Backup, SavedModel
from exactmerge.rounds.lineage import NOWHERE

FIRST_WITH_POSITIONS = 6  # of the formats


class Snapshot(NamedTuple):
    id: str
    backup: Backup


def descends(now: SavedModel | None, was: SavedModel) -> bool:
    """Whether the model has passed through that very state, in this life or in one that it was restored from."""
    deletions, position = was.lives[-1].deletions, was.lives[-1].lineage.position
    return now is not None and any(
        life.deletions == deletions and life.lineage.includes(position) for life in now.lives
    )


def builds_on(now: SavedModel | None, was: SavedModel) -> bool:
    """An earlier release recorded no position, so its model is taken to be built on unless something says otherwise."""
    if now is None or was.format >= FIRST_WITH_POSITIONS or descends(now, was):
        return descends(now, was)
    same = (now.versions.get(number, kept).manifest == kept.manifest for number, kept in was.versions.items())
    forks = tuple(fork for fork in now.round.forks if fork[0] <= was.version)
    return now.version >= was.version and all(same) and forks == was.round.forks


def _includes(later: Backup, earlier: Backup) -> bool:
    return earlier.lineage.position != NOWHERE and later.lineage.includes(earlier.lineage.position)


def _follows(later: Backup, earlier: Backup) -> bool:
    """By the ledger's history if they share one, and otherwise model by model, as after a restore on a new cluster."""
    if _includes(later, earlier) or _includes(earlier, later):
        return _includes(later, earlier)
    return all(was.id in later.deleted or builds_on(later.model(was.id), was) for was in earlier.models)


def _is_after(one: Snapshot, other: Snapshot) -> bool:
    def among_equals(snapshot: Snapshot) -> tuple[bool, float, str]:
        return bool(snapshot.backup.models), snapshot.backup.time, snapshot.id

    if not _follows(one.backup, other.backup):
        return False
    return not _follows(other.backup, one.backup) or among_equals(one) > among_equals(other)


def tips(snapshots: Sequence[Snapshot]) -> list[Snapshot]:
    """The newest of each history."""
    return [each for each in snapshots if not any(_is_after(other, each) for other in reversed(snapshots))]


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


def surplus(snapshots: Sequence[Snapshot], whole: Collection[str], keep: int) -> list[Snapshot]:
    """All but the last `keep` whole ones of each history, and the last of a model before it was deleted or restored."""
    sound = [each for each in snapshots if each.id in whole]
    later = {each.id: sum(_is_after(other, each) for other in sound) for each in snapshots}
    kept: list[Backup] = []
    found = []
    for each in sorted(snapshots, key=lambda snapshot: later[snapshot.id]):
        lives_on = (any(descends(other.model(was.id), was) for other in kept) for was in each.backup.every_model)
        if later[each.id] >= keep and all(lives_on):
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
