"""In a rush, a few uploads at full speed let the merge begin at once. One that its own link holds back makes way."""

import asyncio
import math
import time
from collections import deque
from collections.abc import Callable, Sequence
from typing import NamedTuple, Self

from exactmerge import limits
from exactmerge.server.store.meter import Meter

PLACES = 12
LARGE_COPIES = 7  # A node has room for one more of these than it sends out.
LARGE_BYTES = 32 * limits.MIB
LOOK_S, LOOKS = 0.2, 10
BRISK_BYTES_PER_S = 100e6
BUSY_SHARE = 0.5
SHORTEST_QUEUE_S, RETRIES_PER_S = 1.0, 10
# Only this node can read its slices, while any node can take an upload. So for each such amount that its merge is
# behind, it gives up these places for uploads and for copies.
BEHIND_BYTES, BEHIND_STEPS, BEHIND_PLACES, BEHIND_COPIES = 256 * limits.MIB, 2, 4, 2


def is_large(size: int) -> bool:
    return size > LARGE_BYTES


def places_for(size: int) -> int:
    """A node gets few large uploads, and nothing of them is merged until the first has ended."""
    return 2 if is_large(size) else 1


def priority_of(size: int) -> int:
    """The largest go first. One that began last would keep the round open long after the links had fallen idle."""
    return size if is_large(size) else 0


def queue_s(waiting: int, nodes: int) -> float:
    """How long an upload waits before it is sent to try another node, which may have ended its own share by then."""
    return min(limits.QUEUE_S, max(SHORTEST_QUEUE_S, waiting / RETRIES_PER_S)) if nodes > 1 else limits.QUEUE_S


class Look(NamedTuple):
    at: float
    loop_cpu_s: float
    own_bytes: int
    node_bytes: int


def is_held_back(looks: Sequence[Look], peers_bytes_per_s: float | None) -> bool:
    """Whether a stream's own link is why it is slow.

    While the event loop has no time to read, or the node's link is full, every stream is slow. Letting more in would
    slow them further, until all were in. So a busy node judges only over a long stretch, and against its peers.
    """

    def rates(since: Look) -> list[float]:
        return [(now - then) / (looks[-1].at - since.at) for now, then in zip(looks[-1][1:], since[1:], strict=True)]

    if len(looks) < 2:
        return False
    busy_share, own, node = rates(looks[-2])
    fair = BRISK_BYTES_PER_S / PLACES
    if busy_share < BUSY_SHARE and node < BRISK_BYTES_PER_S and (peers_bytes_per_s or math.inf) / 4 > fair:
        return own < fair
    return len(looks) > LOOKS and rates(looks[0])[1] < (peers_bytes_per_s or 0) / 4


class Turn:
    """One upload's hold on its places. `received` counts all that the node takes in."""

    def __init__(self, end: Callable[[], None], received: Meter) -> None:
        self._end, self._received, self._loop = end, received, asyncio.get_running_loop()
        self.bytes, self.is_waiting = 0, False  # kept up by the reader
        self._looks: deque[Look] = deque(maxlen=LOOKS + 1)
        self._look()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.end()

    def end(self) -> None:
        self._timer.cancel()
        self._end()

    def _look(self) -> None:
        self._timer = self._loop.call_later(LOOK_S, self._look)
        self._looks.append(Look(time.monotonic(), time.thread_time(), self.bytes, self._received.bytes))
        if self.is_waiting and is_held_back(self._looks, self._received.each()):
            self.end()
