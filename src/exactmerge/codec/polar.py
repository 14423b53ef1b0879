"""The polar code behind a syndrome: how counts are dealt into frames, and in which order the transform is sent.

Nodes and sites must agree on all of it, so it uses only integers and exactly rounded operations.
"""

import functools
import math

import numpy as np

from exactmerge.arithmetic.types import Array

LANES = 16  # The frames are a multiple of this, which fills a vector.
LONGEST_FRAME = 1 << 20  # Longer ones waste fewer bits, and take longer.
DOUBT = 1e-6  # that may be left about a bit which is not sent


def frames_for(count: int) -> tuple[int, int]:
    """Their length and number. An array of them has a frame in each column."""
    length = min(1 << ((count - 1) // LANES).bit_length(), LONGEST_FRAME)
    while 8 * (-count % (LANES * length)) > count and length > 1:  # Filling costs bits too, if only its margin.
        length //= 2
    return length, LANES * math.ceil(count / length / LANES)


@functools.lru_cache(4)
def sending_order(length: int) -> Array:
    """The rows of a transform, first those that the fewest unknown bits of a frame leave in doubt."""
    erased = np.array([DOUBT])
    while len(erased) < length:
        erased = np.concatenate([erased / (1 + np.sqrt(1 - erased)), np.sqrt(erased)])
    return np.argsort(erased, kind="stable")


@functools.lru_cache(4)
def _shuffled(length: int) -> Array:
    rows, half = np.arange(length), length.bit_length() // 2
    for odd in (0x9E3779B1, 0x85EBCA6B):
        rows = rows * odd & length - 1
        rows ^= rows >> half
    return rows


def _turned(frames: Array, way: int) -> Array:
    for number, rows in enumerate(np.array_split(frames, frames.shape[1])):
        rows[:] = np.roll(rows, way * number)
    return frames


def dealt(values: Array, filling: int = 0) -> Array:
    """Some rows and columns of a matrix move more than others, and every stretch of a frame must get its share."""
    length, count = frames_for(len(values))
    filled = np.pad(values, (0, length * count - len(values)), constant_values=filling)
    return _turned(filled.reshape(length, count).take(_shuffled(length), axis=0), 1)


def gathered(frames: Array, count: int) -> Array:
    """Undoes `dealt`, and spoils the frames."""
    places = np.empty(len(frames), np.intp)
    places[_shuffled(len(frames))] = np.arange(len(frames))
    return _turned(frames, -1).take(places, axis=0).reshape(-1)[:count]


def transform(frames: Array) -> Array:
    """In place, and of all eight bit planes at once."""
    for level in range(len(frames).bit_length() - 1):
        pairs = frames.reshape(-1, 2, frames.shape[1] << level)
        pairs[:, 0] ^= pairs[:, 1]
    return frames
