"""Reads heads and residuals back from the cluster, off the clock."""

import numpy as np

from exactmerge.arithmetic.types import Float64Matrix, Head
from exactmerge.client.http.attempt import Attempt
from exactmerge.client.http.download import Span, download
from exactmerge.client.http.transport import Transport
from exactmerge.client.http.versions import Version
from exactmerge.codec.shard import by_tile, heads_in, residual_of
from exactmerge.errors import Unavailable
from exactmerge.formats.layout import Layout
from exactmerge.formats.pack import Buffer
from exactmerge.formats.shards import Tile


async def read_heads(transport: Transport, version: Version, layout: Layout) -> list[Head]:
    heads: dict[int, list[Head]] = {}

    async def receive(span: Span, buffers: list[Buffer]) -> None:
        heads[span.item] = heads_in(b"".join(buffers), layout.shards[span.item])

    await download(transport, [span for span in version.spans("head") if span.size], receive)
    return [head for shard in sorted(heads) for head in heads[shard]]


class Residuals:
    """Keeps the last piece that it has read, which may hold the next matrices too."""

    def __init__(self, transport: Transport, version: Version, layout: Layout) -> None:
        self._transport, self._spans, self._layout = transport, version.spans("residual"), layout
        self._stored: dict[Tile, Buffer] = {}

    async def of_tile(self, tile: Tile) -> Float64Matrix:
        if tile not in self._stored:
            piece = await _read(self._transport, self._spans[tile.shard])
            self._stored = {each: item for item, each in by_tile(piece, self._layout.shards[tile.shard])}
        residual = residual_of(self._stored[tile], tile)
        return np.zeros(tile.shape) if residual is None else residual

    async def of_rows(self, matrix: int, rows: slice) -> Float64Matrix:
        tiles = (
            one for one in self._layout.tiles_of(matrix) if rows.start < one.rows.stop and one.rows.start < rows.stop
        )
        return np.vstack(
            [
                (await self.of_tile(one))[max(0, rows.start - one.rows.start) : rows.stop - one.rows.start]
                for one in tiles
            ]
        )


async def _read(transport: Transport, span: Span) -> Buffer:
    """The baseline gives no hash. The comparison with the exact mean is what vouches for the values."""
    room, first = np.empty(span.size, np.uint8).data, span.offset
    filled = 0

    async def fetch(attempt: Attempt) -> None:
        nonlocal filled
        wanted = {"Range": f"bytes={first + filled}-{first + len(room) - 1}"}
        async with attempt.request("GET", span.path, wanted) as response:
            while filled < len(room):
                chunk = (await response.content.readany())[: len(room) - filled]
                if not chunk:
                    raise Unavailable("the answer was cut short")
                room[filled : filled + len(chunk)] = chunk
                filled += len(chunk)
                attempt.touch(advanced=True)

    if span.size:
        await transport.call(fetch)
    return room
