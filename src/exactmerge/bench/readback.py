"""Reads heads and residuals back from the cluster, off the clock."""

import numpy as np

from exactmerge.arithmetic.types import Float64Matrix, Head
from exactmerge.bench.shapes import Shape, Shapes
from exactmerge.bench.workload import HEAD_RANK
from exactmerge.client.http.attempt import Attempt
from exactmerge.client.http.download import Span, download
from exactmerge.client.http.transport import Transport
from exactmerge.client.http.versions import Version
from exactmerge.codec.head import decode_head
from exactmerge.errors import Unavailable
from exactmerge.formats.pack import Buffer


async def read_heads(transport: Transport, version: Version, shapes: Shapes) -> list[Head]:
    heads: dict[int, Head] = {}

    async def receive(span: Span, buffers: list[Buffer]) -> None:
        heads[span.item] = decode_head(b"".join(buffers), *shapes[span.item], HEAD_RANK)

    await download(transport, version.spans("head"), receive)
    return [heads[matrix] for matrix in sorted(heads)]


async def read_residual(
    transport: Transport, version: Version, matrix: int, shape: Shape, rows: slice
) -> Float64Matrix:
    """Some rows have no hash of their own. The comparison with the exact mean is what vouches for them."""
    span = version.spans("residual")[matrix]
    values = np.zeros((len(range(shape[0])[rows]), shape[1]))
    room = values.reshape(-1).view(np.uint8).data
    first = span.offset + range(shape[0])[rows].start * values.strides[0]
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
    return values
