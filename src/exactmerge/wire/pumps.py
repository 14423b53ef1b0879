"""The threads that serve a node's sockets, and the connections that are open on them."""

import asyncio
import os
import socket
import ssl
import threading
from itertools import cycle
from pathlib import Path

from exactmerge import limits
from exactmerge.errors import Refused
from exactmerge.wire import _pump
from exactmerge.wire.stalls import StallWatch
from exactmerge.wire.strangers import Strangers
from exactmerge.wire.transport import Transport

MOST_THREADS = 4
HANDSHAKES_EACH = 24  # that may wait for one thread. Each holds up all its other connections for some milliseconds.
TCP_NOTSENT_LOWAT = 25  # Linux's number for it. Pythons that are built against old headers lack the name.
# In the kernel, for each socket. With its default of megabytes, a thousand downloads use up all that TCP may have.
UNSENT_BYTES = 256 << 10
REPLY_S = 2 * limits.IDLE_S  # for which a caller may take none of the bytes that wait for it


def _context(ca: Path, certificate: Path, key: Path) -> "_pump.Context":
    # How strictly a chain is checked depends on Python's version, and must be the same as for etcd and for clients.
    flags = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH).verify_flags
    try:
        return _pump.context(os.fsencode(ca), os.fsencode(certificate), os.fsencode(key), flags)
    except OSError as error:
        raise Refused(f"cannot use {error}") from error


class Pumps:
    """Belongs to the running event loop. With `tls` (the CA, certificate and key) every connection uses TLS."""

    def __init__(self, tls: tuple[Path, Path, Path] | None) -> None:
        self._context = _context(*tls) if tls else None
        self._for_sites: _pump.Context | None = None
        self._loop = asyncio.get_running_loop()
        self._open: set[Transport] = set()
        self._accepted: dict[Transport, StallWatch] = {}
        self._strangers = Strangers[Transport](self._loop.time, Transport.has_received, Transport.is_sending)
        self._none_open = asyncio.Event()
        self._unattended = 0  # accepted connections whose handshakes no thread has come to yet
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

    @property
    def has_enough_handshakes(self) -> bool:
        return self._unattended >= HANDSHAKES_EACH * len(self._pumps)

    def show_to_sites(self, certificate: Path, key: Path) -> None:
        """To every caller from now on but peers. Nobody is trusted for this certificate. Any thread may call it."""
        self._for_sites = _context(certificate, certificate, key)

    def accepted(self) -> int:
        """How many of the open connections were accepted."""
        return len(self._accepted)

    def drop_strangers(self, most: int) -> None:
        """Frees the places of callers that should have shown a token by now."""
        for transport in self._strangers.take_overdue(most):
            transport.drop()

    def serve(self, connection: socket.socket, protocol: asyncio.Protocol, host: str | None = None) -> Transport:
        """Take over a connected socket. `host` is whom it was made to; without one, it was accepted."""
        pump = next(self._turns)
        try:
            connection.setblocking(False)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            connection.setsockopt(socket.IPPROTO_TCP, TCP_NOTSENT_LOWAT, UNSENT_BYTES)
            link = _pump.open(pump, connection.fileno(), self._context, host, self._for_sites)
        except OSError:
            connection.close()
            raise
        transport = Transport(pump, link, connection, protocol, host is None, self._forget, self._strangers)
        self._open.add(transport)
        if host is None:
            self._accepted[transport] = StallWatch(connection, REPLY_S, transport.drop)
            self._strangers.add(transport)
        transport.start()
        if host is None and self.uses_tls:
            self._unattended += 1
            transport.after_sending(self._note_attended)  # A pump reads first, and this waits for no caller.
        return transport

    def _note_attended(self) -> None:
        self._unattended -= 1

    def _forget(self, transport: Transport) -> None:
        self._open.remove(transport)
        self._strangers.forget(transport)
        if watch := self._accepted.pop(transport, None):
            watch.cancel()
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
