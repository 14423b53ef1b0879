"""Takes a shard from an older version's grids to a version's in one step. See journal/catching-up.md."""

import asyncio
from collections.abc import Awaitable, Callable, Generator
from concurrent.futures import Executor

from exactmerge.client.http.download import Span, download
from exactmerge.client.http.transport import Transport, route
from exactmerge.client.http.versions import Version, get_document
from exactmerge.client.site.pull.catchup import CatchUp, Way
from exactmerge.client.site.pull.pieces import Pieces
from exactmerge.client.site.pull.rebuilding import Rebuilder, plain_bundle
from exactmerge.client.workers import jobs_at_once
from exactmerge.codec.syndrome import WORK_BYTES, Grids, decode_syndrome, with_history
from exactmerge.errors import Damaged, Refused
from exactmerge.formats.layout import Layout
from exactmerge.formats.pack import Buffer
from exactmerge.formats.shards import Shard

FIRST_AT_ONCE, MOST_AT_ONCE = 4, 12  # shards, each with a connection of its own


def shards_at_once(layout: Layout) -> int:
    """Each waits for the link and for a core by turns. Beside the rest of a pull, they take half as much memory."""
    return min(jobs_at_once(2 * WORK_BYTES * max(shard.weights for shard in layout.shards), per_core=2), MOST_AT_ONCE)


class Lanes:
    """Each shard takes the first lane that is free. One lane is for the other way, until the rest have overtaken it.

    So on a link that outruns the decoding or the nodes most shards come whole, and on a slow link one or two do.
    """

    def __init__(self, most: int, is_urgent: bool) -> None:
        self._free, self._unopened = asyncio.Queue[bool](), max(most - FIRST_AT_ONCE, 0)
        self._lead = 0  # of the other way's lane, in shards
        for catches_up in [True] * min(most, FIRST_AT_ONCE) + [False] * is_urgent:
            self._free.put_nowait(catches_up)

    async def take(self, catch_up: Callable[[], Awaitable[bool]], other_way: Callable[[], Awaitable[None]]) -> None:
        """Each catch-up that succeeds opens a further lane, unless the other way is far ahead."""
        if not await self._free.get():
            await other_way()
            self._lead += 1
            if self._lead >= 0:
                self._free.put_nowait(False)
            return
        if not await catch_up():
            await other_way()
        else:
            self._lead -= 1
            if self._unopened and self._lead < FIRST_AT_ONCE:
                self._unopened -= 1
                self._free.put_nowait(True)
        self._free.put_nowait(True)


def _path(version: Version, file: str) -> str:
    return route("models", version.manifest.model, "versions", version.number, file, id=version.digest)


def _send(decoding: Generator[range, Buffer, Grids | None], data: Buffer | None) -> range | Grids | None:
    try:
        return next(decoding) if data is None else decoding.send(data)
    except StopIteration as end:
        grids: Grids | None = end.value
        return grids


class CatchingUp:
    def __init__(
        self, transport: Transport, pieces: Pieces, layout: Layout, version: Version, takes_turns: bool
    ) -> None:
        self._transport, self._pieces, self._layout, self._version = transport, pieces, layout, version
        self._takes_turns, self.downloaded_bytes = takes_turns, 0

    async def write(self, pool: Executor, shard: Shard, catch_up: CatchUp, name: str) -> bool:
        """Puts the piece of this name in place of the older grids. False if the other way is better."""
        loop = asyncio.get_running_loop()
        held = Rebuilder(self._pieces, self._layout, catch_up.since, ahead=True)  # It leaves what the other way needs.
        try:
            old = [tile.grid for tile in await loop.run_in_executor(pool, held.grids, shard, catch_up.way)]
            if catch_up.for_history:
                data = await get_document(self._transport, _path(catch_up.since, f"history-{shard.number}"), None)
                self.downloaded_bytes += len(data)
                grids: Grids | None = await loop.run_in_executor(pool, with_history, old, data, shard)
            else:
                grids = await self._by_syndrome(pool, shard, old, catch_up.instead)
        except Refused as refusal:  # A node of an earlier release has no such file, nor has a busy one.
            if refusal.code != "not_found":
                raise
            return False
        except Damaged:
            return False
        del old
        return grids is not None and await loop.run_in_executor(pool, self._keep, grids, name, catch_up)

    async def _by_syndrome(self, pool: Executor, shard: Shard, old: Grids, instead: Way) -> Grids | None:
        loop, path = asyncio.get_running_loop(), _path(self._version, f"syndrome-{shard.number}")
        most_bytes = sum(span.size for span in self._pieces.lacking(instead.spans)) if self._takes_turns else None
        decoding = decode_syndrome(old, shard, most_bytes)
        data: bytes | None = None

        async def receive(span: Span, buffers: list[Buffer]) -> None:
            nonlocal data
            data = b"".join(buffers)
            self.downloaded_bytes += span.size

        while isinstance(wanted := await loop.run_in_executor(pool, _send, decoding, data), range):
            span = Span("syndrome", shard.number, path, wanted.start, len(wanted), hash="")
            await download(self._transport, [span], receive)
        return wanted

    def _keep(self, grids: Grids, name: str, catch_up: CatchUp) -> bool:
        buffers, found = plain_bundle(grids)
        if is_right := found == name.rpartition(".")[2]:
            self._pieces.write(name, buffers)
            self._pieces.discard(catch_up.way.names)
        return is_right
