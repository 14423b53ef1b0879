"""In a rush, a few uploads at full speed let the merge begin at once. One that its own link holds back makes way."""

import asyncio
import time
from collections.abc import Callable

from exactmerge import limits
from exactmerge.store.meter import Meter

PLACES = 12
LARGE_COPIES = 7  # A node has room for one more of these than it sends out.
LARGE_BYTES = 32 * limits.MIB
SLOW_S = 0.2  # for one read, in one place
BUSY_SHARE = 0.5
SHORTEST_QUEUE_S, RETRIES_PER_S = 2.0, 10


def is_large(size: int) -> bool:
    return size > LARGE_BYTES


def places_for(size: int) -> int:
    """A node gets few large uploads, and nothing of them is merged until the first has ended."""
    return 2 if is_large(size) else 1


def queue_s(waiting: int, nodes: int) -> float:
    """How long an upload waits before it is sent to try another node, which may have ended its own share by then."""
    return min(limits.QUEUE_S, max(SHORTEST_QUEUE_S, waiting / RETRIES_PER_S)) if nodes > 1 else limits.QUEUE_S


class Turn:
    """One upload's hold on its places. `received` knows how fast transfers from other nodes are going."""

    def __init__(self, places: int, end: Callable[[], None], received: Meter) -> None:
        self.end, self._slow_s, self._received = end, SLOW_S / places, received
        self._timer: asyncio.TimerHandle | None = None

    def watch(self, arrived: Callable[[], int]) -> None:
        """For as long as one read keeps the node waiting."""
        started, worked, before = time.monotonic(), time.thread_time(), arrived()

        def look() -> None:
            # While the event loop has no time to read, or the node's own link is full, every stream looks slow.
            waited_s, others = time.monotonic() - started, self._received.each()
            lags = others is None or (arrived() - before) / waited_s < others / 4
            if lags and time.thread_time() - worked < BUSY_SHARE * waited_s:
                self.end()
            else:
                self.watch(arrived)

        self._timer = asyncio.get_running_loop().call_later(self._slow_s, look)

    def stop_watching(self) -> None:
        if self._timer:
            self._timer.cancel()
