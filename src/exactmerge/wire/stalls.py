"""Tells a caller that takes an answer slowly from one that has stopped. Only the kernel sees how little it takes.

TCP_USER_TIMEOUT cannot: it runs until a whole packet is acknowledged, and a small window takes one in many parts.
"""

import asyncio
import socket
import struct
from collections.abc import Callable

LOOKS = 4  # in a row without progress, which make a stall
# Of Linux's tcp_info: packets in flight, bytes acknowledged, bytes not yet sent, and the caller's window.
PROGRESS = struct.Struct("=24xI92xQ16xI80xI")


def progress(connection: socket.socket) -> tuple[tuple[int, int], bool]:
    """The bytes that the caller has taken and its window, and whether the kernel holds more for it."""
    found = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, PROGRESS.size)
    in_flight, taken, unsent, window = PROGRESS.unpack(found.ljust(PROGRESS.size))  # shorter before Linux 5.4
    return (taken, window), bool(in_flight or unsent)


class StallWatch:
    """Calls `on_stall` once bytes have waited for `limit_s`, with none taken. Cancel it before the socket closes."""

    def __init__(self, connection: socket.socket, limit_s: float, on_stall: Callable[[], None]) -> None:
        self._socket, self._step_s, self._on_stall = connection, limit_s / LOOKS, on_stall
        self._seen: tuple[int, int] | None = None  # at the last look, if bytes were waiting then
        self._idle_looks = 0
        self._look_later()

    def cancel(self) -> None:
        self._timer.cancel()

    def _look_later(self) -> None:
        self._timer = asyncio.get_running_loop().call_later(self._step_s, self._look)

    def _look(self) -> None:
        seen, is_waiting = progress(self._socket)
        # A window that opens is progress too: after lost packets, this side can wait a minute before it tries again.
        self._idle_looks = self._idle_looks + 1 if seen == self._seen else 0
        self._seen = seen if is_waiting else None
        if self._idle_looks < LOOKS:
            self._look_later()
        else:
            self._on_stall()
