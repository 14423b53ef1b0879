"""What this node tells the ledger that it holds, and checking that it is so. No check deletes a file."""

import asyncio
import errno
import logging
from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from typing import Literal

from exactmerge.errors import Damaged, Unavailable
from exactmerge.flow.constants import RECHECK_S, RECHECK_SHARE, UNREADABLE_S
from exactmerge.formats.pack import Checker
from exactmerge.rounds.cluster import retention
from exactmerge.rounds.state.facts import BlobId
from exactmerge.rounds.state.ledger import Transaction
from exactmerge.rounds.state.view import View
from exactmerge.server import host
from exactmerge.server.asyncio_tools import spawn
from exactmerge.server.replica.mirror import Mirror
from exactmerge.server.store.disk import SHORTAGES, STEP_BYTES, Disk, header_of, read_exactly

# Of one copy. "damaged": its bytes are wrong, or it is gone though the ledger lists it. "absent": the node has none,
# and need not. "unknown": it could not be read just now, which says nothing about its bytes.
Finding = Literal["good", "damaged", "absent", "unknown"]
CORRUPTION = (errno.EBADMSG, errno.EUCLEAN)  # The file system has read the file's records, and found them wrong.

log = logging.getLogger(__name__)


class Holdings:
    def __init__(self, node: str, mirror: Mirror, disk: Disk) -> None:
        self.node, self._mirror, self._disk = node, mirror, disk
        self.incarnation = 0  # until the node has compared its disk with the ledger
        self._checks: dict[BlobId, asyncio.Task[Finding]] = {}
        self._unreadable_since: dict[BlobId, float] = {}  # of copies that still count
        self._recheck_at: dict[BlobId, float] = {}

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

    def is_listed(self, blob: BlobId) -> bool:
        copies = self._mirror.view.blobs.get(blob)
        return copies is not None and self.node in copies.holders

    def check(self, blob: BlobId) -> "asyncio.Task[Finding]":
        """Read this node's copy in full. A bad one is set aside and disowned, which sets off its repair."""
        if blob not in self._checks:
            self._checks[blob] = spawn(self._check(blob))
            self._checks[blob].add_done_callback(lambda _: self._checks.pop(blob))
        return self._checks[blob]

    async def _check(self, blob: BlobId) -> Finding:
        finding: Finding = "absent"
        if self._disk.has_file(blob):
            self._act_on(blob, finding := await self._read(blob))
        if blob in self._disk.blobs or not self.is_listed(blob):
            return finding
        with suppress(Unavailable):  # The next sweep of the disk says it again.
            await self.declare([blob], holds=False)
        return "damaged" if finding == "absent" else finding

    async def _read(self, blob: BlobId) -> Finding:
        try:
            size = await self._disk.waiters.read([self._disk.path(blob)], partial(self._whole_size, blob))
        except FileNotFoundError:
            return "absent"
        except Damaged:
            return "damaged"
        except OSError as error:
            if error.errno in CORRUPTION:
                return "damaged"
            if error.errno not in SHORTAGES and blob in self._disk.blobs and blob not in self._unreadable_since:
                log.warning("this node's copy of blob %s cannot be read just now: %s", blob, error.strerror)
                self._unreadable_since[blob] = host.now()
            return "unknown"
        return await self._take_back(blob, size) if blob in self._disk.aside else "good"

    async def _take_back(self, blob: BlobId, size: int) -> Finding:
        try:
            await self._disk.waiters.run(self._disk.sync_names)
        except OSError:
            return "unknown"
        if blob in self._disk.aside:
            log.warning("this node's copy of blob %s is whole after all", blob)
            self._disk.add(blob, size, is_cold=True)
        return "good"

    def _act_on(self, blob: BlobId, finding: Finding) -> None:
        if finding == "unknown" and host.now() - self._unreadable_since.get(blob, host.now()) < UNREADABLE_S:
            return
        self._unreadable_since.pop(blob, None)
        if finding == "absent":
            self._disk.unlist(blob)
        elif finding != "good" and blob in self._disk.blobs:
            state = "damaged" if finding == "damaged" else "still unreadable"
            log.warning("this node's copy of blob %s is %s, and is set aside", blob, state)
            self._disk.set_aside(blob)

    def _whole_size(self, blob: BlobId) -> int:
        file = self._disk.open(blob)
        file.uncache()  # Test the disk, not the page cache.
        header = header_of(file, blob)
        checker = Checker(header)
        for offset in range(len(header.raw), header.total_size, STEP_BYTES):
            checker.feed(read_exactly(file, offset, min(STEP_BYTES, header.total_size - offset)))
        if file.read(header.total_size, 1):
            raise Damaged("a stored blob is padded")
        return header.total_size

    async def recheck(self) -> None:
        """The copies that could not be read, and those set aside whose blobs are in need of them."""
        view, disk = self._mirror.view, self._disk
        self._unreadable_since = {blob: at for blob, at in self._unreadable_since.items() if blob in disk.blobs}
        needed = (blob for blob in disk.aside if blob in view.blobs and len(view.live_holders(blob)) < view.quorum)
        self._recheck_at = {blob: self._recheck_at.get(blob, 0.0) for blob in (*self._unreadable_since, *needed)}
        for blob, due_at in self._recheck_at.items():
            if due_at <= (began := host.now()):
                finding = await asyncio.shield(self.check(blob))
                # A read that fails may only have waited for a time-out, which is no work to rest from.
                worked_s = 0.0 if finding == "unknown" else host.now() - began
                self._recheck_at[blob] = host.now() + max(RECHECK_S, worked_s / RECHECK_SHARE)
