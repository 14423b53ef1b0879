"""Objects with large arrays, sent between two processes of one node. Only the kernel copies the arrays."""

import io
import pickle
import socket
import struct
from collections.abc import Callable, Iterable
from typing import Any

import numpy as np

from exactmerge.arithmetic.panels import aligned
from exactmerge.arithmetic.types import BFLOAT16

LARGE_BYTES = 1 << 15  # A smaller array is copied sooner than it gets a buffer of its own.
FIRST_BYTES = 8 << 10  # Every parcel has at least these, so a small one takes one call to receive.
MOST_BUFFERS = 1024  # that one call of the system takes
_SIZE = struct.Struct("=Q")


class _Pickler(pickle.Pickler):
    def reducer_override(self, value: Any) -> Any:
        """For the two kinds of buffer that pickle would refuse, or copy."""
        if isinstance(value, memoryview):
            return memoryview, (pickle.PickleBuffer(value),)
        if isinstance(value, np.ndarray) and value.dtype == BFLOAT16:
            return np.ndarray.view, (value.view(np.uint16), BFLOAT16)
        return NotImplemented


def _move_all(
    move: Callable[[list[memoryview]], int], buffers: Iterable[memoryview], on_silence: Callable[[], object]
) -> None:
    """Each time that the link's own timeout passes, `on_silence` may end the wait by raising."""
    left = list(filter(len, buffers))
    while left:
        try:
            count = move(left[:MOST_BUFFERS])
        except BlockingIOError:
            on_silence()
            continue
        if not count:
            raise ConnectionError("the other process has ended")
        while left and count >= len(left[0]):
            count -= len(left.pop(0))
        if count:
            left[0] = left[0][count:]


def send(link: socket.socket, value: object, on_silence: Callable[[], object] = object) -> None:
    large: list[memoryview] = []

    def is_small(buffer: pickle.PickleBuffer) -> bool:
        if len(raw := buffer.raw()) >= LARGE_BYTES:
            large.append(raw)
        return len(raw) < LARGE_BYTES

    _Pickler(rest := io.BytesIO(), protocol=5, buffer_callback=is_small).dump(value)
    lead = pickle.dumps((rest.getvalue(), [len(part) for part in large]))
    _move_all(link.sendmsg, [memoryview((_SIZE.pack(len(lead)) + lead).ljust(FIRST_BYTES)), *large], on_silence)


def receive(link: socket.socket, on_silence: Callable[[], object] = object) -> Any:
    def take(*sizes: int) -> list[memoryview]:
        taken = [aligned((size,), np.uint8).data for size in sizes]
        _move_all(lambda some: link.recvmsg_into(some, 0, socket.MSG_WAITALL)[0], taken, on_silence)
        return taken

    (first,) = take(FIRST_BYTES)
    (more,) = take(max(0, _SIZE.size + _SIZE.unpack_from(first)[0] - FIRST_BYTES))
    rest, sizes = pickle.loads(b"".join((first[_SIZE.size :], more)))
    return pickle.loads(rest, buffers=take(*sizes))
