"""Accepts connections at a pace that leaves time for those already open.

A TLS handshake costs a millisecond or two. Thousands at once would silence the node for so long that their clients
gave up and connected again, and it would never catch up.
"""

import asyncio
import math
import socket
from collections.abc import Callable
from contextlib import suppress

from exactmerge.errors import Refused
from exactmerge.wire.pumps import Pumps

BACKLOG = 4096
MOST_A_TURN = 16
HANDSHAKE_S = 0.001  # left to the others, after each
FULL_S = 0.02  # between looks, while as many connections are open as may be
TCP_ESTABLISHED = 1


class Listener:
    def __init__(
        self, host: str, port: int, pumps: Pumps, serve: Callable[[], asyncio.Protocol], most_open: float = math.inf
    ) -> None:
        self._most_open = most_open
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

    def _listen(self) -> None:
        if self._socket.fileno() >= 0:
            self._loop.add_reader(self._socket.fileno(), self._take_turn)

    def _rest(self, seconds: float) -> None:
        self._loop.remove_reader(self._socket.fileno())
        self._loop.call_later(seconds, self._listen)

    def _take_turn(self) -> None:
        taken, tls = 0, self._pumps.uses_tls
        while taken < (MOST_A_TURN if tls else BACKLOG):
            if self._pumps.accepted() >= self._most_open:
                return self._rest(FULL_S)
            try:
                connection, _ = self._socket.accept()
            except (BlockingIOError, ConnectionError):
                break
            except OSError:  # Out of descriptors or memory: the backlog holds the rest for a moment.
                return self._rest(0.1)
            if tls and connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] != TCP_ESTABLISHED:
                connection.close()  # Its client gave up while it waited.
                continue
            taken += 1
            with suppress(OSError):  # It concerns only that client.
                self._pumps.serve(connection, self._serve())
        if tls:
            self._rest(taken * HANDSHAKE_S)
