"""Sees a body leave a connection's buffers. They take megabytes at once, which a slow link needs minutes for."""

import asyncio
import fcntl
import socket
import struct
import sys
import termios
from contextlib import suppress

SO_NWRITE = 0x1024  # macOS's number for it


def unsent_bytes(transport: asyncio.Transport) -> int:
    """That the kernel holds, and the other end has not acknowledged."""
    if (own := transport.get_extra_info("socket")) is None:
        raise ConnectionError("the connection is closed")
    if sys.platform == "darwin":
        return int(own.getsockopt(socket.SOL_SOCKET, SO_NWRITE))
    return int(struct.unpack("i", fcntl.ioctl(own.fileno(), termios.TIOCOUTQ, bytes(4)))[0])


class Outflow:
    def __init__(self, transport: asyncio.Transport) -> None:
        self._transport = transport
        self._unsent: int | None = None

    def abort_if_hung_up(self) -> None:
        """asyncio reports the other side's close only once it has sent all that it holds, which may be never."""
        if self._transport.is_closing():
            with suppress(AttributeError):  # It has let go of its socket already.
                if self._transport.get_write_buffer_size():
                    self._transport.abort()

    def has_moved(self) -> bool:
        """Since the last call."""
        if self._transport.is_closing():
            return False
        before = self._unsent
        with suppress(OSError, ValueError):  # Under TLS, the socket is closed a moment before its transport.
            self._unsent = unsent_bytes(self._transport) + self._transport.get_write_buffer_size()
        return before not in (None, self._unsent)
