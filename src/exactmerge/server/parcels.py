"""Objects with large arrays, sent between two processes of one node. Only the kernel copies the arrays."""

import io
import pickle
import socket
import struct
from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np

from exactmerge.arithmetic.panels import aligned
from exactmerge.arithmetic.types import BFLOAT16, Array

LARGE_BYTES = 1 << 18  # A smaller array is copied sooner than a thread gets the interpreter's lock back.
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


def _patiently(move: Callable[[], int], on_silence: Callable[[], object]) -> int:
    """Each time that the link's own timeout passes, `on_silence` may end the wait by raising."""
    while True:
        try:
            return move()
        except BlockingIOError:
            on_silence()


def send(link: socket.socket, value: object, on_silence: Callable[[], object] = object) -> None:
    large: list[memoryview] = []

    def is_small(buffer: pickle.PickleBuffer) -> bool:
        if len(raw := buffer.raw()) >= LARGE_BYTES:
            large.append(raw)
        return len(raw) < LARGE_BYTES

    _Pickler(rest := io.BytesIO(), protocol=5, buffer_callback=is_small).dump(value)
    lead = pickle.dumps((rest.getvalue(), [len(part) for part in large]))
    unsent = [memoryview((_SIZE.pack(len(lead)) + lead).ljust(FIRST_BYTES)), *large]
    while unsent:
        count = _patiently(partial(link.sendmsg, unsent[:MOST_BUFFERS]), on_silence)
        while unsent and count >= len(unsent[0]):
            count -= len(unsent.pop(0))
        if count:
            unsent[0] = unsent[0][count:]


def receive(link: socket.socket, on_silence: Callable[[], object] = object) -> Any:
    def take(size: int) -> Array:
        unfilled = (taken := aligned((size,), np.uint8)).data
        while unfilled:
            if not (count := _patiently(partial(link.recv_into, unfilled, 0, socket.MSG_WAITALL), on_silence)):
                raise ConnectionError("the other process has ended")
            unfilled = unfilled[count:]
        return taken

    first = take(FIRST_BYTES).data
    more = take(max(0, _SIZE.size + _SIZE.unpack_from(first)[0] - FIRST_BYTES)).data
    rest, sizes = pickle.loads(b"".join((first[_SIZE.size :], more)))
    return pickle.loads(rest, buffers=list(map(take, sizes)))
