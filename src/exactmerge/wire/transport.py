"""An asyncio transport whose socket is served by a pump."""

from __future__ import annotations

import asyncio
import socket
import struct
from collections.abc import Callable
from contextlib import suppress
from typing import Any, cast

from exactmerge.formats.pack import Buffer
from exactmerge.wire import _pump
from exactmerge.wire.stalls import progress
from exactmerge.wire.strangers import Strangers

# Of bytes not yet sent. One large write may wait behind another, so that the socket never runs dry.
PAUSE_BYTES, RESUME_BYTES = 768 << 10, 512 << 10
REQUEST_S = 1.0  # for what a client wrote before its close. It wants no answer, so it hardly waits.
LINGER_S, LINGER_READ_BYTES = 5.0, 1 << 20
LINGER_STEP_S, LONGEST_LINGER_STEP_S = 0.02, 0.5  # It doubles while nothing comes, since thousands can linger at once.
RECEIVED = struct.Struct("=128xQ")  # the count of bytes in Linux's tcp_info


class Transport(asyncio.Transport):
    """It does not copy what it is given to write, so that must not change afterwards.

    There is no half-close, as HTTP needs none: the end of the other side's stream closes this side too.
    """

    def __init__(
        self,
        pump: _pump.Pump,
        link: _pump.Link,
        connection: socket.socket,
        protocol: asyncio.Protocol,
        is_accepted: bool,
        on_closed: Callable[[Transport], None],
        strangers: Strangers[Transport],
    ) -> None:
        super().__init__()
        self._pump, self._link, self._socket, self._on_closed = pump, link, connection, on_closed
        self._protocol: asyncio.Protocol = protocol
        self._strangers = strangers
        self._loop, self._is_accepted = asyncio.get_running_loop(), is_accepted
        self._unsent_bytes = 0
        self._is_full = self._is_paused = self._is_asking = self._is_closing = False
        self._held: bytes | None = None  # what a read gave just after reading was paused
        self._error: Exception | None = None
        self._giving_up: asyncio.TimerHandle | None = None

    def start(self) -> None:
        try:
            self._protocol.connection_made(self)
        except Exception as error:
            self._fail(error)
            raise
        self._read()

    def set_protocol(self, protocol: asyncio.BaseProtocol) -> None:
        self._protocol = cast(asyncio.Protocol, protocol)

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        return self._socket if name == "socket" else default

    def is_closing(self) -> bool:
        return self._is_closing

    def has_received(self) -> bool:
        """Any byte, even of a handshake."""
        return any(RECEIVED.unpack(self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, RECEIVED.size)))

    def is_sending(self) -> bool:
        """Whether some of what was written has yet to reach the other side."""
        _, is_waiting = progress(self._socket)
        return is_waiting or self._unsent_bytes > 0

    def note_request(self, is_under_way: bool) -> None:
        self._strangers.note_request(self, is_under_way)

    def note_token(self) -> None:
        """The caller has shown a valid one, so this connection never gives way to another."""
        self._strangers.forget(self)

    def pause_reading(self) -> None:
        self._is_paused = True

    def resume_reading(self) -> None:
        self._is_paused = False
        if self._held is None:
            self._read()
        else:
            self._loop.call_soon(self._received, self._held)
            self._held, self._is_asking = None, True

    def _read(self) -> None:
        if self._error and self._is_paused:  # No read would come to the end of the stream.
            self.abort()
        elif not (self._is_asking or self._is_paused or self.is_closing()):
            self._is_asking = True
            _pump.read(self._pump, self._link, self._received)

    def _received(self, data: bytes | ConnectionError) -> None:
        if isinstance(data, ConnectionError):
            self._fail(data)
        elif self._is_paused:
            self._held = data
        elif not data:
            self.close()
        elif not self.is_closing():
            try:
                self._protocol.data_received(data)
            except Exception as error:
                self._fail(error)
                raise
        self._is_asking = False
        self._read()

    def get_write_buffer_size(self) -> int:
        return self._unsent_bytes

    def write(self, data: Buffer) -> None:
        if self.is_closing():
            return
        _pump.write(self._pump, self._link, self._sent, data)
        self._unsent_bytes += memoryview(data).nbytes
        if self._unsent_bytes > PAUSE_BYTES and not self._is_full:
            self._is_full = True
            self._protocol.pause_writing()

    def after_sending(self, then: Callable[[], object]) -> None:
        """Calls back once the socket has all that was written so far."""
        if not self.is_closing():
            _pump.write(self._pump, self._link, lambda _: then(), b"")

    def _sent(self, size: int | ConnectionError) -> None:
        if isinstance(size, ConnectionError):
            self._error = self._error or size
            self._read()  # The other side may have said why it stopped listening.
            return
        self._unsent_bytes -= size
        if self._unsent_bytes <= RESUME_BYTES and self._is_full:
            self._is_full = False
            self._protocol.resume_writing()

    def close(self) -> None:
        """What was written is still sent, unless the other side takes too long over it."""
        if not self.is_closing():
            self._is_closing = True
            if not self._is_accepted:
                self._give_up_after(REQUEST_S)
            _pump.close(self._pump, self._link, self._closed)

    def abort(self) -> None:
        # It fails the writes that a close waits for, and keeps TLS from calling a cut stream complete.
        with suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)
        self.close()

    def drop(self) -> None:
        """For a caller that has stalled. A reset frees what the kernel still holds for it."""
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        self._fail(ConnectionError("the caller has stalled"))

    def _give_up_after(self, seconds: float) -> None:
        if self._giving_up:
            self._giving_up.cancel()
        self._giving_up = self._loop.call_later(seconds, self.abort)

    def _fail(self, error: Exception) -> None:
        self._error = self._error or error
        self.abort()

    def _closed(self, _: int) -> None:
        if self._is_accepted and self._discard() is not None:
            # A closed socket answers further bytes with a reset, which would destroy the reply on its way.
            with suppress(OSError):
                self._socket.shutdown(socket.SHUT_WR)
            self._give_up_after(LINGER_S)
            self._loop.call_later(LINGER_STEP_S, self._linger, LINGER_STEP_S)
        else:
            self._release()
        protocol, self._protocol = self._protocol, asyncio.Protocol()  # They refer to each other.
        protocol.connection_lost(self._error)

    def _linger(self, step_s: float) -> None:
        """By the clock, since uvloop drops a reader without calling it when its socket is reset."""
        if (size := self._discard()) is None:
            return self._release()
        step_s = LINGER_STEP_S if size else min(2 * step_s, LONGEST_LINGER_STEP_S)
        self._loop.call_later(step_s, self._linger, step_s)

    def _discard(self) -> int | None:
        """The number of bytes that had come, or None if the other side will send no more."""
        try:
            return len(self._socket.recv(LINGER_READ_BYTES)) or None
        except OSError as error:
            return 0 if isinstance(error, BlockingIOError) else None

    def _release(self) -> None:
        if self._giving_up:
            self._giving_up.cancel()
        self._socket.close()
        self._on_closed(self)
