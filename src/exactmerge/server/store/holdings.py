"""What this node tells the ledger that it holds, and checking that it is so."""

import asyncio
import errno
import logging
from collections.abc import Sequence
from contextlib import suppress

from exactmerge.errors import Damaged, Unavailable
from exactmerge.formats.pack import Checker
from exactmerge.rounds import retention
from exactmerge.rounds.facts import BlobId
from exactmerge.rounds.ledger import Transaction
from exactmerge.rounds.view import View
from exactmerge.server.store.disk import STEP_BYTES, Disk, header_of, read_exactly
from exactmerge.server.store.mirror import Mirror
from exactmerge.server.store.waiting import spawn

log = logging.getLogger(__name__)


class Holdings:
    def __init__(self, node: str, mirror: Mirror, disk: Disk) -> None:
        self.node, self._mirror, self._disk = node, mirror, disk
        self.incarnation = 0  # until the node has compared its disk with the ledger
        self._checks: dict[BlobId, asyncio.Task[bool]] = {}

    async def disown_missing(self) -> None:
        """Tell the ledger which of the blobs that it expects on this disk are not there, or are cut short."""
        listed, sizes = self._mirror.view.blobs.items(), self._disk.blobs
        missing = [blob for blob, copies in listed if self.node in copies.holders and sizes.get(blob) != copies.size]
        for blob in [blob for blob in missing if blob in sizes]:
            await asyncio.shield(self.check(blob))
        await self.declare(missing, holds=False)

    async def declare(self, blobs: Sequence[BlobId], holds: bool) -> None:
        """Tell the ledger that this node has these blobs, or lacks them, as far as that is still so."""
        for start in range(0, len(blobs), retention.AT_ONCE):
            batch = blobs[start : start + retention.AT_ONCE]

            def decide(view: View, batch: Sequence[BlobId] = batch) -> Transaction | None:
                true = [blob for blob in batch if (blob in self._disk.blobs) == holds]
                return retention.set_holding(view, true, self.node, view.incarnation(self.node), holds)

            await self._mirror.transact(decide)

    def check(self, blob: BlobId) -> "asyncio.Task[bool]":
        """Read this node's copy in full. A bad one is deleted and disowned, which sets off its repair."""
        if blob not in self._checks:
            self._checks[blob] = spawn(self._check(blob))
            self._checks[blob].add_done_callback(lambda _: self._checks.pop(blob))
        return self._checks[blob]

    async def _check(self, blob: BlobId) -> bool:
        if blob in self._disk.blobs:
            if await self._disk.wait_for(lambda: self._is_whole(blob)):
                return True
            log.warning("this node's copy of blob %s is damaged", blob)
            await self._disk.delete(blob)
        with suppress(Unavailable):  # The next sweep of the disk says it again.
            await self.declare([blob], holds=False)
        return False

    def _is_whole(self, blob: BlobId) -> bool:
        try:
            file = self._disk.open(blob)
            file.uncache()  # Test the disk, not the page cache.
            header = header_of(file, blob)
            checker = Checker(header)
            for offset in range(len(header.raw), header.total_size, STEP_BYTES):
                checker.feed(read_exactly(file, offset, min(STEP_BYTES, header.total_size - offset)))
            return not file.read(header.total_size, 1)
        except (Damaged, FileNotFoundError):
            return False
        except OSError as error:
            if error.errno != errno.EIO:  # Running out of descriptors, say, is no reason to delete a copy.
                raise
            return False
