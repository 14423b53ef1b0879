"""The bytes of a request. Where a proxy limits bodies, they are staged in pieces, and the request names them."""

import math
import secrets
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Mapping, Sequence
from contextlib import suppress
from functools import partial

import aiohttp

from exactmerge.client.http.attempt import UNCONNECTED, Attempt, Postponed, TurnedAway, parse
from exactmerge.client.http.tasks import Progress, together
from exactmerge.errors import ExactMergeError
from exactmerge.formats.pack import Buffer
from exactmerge.formats.staging import STAGED_HEADER, Range, Staged, gaps
from exactmerge.limits import MIB

BLOCK_BYTES = 1 << 18
PIECE_BYTES, SMALLEST_PIECE_BYTES = MIB, 8 << 10  # nginx's default limit, and that of AWS's firewall
LANES = 3  # so that the link is not idle while a piece is answered
# How proxies and firewalls say that a body is too large.
LIMIT_STATUSES = frozenset({400, 403, 413})
CUTS = 3  # of the very same bytes, after which their size is taken for the cause
LAPSES = 2  # of requests that were sent and never answered, after which a slow link may lie behind a proxy's buffers
SLOW_PIECE_BYTES = 64 << 10  # Three lanes of these are answered in time down to 64 kbit/s.
TURNS = 4  # of a balancer that one request of a staged body may take, since a repeat needs several in a row
# One node's answers that it has done nothing, where the next behind a balancer may do better.
LOCAL_CODES = frozenset({"disk_full", "not_ready"})
BYTES = {"Content-Type": "application/octet-stream"}


def blocks(buffers: Sequence[Buffer], offset: int, end: int | None = None) -> Iterator[Buffer]:
    """The bytes from `offset` on. Large buffers are cut without a copy, and small ones joined to save system calls."""
    small, end = bytearray(), sum(map(len, buffers)) if end is None else end
    for buffer in buffers:
        view = memoryview(buffer)[offset:end]
        offset, end = max(0, offset - len(buffer)), max(0, end - len(buffer))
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


async def _past_unfit(request: Callable[[], Awaitable[bytes]]) -> bytes:
    """A repeat of the whole attempt can be one full turn of a balancer, and so bring this request to the same node."""
    for _ in range(TURNS - 1):
        try:
            return await request()
        except Postponed as error:
            if error.code not in LOCAL_CODES:
                raise
    return await request()


class Body:
    """The bytes of one request, over all its attempts. With their hash as `name`, a later process can go on too."""

    def __init__(self, buffers: Sequence[Buffer], progress: Progress | None = None, name: str | None = None) -> None:
        self.size = sum(map(len, buffers))
        self.furthest, self._least_missing = 0, self.size
        self._buffers, self._progress, self._name = buffers, progress, name or secrets.token_hex(16)
        self._cuts: Counter[Range] = Counter()
        self._lapses = 0
        self._cut_bytes = math.inf  # A guess, unlike a proxy's answer, so it holds for this body alone.
        self.before_bytes: Callable[[], Awaitable[None]] | None = None  # of each request, once a node has invited them
        self.after_staging: Callable[[], Awaitable[None]] | None = None  # before the request that names the pieces

    async def ask(self, attempt: Attempt, path: str, headers: Mapping[str, str] | None = None) -> bytes:
        """What the cluster has of this body."""
        request = partial(attempt.read, "GET", path, headers)
        return await (request() if self.size < self._too_large(attempt) else _past_unfit(request))

    async def put(self, attempt: Attempt, path: str, offset: int = 0) -> bytes:
        """Waits to be invited, so that a refusal or a queue costs no bytes."""
        return await self.send(attempt, "PUT", path, BYTES, offset, expects=True)

    async def send(
        self,
        attempt: Attempt,
        method: str,
        path: str,
        headers: Mapping[str, str],
        offset: int = 0,
        expects: bool = False,
    ) -> bytes:
        """Makes the request with the bytes from `offset` on, and returns the answer."""
        while True:
            try:
                if self.size - offset < self._too_large(attempt):
                    return await self._request(attempt, method, path, headers, (offset, self.size), expects)
                await self._stage(attempt, offset)
                if self.after_staging:
                    await self.after_staging()
                self.furthest, staged = self.size, Staged(self._name, offset, self.size)
                return await _past_unfit(partial(attempt.read, method, path, {**headers, STAGED_HEADER: str(staged)}))
            except _TryAgain:
                continue

    async def _request(
        self, attempt: Attempt, method: str, path: str, headers: Mapping[str, str], part: Range, expects: bool = False
    ) -> bytes:
        size = part[1] - part[0]
        if not size:
            self.furthest = self.size
            return await attempt.read(method, path, headers)
        expects = expects and attempt.may_expect()
        try:
            headers = {**headers, "Content-Length": str(size)}
            return await attempt.read(method, path, headers, data=self._stream(attempt, part), expect100=expects)
        except TurnedAway as error:
            if error.status == 417 and expects:
                attempt.stop_expecting()
            elif error.status in LIMIT_STATUSES and size > SMALLEST_PIECE_BYTES:
                attempt.link.refused_bytes = min(attempt.link.refused_bytes, size)
            else:
                raise
            raise _TryAgain from None
        except (aiohttp.ClientError, ConnectionError) as error:
            if size > SMALLEST_PIECE_BYTES and not isinstance(error, UNCONNECTED):
                await self._note_cut(attempt, part)
            raise
        except TimeoutError:
            if attempt.has_lapsed and size > SLOW_PIECE_BYTES and self.furthest >= part[1]:
                self._note_lapse(attempt)
            raise

    def _too_large(self, attempt: Attempt) -> float:
        return min(attempt.link.refused_bytes, self._cut_bytes)

    async def _note_cut(self, attempt: Attempt, part: Range) -> None:
        """Some proxies reset the connection of a body that is too large, and say nothing."""
        self._cuts[part] += 1
        if self._cuts[part] >= CUTS and part[1] - part[0] < self._cut_bytes:
            with suppress(ExactMergeError, aiohttp.ClientError, OSError):
                await attempt.read("GET", "/live")  # If this is cut too, it is an outage.
                self._cut_bytes = min(self._cut_bytes, part[1] - part[0])
                attempt.touch(advanced=True)

    def _note_lapse(self, attempt: Attempt) -> None:
        """Bytes in a proxy's buffers cannot be seen to move, so only the answers to small pieces show progress."""
        self._lapses += 1
        if self._lapses >= LAPSES and self._cut_bytes > 2 * SLOW_PIECE_BYTES:
            self._cut_bytes = 2 * SLOW_PIECE_BYTES
            attempt.touch(advanced=True)

    async def _stage(self, attempt: Attempt, offset: int) -> None:
        path, step = f"/v1/staged/{self._name}", PIECE_BYTES
        while step >= self._too_large(attempt):
            step //= 2
        missing = gaps(parse(await self.ask(attempt, path), list[Range]), offset, self.size)
        missing_bytes = sum(end - start for start, end in missing)
        attempt.touch(advanced=missing_bytes < self._least_missing)
        self._least_missing = min(self._least_missing, missing_bytes)
        pieces = ((at, min(at + step, end)) for start, end in missing for at in range(start, end, step))

        async def lane(beside: Attempt) -> None:
            for piece in pieces:
                await _past_unfit(partial(self._request, beside, "PUT", f"{path}?offset={piece[0]}", BYTES, piece))

        await together(lane(attempt.fork()) for _ in range(LANES))

    async def _stream(self, attempt: Attempt, part: Range) -> AsyncIterator[Buffer]:
        position = part[0]
        if self.before_bytes:
            attempt.sending(advanced=False)
            await self.before_bytes()
        for block in blocks(self._buffers, *part):
            position += len(block)
            gained = position - self.furthest
            attempt.sending(advanced=gained > 0)
            if gained > 0:
                self.furthest = position
                if self._progress:
                    self._progress(gained)
            yield block


class _TryAgain(Exception):
    """Something was learnt about the link, so the same attempt can do better."""
