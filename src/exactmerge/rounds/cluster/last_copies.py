"""What the cluster would lose with one node's disk."""

from collections import defaultdict
from collections.abc import Iterator, Mapping

from exactmerge.rounds.cluster import retention
from exactmerge.rounds.review.obstacles import counted, listed
from exactmerge.rounds.state.facts import LOG_ID, BlobId, Copies
from exactmerge.rounds.state.view import Model, View

MOST_NAMED = 10


def only_on(view: View, node: str) -> str | None:
    """In words, the versions and uploads of which no other member holds a copy."""
    alone = {blob: copies for blob, copies in view.blobs.items() if view.members.keys() & copies.holders == {node}}
    found = [words for _, model in sorted(view.models.items()) for words in _of_model(model, alone)]
    found += ["a part of the log"] * any(blob.model_id == LOG_ID for blob in alone)
    more = [f"and {len(found) - MOST_NAMED:,} more"] if len(found) > MOST_NAMED else []
    return "; ".join(found[:MOST_NAMED] + more) or None


def _of_model(model: Model, blobs: Mapping[BlobId, Copies]) -> Iterator[str]:
    """A result that is not published is merged again, and nothing needs an upload that is set aside or has expired."""
    senders = {model.blob(entry.upload, entry.round): site for site, entry in model.entries.items()}
    versions, uploads = set(), defaultdict(list)
    for blob, copies in blobs.items():
        if blob.model_id != model.round.model_id:
            continue
        is_set_aside = copies.set_aside or (blob in senders and model.is_set_aside(senders[blob]))
        if copies.kind == "version" and blob.round in model.versions:
            versions.add(blob.round)
        elif copies.kind == "upload" and not (is_set_aside or retention.uploads_expired(model, blob.round)):
            uploads[blob.round].append(blob)
    if any(blob.model_id == model.round.model_id and copies.kind == "records" for blob, copies in blobs.items()):
        yield f"records of {model.name}"
    for number in sorted(versions):
        yield f"parts of version {number} of {model.name}"
    for number, lone in sorted(uploads.items(), reverse=True):
        sites = sorted(senders[blob] for blob in lone if blob in senders)
        yield f"{counted(len(lone), 'upload')} to round {number} of {model.name}" + (
            f" ({listed(sites)})" if sites else ""
        )
