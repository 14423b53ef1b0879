"""Fetches pieces of immutable files from several nodes at once, and checks each against its hash."""

import asyncio
import mmap
import statistics
from collections import deque
from collections.abc import Awaitable, Callable, Iterable
from typing import NamedTuple

from blake3 import blake3

from exactmerge.client.http.attempt import Attempt, Unusable
from exactmerge.client.http.caches import CachedPath, with_option
from exactmerge.client.http.renewing import Renewer
from exactmerge.client.http.tasks import Progress as Progress
from exactmerge.client.http.tasks import together as together
from exactmerge.client.http.transport import Transport
from exactmerge.errors import Damaged, Unavailable
from exactmerge.formats.pack import Buffer
from exactmerge.limits import MIB

LANES = 4
LANES_AHEAD = 1  # A busy node shares itself among its connections, and uploads may be waiting beside these.
LANE_BYTES = MIB // 4  # Fewer come sooner on a connection that is open than a further one could shake hands.
RUN_BYTES, LONGEST_RUN_BYTES = 4 * MIB, 16 * MIB
RUNS_LEFT = 16  # A request longer than RUN_BYTES is at most one in this many of the bytes still to ask for.
WINDOW_BYTES = 384 * MIB
MAP_BYTES = 16 * MIB
REVIEW_S = 1.0
SECOND_CHANCES = 2  # times in one request that fetching a damaged piece again counts as progress
SLOWER = 2  # how many times slower than usual a request must be to be moved
LAGGING = 0.8  # of the usual rate; a lane that is slower than this takes its next request to another node


class Span(NamedTuple):
    """One piece, and where it is served."""

    kind: str  # the name of its file
    item: int  # the number of its matrix or fixed chunk
    path: str
    offset: int
    size: int
    hash: str  # empty if the caller checks what it makes of the bytes


# Gets each checked piece as buffers to put end to end, in no fixed order. Its lane waits for it.
Receiver = Callable[[Span, list[Buffer]], Awaitable[None]]


def coalesce(spans: Iterable[Span], run_bytes: int = RUN_BYTES) -> list[list[Span]]:
    """Neighbours in a file share a request. Requests are in the order in which their first piece was asked for.

    Each request idles its connection for a round trip, so early ones are long. Late ones are short, so that the
    lanes end together.
    """
    spans = list(spans)
    left = sum(span.size for span in spans)
    runs: list[list[Span]] = []
    growing: dict[str, list[Span]] = {}
    for span in spans:
        run = growing.get(span.path)
        end = span.offset + span.size
        longest = max(run_bytes, min(left // RUNS_LEFT, LONGEST_RUN_BYTES))
        left -= span.size
        if run and run[-1].offset + run[-1].size == span.offset and end - run[0].offset <= longest:
            run.append(span)
        else:
            growing[span.path] = [span]
            runs.append(growing[span.path])
    return runs


def _room(size: int) -> memoryview:
    """The heap reuses pages, and touching fresh ones costs more than receiving does.

    A large piece gets fresh ones either way, and a map is at least not filled first.
    """
    return memoryview(bytearray(size) if size < MAP_BYTES else mmap.mmap(-1, size, mmap.MAP_PRIVATE))


class _Run:
    """One range request. Whatever has arrived stays when it moves to another node."""

    def __init__(self, spans: list[Span], keep: bool, progress: Progress | None, whole: bool = False) -> None:
        self.spans, self._path = spans, CachedPath(spans[0].path)
        self.end = spans[-1].offset + spans[-1].size
        self.position = self._shown = self._furthest = spans[0].offset
        self.size = self.end - self.position
        self.pieces: asyncio.Queue[list[Buffer]] = asyncio.Queue()
        self._taken = 0
        self.attempt: Attempt | None = None
        self._keep, self._progress, self._whole = keep, progress, whole
        self._second_chances = SECOND_CHANCES
        self._hasher = blake3()
        self._buffers: list[Buffer] = []

    async def fetch(self, attempt: Attempt) -> None:
        self.attempt = attempt
        self._take(memoryview(b""))  # Empty pieces need no request.
        while self.position < self.end:
            began_at = self.position
            try:
                with self._path.tried_by(attempt) as path:
                    await self._request(attempt, path)
            except Damaged:
                # If the piece was begun elsewhere, this node may be the only good one. So it gets to send all of it.
                if self.position >= began_at:
                    raise

    async def _request(self, attempt: Attempt, path: str) -> None:
        """The range goes in a header, so that a cache can share the file, or in the URL if a proxy drops that."""
        wanted, is_in_url = f"{self.position}-{self.end - 1}", attempt.link.drops_ranges
        asked = (with_option(path, f"range={wanted}"), {}) if is_in_url else (path, {"Range": f"bytes={wanted}"})
        async with attempt.request("GET", *asked) as response:
            if response.status != 200:
                is_wanted = response.headers.get("Content-Range", "").startswith(f"bytes {wanted}/")
            elif is_in_url or self.position == 0:
                is_wanted = self.position == 0 or response.content_length in (None, self.end - self.position)
            else:
                attempt.link.drops_ranges = True
                return
            if not is_wanted:
                raise Unusable("the answer is not the range that was asked for; a proxy must pass on Range headers")
            while self.position < self.end:
                chunk, _ = await response.content.readchunk()  # Unlike readany, it does not copy to join buffers.
                if not chunk and response.content.at_eof():
                    raise Unavailable("the answer was cut short")
                self._take(memoryview(chunk))
                attempt.touch(advanced=self.position > self._furthest)
                self._furthest = max(self._furthest, self.position)
                if self._progress and self.position > self._shown:
                    self._progress(self.position - self._shown)
                    self._shown = self.position

    def _take(self, data: memoryview) -> None:
        while self._taken < len(self.spans):
            span = self.spans[self._taken]
            missing = span.offset + span.size - self.position
            part, data = data[:missing], data[missing:]
            self._hasher.update(part)
            self.position += len(part)
            if self._whole and span.size:
                if not self._buffers:
                    self._buffers.append(_room(span.size))
                memoryview(self._buffers[0])[span.size - missing :][: len(part)] = part
            elif self._keep:
                self._buffers.append(part)
            if len(part) < missing:
                return
            buffers, found = self._buffers, self._hasher.hexdigest()
            self._hasher, self._buffers = blake3(), []
            if span.hash not in ("", found):
                self.position = span.offset
                if self._second_chances:
                    self._furthest, self._second_chances = span.offset, self._second_chances - 1
                raise Damaged(f"piece {span.item} of file {span.kind} does not match its hash")
            self._taken += 1
            self.pieces.put_nowait(buffers)

    async def hand_on(self, receive: Receiver) -> None:
        """Each piece as soon as it is whole. On a slow link, a request's last byte comes seconds after its first."""
        for span in self.spans:
            await receive(span, await self.pieces.get())


class _Download:
    def __init__(self, transport: Transport, runs: Iterable[_Run], receive: Receiver | None, lanes: int) -> None:
        self._transport, self._receive = transport, receive
        self.renewer = Renewer(transport)
        self._unused_lanes = iter(range(lanes, len(transport.nodes.urls)))
        self._waiting = deque(runs)
        self._active: dict[_Run, int] = {}  # oldest first, with the bytes handed out before it
        self._handed_out = 0
        self._idle_lanes = 0
        self._rates: deque[float] = deque(maxlen=2 * LANES)
        self._moved_on = asyncio.Event()

    async def lane(self, number: int) -> None:
        """Lanes take a request whenever they finish one, so a slow node gets few.

        That evens out only this site's nodes. Leaving the slower of them for untried ones evens out the cluster.
        """
        clock = asyncio.get_running_loop().time

        async def fetch(run: _Run) -> None:
            nonlocal number
            began_at = clock()
            await self._transport.call(run.fetch, lane=number)
            self.renewer.note_date(run.attempt.date if run.attempt else "")
            self._rates.append(run.size / max(clock() - began_at, 1e-3))
            if len(self._rates) > 2 and self._rates[-1] < LAGGING * statistics.median(self._rates):
                number = next(self._unused_lanes, number)
            del self._active[run]
            self._moved_on.set()

        while self._waiting:
            # Receivers may hold pieces until their fellows come, so running far ahead would cost memory.
            if self._active and self._handed_out - next(iter(self._active.values())) > WINDOW_BYTES:
                self._idle_lanes += 1
                self._moved_on.clear()
                await self._moved_on.wait()
                self._idle_lanes -= 1
                continue
            run = self._waiting.popleft()
            self._active[run] = self._handed_out
            self._handed_out += run.size
            await (together([fetch(run), run.hand_on(self._receive)]) if self._receive else fetch(run))
        self._idle_lanes += 1

    async def review(self) -> None:
        """Move a request that holds up the rest to another node.

        Asking a second node for the same bytes would halve a slow site's own link. A move goes on from the
        last byte, and is made only if lanes are idle and this request is far slower than this link has been.
        """
        interval_s = REVIEW_S
        while True:
            before = [(run, run.attempt, run.position) for run in self._active] if self._idle_lanes else []
            await asyncio.sleep(interval_s if before else REVIEW_S / 4)
            for run, attempt, position in before:
                gained = run.position - position
                slow = self._rates and SLOWER * gained < interval_s * statistics.median(self._rates)
                if slow and attempt and attempt is run.attempt and run.end - run.position > gained:
                    attempt.abandon()
                    interval_s *= 2  # If the next node is as slow, they all are.


async def download(
    transport: Transport,
    spans: Iterable[Span],
    receive: Receiver | None = None,
    lanes: int = LANES,
    progress: Progress | None = None,
    whole: bool = False,
) -> None:
    """Fetch and check every span. Without `receive` the bytes are checked and not kept.

    With `whole`, each piece comes as one buffer, in half the memory that joining it afterwards would take.
    """
    runs = [_Run(run, receive is not None, progress, whole) for run in coalesce(spans)]
    job = _Download(transport, runs, receive, lanes)
    lanes = min(lanes, len(runs), 1 + sum(run.size for run in runs) // LANE_BYTES)
    del runs
    async with job.renewer:
        if lanes <= 1:
            return await job.lane(0)
        review = asyncio.create_task(job.review())
        try:
            await together(job.lane(number) for number in range(lanes))
        finally:
            review.cancel()
