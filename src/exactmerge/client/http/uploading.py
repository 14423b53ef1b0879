"""Sends bytes to the cluster. A cut upload goes on from where it stopped, through any node."""

import time
from collections.abc import AsyncIterator, Iterator, Sequence

from exactmerge.client.http.attempt import Attempt
from exactmerge.client.http.download import Progress
from exactmerge.client.http.transport import Transport, in_doubt, parse, route
from exactmerge.errors import Refused
from exactmerge.formats.api import UploadState
from exactmerge.formats.manifest import Receipt
from exactmerge.formats.pack import Buffer

BLOCK_BYTES = 1 << 18
HOLD_S = 20.0  # for which a node may keep an upload waiting until it has room


def blocks(buffers: Sequence[Buffer], offset: int) -> Iterator[Buffer]:
    """The bytes from `offset` on. Large buffers are cut without a copy, and small ones joined to save system calls."""
    small = bytearray()
    for buffer in buffers:
        view = memoryview(buffer)[offset:]
        offset = max(0, offset - len(buffer))
        large = len(view) >= BLOCK_BYTES // 2
        if not large:
            small += view
        if small and (large or len(small) >= BLOCK_BYTES):
            yield small
            small = bytearray()
        if large:
            yield from (view[start : start + BLOCK_BYTES] for start in range(0, len(view), BLOCK_BYTES))
    if small:
        yield small


class Body:
    """The bytes of one request, over all its attempts."""

    def __init__(self, buffers: Sequence[Buffer], progress: Progress | None = None) -> None:
        self.size = sum(map(len, buffers))
        self.furthest = 0
        self._buffers, self._progress = buffers, progress

    async def put(self, attempt: Attempt, path: str, offset: int = 0) -> bytes:
        headers = {"Content-Length": str(self.size - offset), "Content-Type": "application/octet-stream"}
        if offset == self.size:
            self.furthest = self.size
            return await attempt.read("PUT", path, headers)
        return await attempt.read("PUT", path, headers, data=self._stream(attempt, offset), expect100=True)

    async def _stream(self, attempt: Attempt, position: int) -> AsyncIterator[Buffer]:
        for block in blocks(self._buffers, position):
            position += len(block)
            gained = position - self.furthest
            attempt.touch(advanced=gained > 0)
            if gained > 0:
                self.furthest = position
                if self._progress:
                    self._progress(gained)
            yield block


async def send_upload(
    transport: Transport,
    model: str,
    round: int,
    name: str,
    buffers: Sequence[Buffer],
    *,
    tried_before: bool = False,
    progress: Progress | None = None,
) -> Receipt:
    """Send the pack called `name`, or learn that it is already accepted.

    `tried_before` says that an earlier call may have sent some or all of it.
    """
    path = route("models", model, "rounds", round, "uploads", name)
    body = Body(buffers, progress)
    known_offset, began = 0, time.monotonic()

    async def action(attempt: Attempt) -> Receipt:
        nonlocal known_offset
        offset = 0
        if tried_before or body.furthest:
            state = parse(await attempt.read("GET", path), UploadState)
            if state.receipt is not None:
                return state.receipt
            offset = state.offset if 0 <= state.offset <= body.size else 0
            # Socket buffers take bytes long before a node does, so this can advance while `furthest` cannot.
            attempt.touch(advanced=offset > known_offset)
            known_offset = max(known_offset, offset)
        query = f"offset={offset}&waited={time.monotonic() - began:.3f}"
        return parse(await body.put(attempt, f"{path}?{query}", offset), Receipt)

    unsure = tried_before

    async def judged(attempt: Attempt) -> Receipt:
        nonlocal unsure
        unsure = unsure or body.furthest == body.size  # An upload that was never sent whole cannot have counted.
        try:
            return await action(attempt)
        except Refused as refusal:
            raise (in_doubt(refusal) if unsure else refusal) from None

    return await transport.call(judged, hold_s=HOLD_S)
