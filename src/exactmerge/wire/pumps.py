"""The threads that serve a node's sockets, and the connections that are open on them."""

import asyncio
import os
import socket
import threading
from itertools import cycle
from pathlib import Path

from exactmerge.errors import Refused
from exactmerge.wire import _pump
from exactmerge.wire.transport import Transport

MOST_THREADS = 4


class Pumps:
    """Belongs to the running event loop. With `tls` (the CA, certificate and key) every connection uses TLS."""

    def __init__(self, tls: tuple[Path, Path, Path] | None) -> None:
        try:
            self._context = _pump.context(*map(os.fsencode, tls)) if tls else None
        except OSError as error:
            raise Refused(f"cannot use {error}") from error
        self._loop = asyncio.get_running_loop()
        self._open: set[Transport] = set()
        self._none_open = asyncio.Event()
        count = max(1, min(MOST_THREADS, len(os.sched_getaffinity(0)) // 2))
        self._pumps = dict(_pump.create() for _ in range(count))
        self._turns = cycle(self._pumps)
        self._threads = [
            threading.Thread(target=_pump.run, args=[pump], name="pump", daemon=True) for pump in self._pumps
        ]
        for (pump, answers), thread in zip(self._pumps.items(), self._threads, strict=True):
            self._loop.add_reader(answers, _pump.deliver, pump)
            thread.start()

    @property
    def uses_tls(self) -> bool:
        return self._context is not None

    def serve(self, connection: socket.socket, protocol: asyncio.Protocol, host: str | None = None) -> None:
        """Take over a connected socket. `host` is whom it was made to; without one, it was accepted."""
        pump = next(self._turns)
        try:
            connection.setblocking(False)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            link = _pump.open(pump, connection.fileno(), self._context, host)
        except OSError:
            connection.close()
            raise
        transport = Transport(pump, link, connection, protocol, self._forget)
        self._open.add(transport)
        transport.start()

    def _forget(self, transport: Transport) -> None:
        self._open.remove(transport)
        if not self._open:
            self._none_open.set()

    async def close(self) -> None:
        while self._open:
            self._none_open.clear()
            for transport in self._open:
                transport.abort()
            await self._none_open.wait()
        for (pump, answers), thread in zip(self._pumps.items(), self._threads, strict=True):
            self._loop.remove_reader(answers)
            _pump.stop(pump)
            thread.join()
