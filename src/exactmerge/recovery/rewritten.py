"""A volume is written anew as it grows, and a version's receipts at an erasure. The earlier blob is then deleted.

So an older candidate names blobs that are gone, while their successors have all that it needs. Others have expired.
"""

from collections.abc import Container, Iterator

from msgspec.structs import replace

from exactmerge.formats.documents import encode
from exactmerge.rounds.archive import backup
from exactmerge.rounds.cluster import retention
from exactmerge.rounds.state import books, key_of
from exactmerge.rounds.state.facts import BlobId, Volume
from exactmerge.rounds.state.ledger import Change, Delete, Put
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
    lives = backup.lives_of(later, theirs) if theirs.round.model_id == model_id else ()
    return any(life.deletions == deletions and life.lineage.includes(view.position) for life in lives)


def _may_extend(grown: Volume, own: Volume) -> bool:
    """A restore from a snapshot that lacks a volume puts another in its place."""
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
        theirs = later.models[model.name]
        fact = Put(key_of.version(model.name, number), encode(theirs.versions[number]))
        yield model.version_blob(number), theirs.version_blob(number), fact


def _with_other_receipts(view: View, later: View) -> Iterator[tuple[Model, int]]:
    """The versions that an erasure has changed. The manifest identifies one, also after a deletion and a restore."""
    for name, model in view.models.items():
        if (theirs := later.models.get(name)) and theirs.round.model_id == model.round.model_id:
            for number, version in model.versions.items():
                if (same := theirs.versions.get(number)) and same.manifest == version.manifest and same.moved_to:
                    yield model, number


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
    """
    published = {view.models[name].round.model_id: view.models[name].version for name in _continued(view, later)}
    erased_in = {(model.round.model_id, number) for model, number in _with_other_receipts(view, later)}
    for blob, copies in view.blobs.items():
        is_over = blob.round <= published.get(blob.model_id, -1) or (blob.model_id, blob.round) in erased_in
        if copies.kind == "upload" and is_over and blob not in later.blobs:
            yield Delete(blob.key("upload"))


def expired(view: View, later: View, present: Container[str]) -> Iterator[tuple[Model, int]]:
    """The versions that `later` has let expire, which have lost a file, and which the model can do without."""
    gone = (blob for blob, copies in view.blobs.items() if copies.kind == "version" and blob not in later.blobs)
    broken = {(blob.model_id, blob.round) for blob in gone if str(blob) not in present}
    for model in (view.models[name] for name in _continued(view, later)):
        for number in retention.dispensable_versions(model):
            if (model.round.model_id, number) in broken and number not in later.models[model.name].versions:
                yield model, number


def superseded(view: View, later: View, present: Container[str]) -> set[str]:
    return {str(old) for old, new, _ in _successors(view, later) if str(new) in present}
