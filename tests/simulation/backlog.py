"""The kernel's queue of connections, from which a node's own `Listener` takes them. Until then they cost it nothing."""

import math
from collections import deque

from exactmerge.wire import listener
from tests.simulation.network import Socket
from tests.simulation.world import Process


class _Connection:
    def __init__(self, socket: Socket) -> None:
        self.socket = socket

    def getsockopt(self, *_: int) -> list[int]:
        return [0 if self.socket.is_given_up else listener.TCP_ESTABLISHED]

    def close(self) -> None:
        self.socket.abort()


class Backlog(listener.Listener):
    """It stands for the listener's socket and for its pumps. Only a scenario with a crowd needs one."""

    has_enough_handshakes = False

    def __init__(self, process: Process, serve, uses_tls: bool) -> None:
        self._loop, self._serve, self.uses_tls = process, serve, uses_tls
        self._socket = self._pumps = self
        self._most_open, self._crowded_at, self._served, self._line = math.inf, math.inf, 0, deque()
        self._queue: deque[Socket] = deque()
        self._is_due = self._is_resting = self._is_behind = False

    @property
    def is_full(self) -> bool:
        return len(self._queue) >= listener.BACKLOG

    def add(self, socket: Socket) -> None:
        self._queue.append(socket)
        self._wake()

    def accepted(self) -> int:
        return 0

    def accept(self) -> tuple[_Connection, None]:
        if not self._queue:
            raise BlockingIOError
        return _Connection(self._queue.popleft()), None

    def serve(self, connection: _Connection, protocol) -> None:
        connection.socket.leave_backlog(protocol)

    def _rest(self, seconds: float) -> None:
        self._is_resting = True
        self._loop.call_later(seconds, self._listen)

    def _listen(self) -> None:
        self._is_resting = False
        self._wake()

    def _wake(self) -> None:
        if (self._queue or self._line) and not (self._is_due or self._is_resting):
            self._is_due = True
            self._loop.tell(self._on_readable)

    def _on_readable(self) -> None:
        self._take_turn()
        self._is_due = False
        self._wake()
