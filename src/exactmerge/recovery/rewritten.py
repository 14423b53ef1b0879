"""A volume is written anew as it grows, and a version's receipts at an erasure. The earlier blob is then deleted.

Likewise a version's fold takes the place of its uploads and its parent. So an older candidate names blobs that are
gone, while their successors have all that it needs. Others have expired.
"""

from collections.abc import Container, Iterable, Iterator
from itertools import takewhile

from msgspec.structs import replace

from exactmerge.formats.documents import encode
from exactmerge.rounds import folding
from exactmerge.rounds.archive import backup
from exactmerge.rounds.cluster import retention
from exactmerge.rounds.state import books, key_of
from exactmerge.rounds.state.facts import BlobId, Version, Volume
from exactmerge.rounds.state.ledger import Change, Delete, Put, Snapshot
from exactmerge.rounds.state.view import Model, View


def _continued(view: View, later: View) -> list[str]:
    return [
        name
        for name, model in view.models.items()
        if name in later.models and view.generation(model) == later.generation(later.models[name])
    ]


def _is_restored_from_it(view: View, later: View, name: str) -> bool:
    """Whether the later model came back from a snapshot that has all that this one has."""
    if (theirs := later.models.get(name)) is None or name not in view.models:
        return False
    model_id, deletions = view.generation(view.models[name])
    lives = backup.lives_of(later, theirs) if theirs.id == model_id else ()
    whole = takewhile(lambda life: not life.lost_a_volume, reversed(lives))
    return any(life.deletions == deletions and life.lineage.includes(view.position) for life in whole)


def _may_extend(grown: Volume, own: Volume) -> bool:
    """Restores before 0.11.0 did not record that their snapshot lacked a volume, and put another in its place."""
    return grown.first <= own.first and own.last <= grown.last and own.rows <= grown.rows


def _successors(view: View, later: View) -> Iterator[tuple[BlobId, BlobId, Put]]:
    """Each blob, the one in its place, and the fact that names that."""
    names = _continued(view, later)
    for key, own in view.volumes.items():
        title = books.Title(*key.split("/")[1:3])
        if (grown := later.volumes.get(key)) and (
            title == books.LOG
            or title.model in names
            or (_is_restored_from_it(view, later, title.model) and _may_extend(grown, own))
        ):
            start = replace(own, round=grown.round, hash=grown.hash, size=grown.size)
            yield books.blob_of(view, title, own), books.blob_of(later, title, grown), Put(key, encode(start))
    for model, number in _with_other_receipts(view, later):
        theirs, kept = later.models[model.name], model.versions[number]
        renamed = replace(theirs.versions[number], unfolded=kept.unfolded, fold=kept.fold)  # Folds have other blobs.
        fact = Put(key_of.version(model.name, number), encode(renamed))
        yield model.version_blob(number), theirs.version_blob(number), fact


def _with_other_receipts(view: View, later: View) -> Iterator[tuple[Model, int]]:
    """The versions that an erasure has changed."""
    for model in view.models.values():
        for number in model.versions:
            if (same := _same_version(model, number, later)) and same.moved_to:
                yield model, number


def _same_version(model: Model, number: int, later: View) -> Version | None:
    """The manifest identifies one, also after a deletion and a restore."""
    theirs = later.models.get(model.name)
    same = theirs.versions.get(number) if theirs and theirs.id == model.id else None
    return same if same and same.manifest == model.versions[number].manifest else None


def _ended_fold(view: View, model: Model, later: View, present: Container[str]) -> Iterator[Change]:
    """Takes the fold that `later` has ended, unless a file of it is missing and the fold can still be repeated."""
    number, key = model.version, key_of.version(model.name, model.version)
    if not (same := _same_version(model, number, later)) or not same.fold:
        return
    own, theirs = (set(folding.pieces(each, model, number)) for each in (view, later))
    inputs = folding.inputs(view, model)
    if any(str(blob) not in present for blob in theirs - own) and all(blob in later.blobs for blob in inputs):
        return
    yield Change(key, encode(replace(model.versions[number], unfolded={}, fold=same.fold)), view.revision_of(key))
    yield from (Change(key_of.fold(model.name, shard), None, view.revision) for shard in model.folds)
    unused = {model.blob(each.blob, number) for each in model.folds.values()} - theirs
    yield from (Change(blob.key("version"), None, view.revision) for blob in unused)
    yield from (Change(blob.key("version"), encode(later.blobs[blob]), view.revision) for blob in sorted(theirs - own))


def with_ended_folds(view: View, laters: Iterable[View], present: Container[str]) -> View:
    """The view, or a copy of it in which the folds have ended that have in these later ones."""
    if any(model.is_folding for model in view.models.values()):
        view = View.of(Snapshot(view.revision, list(view.raw.values())))
        for later in laters:
            under_way = (model for model in view.models.values() if model.is_folding)
            view.apply([change for model in under_way for change in _ended_fold(view, model, later, present)])
    return view


def changes(view: View, later: View, present: Container[str]) -> Iterator[Change]:
    """Those that make `view` name the successors. `later` descends from it, and nodes hold the `present` blobs."""
    for old, new, fact in _successors(view, later):
        if old != new and str(new) in present:
            yield Change(fact.key, fact.value, view.revision_of(fact.key))
            if old in view.blobs:
                yield Change(old.key(view.blobs[old].kind), None, view.revision)
            if new in later.blobs:
                yield Change(new.key("records"), encode(later.blobs[new]), view.revision)


def let_go(view: View, later: View) -> Iterator[Delete]:
    """The uploads to published rounds that `later` has deleted on purpose. They would pass for lost.

    One goes even if a node still has it: it may have been erased, and its receipt then no longer names the site.
    Those stay that a fold is still to sum, since nothing else has that version's weights.
    """
    needed = {blob for model in view.models.values() for blob in folding.inputs(view, model)}
    published = {view.models[name].id: view.models[name].version for name in _continued(view, later)}
    erased_in = {(model.id, number) for model, number in _with_other_receipts(view, later)}
    for blob, copies in view.blobs.items():
        is_over = blob.round <= published.get(blob.model_id, -1) or (blob.model_id, blob.round) in erased_in
        if copies.kind == "upload" and is_over and blob not in later.blobs and blob not in needed:
            yield Delete(blob.key("upload"))


def expired(view: View, later: View, present: Container[str]) -> Iterator[tuple[Model, int]]:
    """The versions that `later` has let expire, which have lost a file, and which the model can do without."""
    gone = (blob for blob, copies in view.blobs.items() if copies.kind == "version" and blob not in later.blobs)
    broken = {(blob.model_id, blob.round) for blob in gone if str(blob) not in present}
    for model in (view.models[name] for name in _continued(view, later)):
        for number in retention.dispensable_versions(model):
            if (model.id, number) in broken and number not in later.models[model.name].versions:
                yield model, number


def superseded(view: View, later: View, present: Container[str]) -> set[str]:
    return {str(old) for old, new, _ in _successors(view, later) if str(new) in present}
