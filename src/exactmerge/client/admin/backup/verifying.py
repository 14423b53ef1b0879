"""Looking into a backup. None of this needs a cluster."""

import asyncio
import logging
from collections.abc import Mapping
from pathlib import Path

from msgspec.structs import replace

from exactmerge.client.admin.backup.archive import BLOBS, Archive, archive_in
from exactmerge.client.admin.backup.lanes import each_blob
from exactmerge.client.admin.backup.store import place_of
from exactmerge.client.admin.backup.summary import Summary
from exactmerge.client.http.blocking import Client
from exactmerge.errors import Refused
from exactmerge.rounds.archive.snapshots import Snapshot, deleted, tips
from exactmerge.rounds.review.obstacles import counted, listed
from exactmerge.rounds.state.facts import BlobId

log = logging.getLogger(__name__)


def snapshots(source: str | Path, *, key_file: str | Path | None = None) -> list[Snapshot]:
    """Oldest first. It warns of any that cannot be read."""
    with archive_in(place_of(source), "the listing", key_file) as archive:
        found = archive.read_some()
    for cause in found.unreadable.values():
        log.warning("%s", cause)
    return found.snapshots


def check_blobs(archive: Archive, sizes: Mapping[BlobId, int]) -> None:
    """Read and hash them. One whose snapshots were all pruned meanwhile is not missed."""
    blobs, bad = archive.blobs(), set[BlobId]()

    async def check(blob: BlobId, _: int) -> None:
        if await asyncio.to_thread(blobs.get, blob) is None:
            bad.add(blob)

    Client.run(each_blob(sizes, check))
    left = archive.read().snapshots if bad else []
    if harmed := {each.id: own for each in left if (own := bad.intersection(each.backup.sizes))}:
        bad = set.union(*harmed.values())
        raise Refused(
            f"the backup has {counted(len(bad), 'missing or damaged blob')}, such as {archive}/{BLOBS}{min(bad)}, in "
            f"{counted(len(harmed), 'snapshot')} of {len(left)}: {listed(list(harmed)[::-1])}. The next backup copies "
            "again those that it needs too. Otherwise use another snapshot, or another copy of the backup"
        )


def verify(source: str | Path, snapshot: str | None = None, *, key_file: str | Path | None = None) -> Summary:
    """Read and hash all snapshots, or one. The summary has the sizes of all, and the versions of the newest."""
    place = place_of(source)
    with archive_in(place, "the check", key_file) as archive:
        found = archive.read_some().only(snapshot)
        models = [model for each in found for model in each.backup.every_model]
        for model in models:
            model.check()
        check_blobs(archive, sizes := {blob: size for each in found for blob, size in each.backup.sizes.items()})
    last = (tips(found) or found)[-1]
    summary = Summary.of(place, last, last.backup.models)
    return replace(summary, blobs=len(sizes), bytes=sum(sizes.values()), deleted=deleted(found))
