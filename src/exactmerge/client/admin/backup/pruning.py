"""Deleting snapshots, and the blobs that only they needed."""

import logging
import re
from collections.abc import Sequence
from pathlib import Path

import msgspec

from exactmerge.client.admin.backup.archive import Blobs, archive_in
from exactmerge.client.admin.backup.store import place_of
from exactmerge.client.http.blocking import Client
from exactmerge.client.units import whole_number
from exactmerge.rounds.archive import snapshots
from exactmerge.rounds.archive.snapshots import Snapshot
from exactmerge.rounds.state.facts import BlobId

TIME = re.compile(r"\d{8}-\d{6}")  # with which an id begins

log = logging.getLogger(__name__)


class Pruned(msgspec.Struct, frozen=True):
    dropped: list[str]  # ids of snapshots
    kept: list[str]
    freed_bytes: int


def _surplus(found: Sequence[Snapshot], blobs: Blobs, keep: int) -> list[Snapshot]:
    """It reads the blobs of those that stay, except for any that all the others need as well."""
    whole, read = {each.id: each.backup.sizes for each in found if blobs.will_keep_all(each.backup)}, set[BlobId]()
    while going := snapshots.surplus(found, whole, keep):
        shared = set.intersection(*(set(each.backup.sizes) for each in going))
        staying = (whole[name] for name in whole.keys() - {each.id for each in going})
        unread = {blob: size for own in staying for blob, size in own.items() if not (blob in shared or blob in read)}
        if not (damaged := Client.run(blobs.unsound(unread))):
            break
        read.update(unread)
        whole = {name: own for name, own in whole.items() if damaged.isdisjoint(own)}
    return going


def _whole_id(name: str, ids: Sequence[str]) -> str | None:
    """An erasure may know only the time in an id. That is enough, unless two snapshots share it."""
    matching = [each for each in ids if each.rpartition("-")[0] == name]
    return matching[0] if name and len(matching) == 1 else None


def _without_cut_runs(names: list[str], ids: Sequence[str]) -> list[str]:
    """An erasure also gives the times of backups that never ended. Those must not keep the others from going."""
    times = {each.rpartition("-")[0] for each in ids}
    cut = [name for name in names if TIME.fullmatch(name) and name not in times]
    if cut == names:
        return names
    for name in cut:
        log.warning("no snapshot's id here begins with %s, so that backup was cut or went elsewhere", name)
    return [name for name in names if name not in cut]


def prune(
    source: str | Path, keep: int | None = None, drop: Sequence[str] = (), *, key_file: str | Path | None = None
) -> Pruned:
    """Delete the snapshots in `drop` and, with `keep`, all but so many of each history. It needs no cluster.

    `keep` spares the last snapshot of a model that was then deleted or rolled back, and one from before 0.7.0.
    It is safe beside a backup. If it is cut, run it again.
    """
    keep = None if keep is None else whole_number(keep, "the number of snapshots to keep", 1)
    with archive_in(place_of(source), "the prune", key_file) as archive:
        # Asked first, so that a run which ends meanwhile is not missed.
        may_skip = any(map(TIME.fullmatch, drop)) and not archive.has_unfinished_run()
        found = archive.read() if archive.is_claimed() else archive.read_some()  # A cut prune may have left only blobs.
        ids = [each.id for each in found.snapshots]
        gone = archive.dropped().difference(ids, found.unreadable) if drop else set()
        dropped = list(dict.fromkeys(_whole_id(name, ids) or _whole_id(name, [*ids, *gone]) or name for name in drop))
        if may_skip:
            dropped = _without_cut_runs(dropped, [*found.unreadable, *ids])
        for name in dropped:
            if name not in gone and not found.unreadable.pop(name, None):
                found.snapshots.remove(*found.only(name))
        left = found.only()
        if keep:
            dropped += [each.id for each in _surplus(left, archive.blobs(), keep)]
        archive.claim()
        for name in dropped:
            archive.drop(name)
        freed_bytes = archive.sweep()
        for name in set(dropped) - archive.dropped():  # A full disk had no room for its mark.
            archive.drop(name)
        return Pruned(sorted(dropped), [each.id for each in left if each.id not in dropped], freed_bytes)
