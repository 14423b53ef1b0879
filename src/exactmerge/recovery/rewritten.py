"""A volume is written anew as it grows, and a version's receipts at an erasure. The earlier blob is then deleted.

So an older candidate names blobs that are gone, while their successors have all that it needs.
"""

from collections.abc import Container, Iterator

from msgspec.structs import replace

from exactmerge.formats.documents import encode
from exactmerge.rounds import books
from exactmerge.rounds.facts import BlobId, blob_prefix
from exactmerge.rounds.ledger import Change, Put
from exactmerge.rounds.view import View


def _successors(view: View, later: View) -> Iterator[tuple[BlobId, BlobId, Put]]:
    """Each blob, the one in its place, and the fact that names that."""
    names = [
        name
        for name, model in view.models.items()
        if name in later.models and view.generation(model) == later.generation(later.models[name])
    ]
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
            if fact.key.startswith("version/"):
                yield from _erased_uploads(view, later, old.model_id, int(fact.key.rpartition("/")[2]))


def _erased_uploads(view: View, later: View, model_id: str, number: int) -> Iterator[Change]:
    """They go with the receipts that named their sites, since no second erasure could find them without those."""
    prefix = blob_prefix(model_id, number, "upload")
    return (Change(key, None, view.revision) for key in view.raw if key.startswith(prefix) and key not in later.raw)


def superseded(view: View, later: View, present: Container[str]) -> set[str]:
    return {str(old) for old, new, _ in _successors(view, later) if str(new) in present}
