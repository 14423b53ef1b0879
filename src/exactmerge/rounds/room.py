"""The room that a blob must leave free on a disk, so that what is more needed still fits. See journal/disk-room.md."""

from enum import Enum, auto
from typing import NamedTuple

from exactmerge.rounds import placement
from exactmerge.rounds.facts import BlobId, BlobKind
from exactmerge.rounds.view import Model, View

UNEVENNESS = 1.5  # of a node's share of a version, over the mean
LEAST_UPLOADS_SHARE = 0.25  # of a version's size is expected of a round's uploads, since the last may not be kept


class Need(Enum):
    URGENT = auto()  # a merge's result, or a copy that a blob lacks for its quorum. Only a publish frees room.
    NEW = auto()  # an upload, or a piece of a model that is being created or restored
    EXTRA = auto()  # a copy beyond a quorum


class Reserve(NamedTuple):
    own_bytes: int = 0  # for this node
    volume_bytes: int = 0  # for all the nodes on its file system


def need_of(view: View, blob: BlobId, kind: BlobKind) -> Need:
    """Of a blob that is being written for the first time."""
    has_rounds = any(model.round.model_id == blob.model_id and model.version >= 0 for model in view.models.values())
    return Need.URGENT if kind == "version" and has_rounds else Need.NEW


def _uploads_to_come(view: View, model: Model) -> int:
    earlier = (entry for entry in model.entries.values() if entry.round < model.round.number)
    size = sum(view.upload_copies(model.blob(entry.upload, entry.round)).size for entry in earlier)
    return max(size, int(LEAST_UPLOADS_SHARE * model.round.version_bytes))


def reserve(view: View, node: str, need: Need, model_id: str | None = None) -> Reserve:
    """Room for the versions of the rounds that have begun, and for one more: that of this model, or else of any.

    So an idle model, or one whose creation was given up, keeps no other's uploads out.
    """
    if need is Need.URGENT:
        return Reserve()
    begun, idle = 0, [0]
    for model in view.models.values():
        size = model.round.version_bytes + (_uploads_to_come(view, model) if need is Need.EXTRA else 0)
        if model.version >= 0 and (model.accepted or not model.round.open):
            begun += size
        elif model.version >= 0 and model_id in (None, model.round.model_id):
            idle.append(size)
    serving, told = placement.serving(view), view.presence.get(node)
    share = min(1.0, UNEVENNESS * view.copies / max(1, len(serving)))
    neighbours = sum(view.presence[other].volume == told.volume for other in serving) if told and told.volume else 1
    size = begun + max(idle)
    return Reserve(int(share * size), int(min(view.quorum, share * max(1, neighbours)) * size))
