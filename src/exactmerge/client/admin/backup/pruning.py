"""Deleting snapshots, and the blobs that only they needed."""

from collections.abc import Collection, Sequence
from pathlib import Path

import msgspec
from msgspec.structs import replace

from exactmerge.client.admin.backup.archive import Archive, archive_in
from exactmerge.client.admin.backup.store import place_of
from exactmerge.client.units import whole_number
from exactmerge.rounds import snapshots


class Pruned(msgspec.Struct, frozen=True):
    dropped: list[str]  # ids of snapshots
    kept: list[str]
    freed_bytes: int


def erase_models(archive: Archive, ids: Collection[str]) -> None:
    """The one change that a snapshot can undergo."""
    for name, backup in archive.read().only():
        if any(map(backup.model, ids)):
            models = [model for model in backup.models if model.id not in ids]
            deleted = tuple(model for model in backup.deleted_models if model.id not in ids)
            archive.add(replace(backup, models=models, deleted_models=deleted), name)
    archive.sweep()


def prune(
    source: str | Path, keep: int | None = None, drop: Sequence[str] = (), *, key_file: str | Path | None = None
) -> Pruned:
    """Delete the snapshots in `drop` and, with `keep`, all but so many of each history. It needs no cluster.

    `keep` spares the last snapshot of a model that was then deleted or rolled back, and one from before 0.7.0.
    It is safe beside a backup. If it is cut, run it again.
    """
    keep = None if keep is None else whole_number(keep, "the number of snapshots to keep", 1)
    with archive_in(place_of(source), "the prune", key_file) as archive:
        found = archive.read() if archive.is_claimed() else archive.read_some()  # A cut prune may have left only blobs.
        dropped = list(dict.fromkeys(drop))
        for name in dropped:
            if not found.unreadable.pop(name, None):
                found.snapshots.remove(*found.only(name))
        left, blobs = found.only(), archive.blobs()
        if keep:
            whole = {each.id for each in left if blobs.will_keep_all(each.backup)}
            dropped += [each.id for each in snapshots.surplus(left, whole, keep)]
        archive.claim()
        for name in dropped:
            archive.drop(name)
        return Pruned(sorted(dropped), [each.id for each in left if each.id not in dropped], archive.sweep())
