"""A volume is written anew as it grows, and a version's receipts at an erasure. The earlier blob is then deleted.

So an older candidate names blobs that are gone, while their successors have all that it needs. Others have expired.
"""

from collections.abc import Container, Iterator

from msgspec.structs import replace

from exactmerge.formats.documents import encode
from exactmerge.rounds import books, retention
from exactmerge.rounds.facts import BlobId
from exactmerge.rounds.ledger import Change, Delete, Put
from exactmerge.rounds.view import View


def _continued(view: View, later: View) -> list[str]:
    return [
        name
        for name, model in view.models.items()
        if name in later.models and view.generation(model) == later.generation(later.models[name])
    ]


def _successors(view: View, later: View) -> Iterator[tuple[BlobId, BlobId, Put]]:
    """Each blob, the one in its place, and the fact that names that."""
    names = _continued(view, later)
    for key, own in view.volumes.items():
        title = books.Title(*key.split("/")[1:3])
        if (title == books.LOG or title.model in names) and (grown := later.volumes.get(key)):
            start = replace(own, round=grown.round, hash=grown.hash, size=grown.size)
            yield books.blob_of(view, title, own), books.blob_of(later, title, grown), Put(key, encode(start))
    for model, theirs in ((view.models[name], later.models[name]) for name in names):
        for number, version in model.versions.items():
            if (same := theirs.versions.get(number)) and same.manifest == version.manifest and same.moved_to:
                fact = Put(f"version/{model.name}/{number}", encode(same))
                yield model.version_blob(number), theirs.version_blob(number), fact


def changes(view: View, later: View, present: Container[str]) -> Iterator[Change]:
    """Those that make `view` name the successors. `later` descends from it, and nodes hold the `present` blobs."""
    for old, new, fact in _successors(view, later):
        if old != new and str(new) in present:
            yield Change(fact.key, fact.value, view.revision_of(fact.key))
            if old in view.blobs:
                yield Change(old.key(view.blobs[old].kind), None, view.revision)
            if new in later.blobs:
                yield Change(new.key("records"), encode(later.blobs[new]), view.revision)


def let_go(view: View, later: View, present: Container[str]) -> Iterator[Delete]:
    """What `later` has deleted on purpose, and `view` can do without. It would pass for lost.

    An upload goes even if a node still has it: it may have been erased, and its receipt then no longer names the site.
    """
    gone = [(blob, copies.kind) for blob, copies in view.blobs.items() if blob not in later.blobs]
    for name in _continued(view, later):
        model = view.models[name]
        own = [(blob, kind) for blob, kind in gone if blob.model_id == model.round.model_id]
        yield from (Delete(blob.key(kind)) for blob, kind in own if kind == "upload" and blob.round <= model.version)
        broken = {blob.round for blob, kind in own if kind == "version" and str(blob) not in present}
        for number in retention.dispensable_versions(model):
            if number in broken and number not in later.models[name].versions:
                yield from retention.forget_version(model, number)


def superseded(view: View, later: View, present: Container[str]) -> set[str]:
    return {str(old) for old, new, _ in _successors(view, later) if str(new) in present}
