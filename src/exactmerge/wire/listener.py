"""Accepts connections at a pace that leaves time for those already open.

A connection costs the loop half a millisecond with its request, and a TLS handshake costs a pump several.
Thousands at once would silence the node for so long that their clients gave up and connected again, and it would never
catch up. So they wait, which costs at most a file.

With TLS even a refusal is dear, so the line can last. It is then served mostly from its newest end: at the oldest,
every client is about to give up, and its handshake would be for nothing. Without TLS the newest would be probes of the
requests before them, so those connections stay in the kernel's backlog, in order. See journal/overload.md.

Once the node is crowded, callers that have shown no token give way to new ones. See strangers.py.
"""

import asyncio
import math
import socket
from collections import deque
from collections.abc import Callable
from contextlib import suppress

from exactmerge.errors import Refused
from exactmerge.wire.pumps import Pumps

BACKLOG = 4096
MOST_A_TURN = 16  # half of the sites that a turn serves, so that those who are connected already get theirs
LINED_UP_A_TURN = 256
OLDEST_EVERY = 4  # connections of a long line, so that a patient caller, such as a peer, gets in too
HANDSHAKE_S = 0.001  # left to the others, after each turn's
FULL_S = 0.02  # between looks, while as many connections are open as may be, or the pumps are behind
TCP_ESTABLISHED = 1


def _is_given_up(connection: socket.socket) -> bool:
    return connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] != TCP_ESTABLISHED


class Listener:
    def __init__(
        self,
        host: str,
        port: int,
        pumps: Pumps,
        serve: Callable[[], asyncio.Protocol],
        most_open: float = math.inf,
        crowded_at: float = math.inf,
    ) -> None:
        self._most_open, self._crowded_at, self._served, self._is_behind = most_open, crowded_at, 0, False
        self._line: deque[socket.socket] = deque()
        self._loop, self._pumps, self._serve = asyncio.get_running_loop(), pumps, serve
        try:
            family, *_, address = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0]
            self._socket = socket.create_server(address, family=family, backlog=BACKLOG)
        except OSError as error:
            raise Refused(f"cannot listen on {host} port {port}: {error.strerror}") from error
        self._socket.setblocking(False)
        self._listen()

    def close(self) -> None:
        self._loop.remove_reader(self._socket.fileno())
        self._socket.close()
        while self._line:
            self._line.pop().close()

    def _listen(self) -> None:
        if self._line:
            self._take_turn()
        elif self._socket.fileno() >= 0:
            self._loop.add_reader(self._socket.fileno(), self._take_turn)

    def _rest(self, seconds: float) -> None:
        self._loop.remove_reader(self._socket.fileno())
        self._loop.call_later(seconds, self._listen)

    def _take_turn(self) -> None:
        if self._pumps.accepted() + len(self._line) >= self._crowded_at:
            self._pumps.drop_strangers(LINED_UP_A_TURN)
        has_room, taken, tls = self._line_up(), 0, self._pumps.uses_tls
        while self._line and taken < MOST_A_TURN and not self._pumps.has_enough_handshakes:
            is_long = len(self._line) > MOST_A_TURN
            connection = self._line.pop() if is_long and self._served % OLDEST_EVERY else self._line.popleft()
            if tls and _is_given_up(connection):
                connection.close()
                continue
            taken, self._served = taken + 1, self._served + 1
            with suppress(OSError):  # It concerns only that client.
                self._pumps.serve(connection, self._serve())
        self._is_behind = taken == MOST_A_TURN
        if not taken and (self._line or not has_room):
            self._rest(FULL_S)
        elif tls:
            self._rest(HANDSHAKE_S)

    def _line_up(self) -> bool:
        """Whether there is room for more. Otherwise the kernel's backlog holds them."""
        for _ in range(LINED_UP_A_TURN):
            if self._pumps.accepted() + len(self._line) >= self._most_open:
                return False
            if len(self._line) >= MOST_A_TURN and not self._pumps.uses_tls:
                break
            try:
                connection, _ = self._socket.accept()
            except (BlockingIOError, ConnectionError):
                break
            except OSError:  # Out of descriptors or memory.
                self._pumps.drop_strangers(LINED_UP_A_TURN)
                return False
            if self._is_behind and _is_given_up(connection):
                connection.close()
            else:
                self._line.append(connection)
        return True
