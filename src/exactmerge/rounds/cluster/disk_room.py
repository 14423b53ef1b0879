"""The room that a blob must leave free on a disk, so that what is more needed still fits. See journal/disk-room.md."""

from collections.abc import Iterable
from enum import Enum, auto
from itertools import chain
from typing import NamedTuple

from exactmerge.flow.memory import head_bytes
from exactmerge.formats.layout import Layout
from exactmerge.rounds.cluster import placement
from exactmerge.rounds.state.facts import BlobId, BlobKind, Copies
from exactmerge.rounds.state.totals import Sizes
from exactmerge.rounds.state.view import Model, View

UNEVENNESS = 1.5  # of a node's share of the copies that a publish needs, over the mean. Later ones go where room is.
LEAST_UPLOADS_SHARE = 0.25  # of a version's size is expected of a round's uploads, since the last may not be kept
RECORD_BYTES = 1024  # of each result, for its header and its entry in the manifest


class Need(Enum):
    URGENT = auto()  # a merge's result, or a copy that a blob lacks for its quorum. Only a publish frees room.
    NEW = auto()  # an upload, or a piece of a model that is being created or restored
    EXTRA = auto()  # a copy beyond a quorum


class Reserve(NamedTuple):
    own_bytes: int = 0  # for this node
    volume_bytes: int = 0  # for all the nodes on its file system


class Request(NamedTuple):
    """For room on a disk."""

    size: int
    reserve: Reserve


def version_bytes(layout: Layout) -> int:
    """About the most that one takes: each matrix's residual, and its grid and its head with their patches."""
    return sum(
        8 * spec.rows * spec.columns + spec.size * 3 // 2 + 2 * head_bytes(layout, matrix) + RECORD_BYTES
        for matrix, spec in enumerate(layout.matrices)
    )


def next_version_bytes(view: View, model: Model) -> int:
    """At a publish. The estimate rises if a version has passed it, as can one from before 0.6.0."""
    results = (model.blob(recorded.blob) for recorded in model.results.values() if model.round.number)
    return max(model.round.version_bytes, sum(view.blobs[blob].size for blob in results if blob in view.blobs))


def need_of(view: View, blob: BlobId, kind: BlobKind) -> Need:
    """Of a blob that is being written for the first time."""
    has_rounds = any(model.round.model_id == blob.model_id and model.version >= 0 for model in view.models.values())
    return Need.URGENT if kind == "version" and has_rounds else Need.NEW


def _uploads_to_come(view: View, model: Model) -> int:
    if model.earlier_uploads is None:
        earlier = (entry for entry in model.entries.values() if entry.round < model.round.number)
        blobs = (model.blob(entry.upload, entry.round) for entry in earlier)
        model.earlier_uploads = Sizes({blob: view.upload_copies(blob).size for blob in blobs})
    return max(model.earlier_uploads.total_bytes, int(LEAST_UPLOADS_SHARE * model.round.version_bytes))


def _fold_to_come(view: View, model: Model) -> int:
    """The room that a fold under way needs beside that for the next version, which is kept for the worst case.

    The two share that room as long as both fit in it at the size of the last version. Most take a third of it.
    """
    if not (deferred := model.deferred_shards):
        return 0
    if model.stored_bytes is None or model.stored_bytes[0] != model.version - 1:
        last = (copies for blob, copies in view.blobs_of(model).items() if blob.round == model.version - 1)
        model.stored_bytes = model.version - 1, sum(copies.size for copies in last if copies.kind == "version")
    usual = model.stored_bytes[1]
    return max(0, usual + usual * (deferred - len(model.folds)) // deferred - model.round.version_bytes)


def _has_begun(model: Model) -> bool:
    return bool(model.accepted) or not model.round.open or model.is_folding


def idle_versions(view: View) -> dict[str, int]:
    """By id, for the models whose first upload would add that much to every `reserve`."""
    return {model.id: model.round.version_bytes for model in view.models.values() if not _has_begun(model)}


def reserve(view: View, node: str, need: Need, model_id: str | None = None) -> Reserve:
    """Room for the rounds and folds that have begun, and for one more version: of this model, or else of any.

    So an idle model, or one whose creation was given up, keeps no other's uploads out.
    """
    if need is Need.URGENT:
        return Reserve()
    begun, idle = 0, [0]
    for model in view.models.values():
        size = model.round.version_bytes + (_uploads_to_come(view, model) if need is Need.EXTRA else 0)
        if model.version >= 0 and _has_begun(model):
            begun += size + _fold_to_come(view, model)
        elif model.version >= 0 and model_id in (None, model.round.model_id):
            idle.append(size)
    serving, told = placement.serving(view), view.presence.get(node)
    share = min(1.0, max(UNEVENNESS * view.quorum, view.copies) / max(1, len(serving) - 1))  # One may yet be lost.
    neighbours = sum(view.presence[other].volume == told.volume for other in serving) if told and told.volume else 1
    size = begun + max(idle)
    return Reserve(int(share * size), int(min(view.quorum, share * max(1, neighbours)) * size))


def is_exhausted(view: View) -> bool:
    """Whether too few nodes have room for a new blob to get its quorum, so that rounds stand still."""
    return sum(not view.presence[node].full for node in placement.serving(view)) < view.quorum


def is_for_a_round(view: View, need: Need, model_id: str | None) -> bool:
    """Whether copies may make way for such a write."""
    is_upload = any(model.round.model_id == model_id and model.version >= 0 for model in view.models.values())
    return need is Need.URGENT or (need is Need.NEW and is_upload)


def _may_stay_short(view: View, need: Need) -> bool:
    """For an upload, only while a node is out, whose copies have filled the others. Else the disks are too small."""
    is_node_out = any(not placement.is_serving(view, node) for node in view.members.keys() - view.draining)
    return need is Need.URGENT or is_node_out


def _has_another_place(view: View, copies: Copies, node: str) -> bool:
    """Whether the repair would make this node's copy again elsewhere, as on a node that is new or was replaced."""
    staying = set(placement.lasting_holders(view, copies)) - {node}
    others = chain.from_iterable(placement.takers(view, staying, tried=[node]))
    return any(not (view.presence[other].tight or view.presence[other].full) for other in others)


class Rank(NamedTuple):
    """The lowest makes way first."""

    is_vital: bool  # of the base or the newest version, without which no round can follow
    is_version: bool
    round: int  # less the newest


def spare_copies(view: View, node: str, files: Iterable[BlobId], need: Need) -> dict[BlobId, Rank]:
    """Of this node's, those that may make way for such a write, in the order in which they do."""
    newest, ranks = {model.round.model_id: model.version for model in view.models.values()}, {}
    may_stay_short = _may_stay_short(view, need)
    for blob in files:
        copies = view.blobs.get(blob)
        if not copies or blob.round > (version := newest.get(blob.model_id, -1)):
            continue
        if placement.is_spare(view, copies, node) and (may_stay_short or _has_another_place(view, copies, node)):
            is_version = copies.kind == "version"
            ranks[blob] = Rank(is_version and blob.round in (0, version), is_version, blob.round - version)
    return dict(sorted(ranks.items(), key=lambda item: item[1]))
