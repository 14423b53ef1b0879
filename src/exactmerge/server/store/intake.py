"""Takes a pack from a stream to the disk, in bounded memory, checking every part on the way."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Iterator, Sequence

from aiohttp import ClientError, ClientResponse, web
from aiohttp.http import HttpProcessingError

from exactmerge import limits
from exactmerge.errors import Unavailable
from exactmerge.flow.admission import Stream
from exactmerge.formats import pack
from exactmerge.formats.pack import Buffer, Checker, Digests, Header
from exactmerge.rounds.state.facts import BlobId
from exactmerge.server import host
from exactmerge.server._batch import join
from exactmerge.server.store.disk import STEP_BYTES, Partial
from exactmerge.server.store.gathering import Body
from exactmerge.server.store.meter import Meter


class Cut(Unavailable):
    """The stream ended or stalled before all its bytes came."""

    code = "cut"


async def body_chunks(message: web.Request | ClientResponse, idle_s: float, *meters: Meter) -> AsyncIterator[bytes]:
    body, left_s, gained = Body.of(message), idle_s, 0
    try:
        while not message.content.at_eof():
            started = host.now()
            async with asyncio.timeout(left_s):
                chunk = await body.read()
            # A byte now and then must not hold a buffer for ever.
            left_s, gained = left_s - (host.now() - started), gained + len(chunk)
            if gained >= limits.PROGRESS_BYTES:
                left_s, gained = idle_s, 0
            for meter in meters:
                meter.bytes += len(chunk)
            yield chunk
    except TimeoutError:
        raise Cut(f"the sender stalled for {idle_s:.0f} s") from None
    # aiohttp raises the last if the connection was lost before its request's handler began, as at a node that thaws.
    except (OSError, ClientError, HttpProcessingError, RuntimeError) as error:
        raise Cut(f"the connection broke: {error}") from error


class Source:
    """A stream that is read in exact amounts."""

    def __init__(self, chunks: AsyncIterator[bytes]) -> None:
        self._chunks, self.stream = chunks, Stream()
        self.held: list[Buffer] = []  # arrived and not yet taken

    async def take(self, size: int) -> list[Buffer]:
        """Nothing is copied. Use `join` for many bytes."""
        have = sum(map(len, self.held))
        while have < size:
            asked_at = self.stream.asked_at = host.now()
            chunk = await anext(self._chunks, None)
            if chunk is None:
                raise Cut("the body is cut short")
            self.stream.note(len(chunk), host.now() - asked_at)
            self.held.append(chunk)
            have += len(chunk)
        taken, self.held = self.held, []
        if have > size:
            last = memoryview(taken.pop())
            keep = len(last) - (have - size)
            taken.append(last[:keep])
            self.held = [last[keep:]]
        return taken

    async def read(self, size: int) -> bytes:
        return b"".join(await self.take(size))

    async def header(self, name: str) -> Header:
        prefix = await self.read(pack.PREFIX.size)
        return Header.parse(prefix + await self.read(pack.header_size(prefix) - len(prefix)), name)


def checked_packs(data: Buffer, blobs: Sequence[BlobId]) -> dict[BlobId, Buffer]:
    """Of these blobs, which lie end to end."""
    rest, packs = memoryview(data), dict[BlobId, Buffer]()
    for blob in blobs:
        header = Header.parse(rest, blob.hash)
        header.split(rest[len(header.raw) :], range(len(header.sizes)))
        packs[blob], rest = bytes(rest[: header.total_size]), rest[header.total_size :]
    return packs


def runs_of_parts(
    header: Header, first: int, beside: Sequence[int] = (), stream: Stream | None = None
) -> Iterator[range]:
    """Consecutive parts, grouped so that each group is worth a trip to a thread.

    `beside` is the memory that each part from `first` on takes beside its own bytes. A slow `stream` gets half steps.
    """
    start, size = first, 0
    for part in range(first, len(header.sizes)):
        size += header.sizes[part] + (beside[part - first] if beside else 0)
        if part + 1 == len(header.sizes) or size >= (STEP_BYTES // 2 if stream and stream.is_slow else STEP_BYTES):
            yield range(start, part + 1)
            start, size = part + 1, 0


async def keeping_the_rest(partial: Partial, source: Source, work: Awaitable[None]) -> None:
    """If the stream is cut, also write what had arrived, so that a resumed upload need not send it again."""
    try:
        await work
    except Cut:
        if partial.written:  # Otherwise even the header is missing, and what is held would pass for it.
            await partial.append(lambda: source.held)
            partial.abandon(keep=True)
        raise


async def copy_in(partial: Partial, header: Header, source: Source, hashing: Digests = pack.digests) -> None:
    """Write the header, and then all the parts from the source."""
    checker, lead = Checker(header, hashing), [header.raw]
    for offset in range(len(header.raw), header.total_size + 1, STEP_BYTES):
        chunks = await source.take(min(STEP_BYTES, header.total_size - offset))

        def prepare(lead: list[bytes] = lead, chunks: list[Buffer] = chunks) -> list[bytes]:
            data = join(chunks)
            checker.feed(data)
            return [*lead, data]

        await partial.append(prepare)
        lead = []
