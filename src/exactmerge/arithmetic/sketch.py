"""Whether an adapter that claims to be fresh goes on from an earlier one. journal/signed-starts.md has figures.

The same seed gives a fresh adapter the same A, and the same data a like B. A resumed one holds the last B and more.
"""

from collections.abc import Sequence

import numpy as np

from exactmerge.arithmetic.types import BFLOAT16, Array, Factors
from exactmerge.errors import Refused

MATRICES, B_VALUES, A_VALUES = 2, 192, 64
LEAST_COSINE = 0.4
LEAST_HELD, LEAST_GROWTH = 0.7, 1.15  # of the last B: its coefficient in the new one, and the ratio of their norms
# The last steps of a schedule move B little, and onward. The same training again moves it as little, but sideways.
FEW_STEPS, LEAST_ONWARD = 0.03, 0.3  # the move, relative to the last B, and its cosine with that
# Along the last B. At a very low rate the same training again gains up to 0.001.
LEAST_GAIN = 0.0015


def _spread(factor: Array, count: int) -> Array:
    """The same places for the same shape, in every release."""
    places = np.arange(count) * 2654435761 % factor.size
    values: Array = factor[np.unravel_index(places, factor.shape)]
    return values


def _read(sketch: bytes) -> tuple[Array, Array]:
    values = np.frombuffer(sketch, BFLOAT16).astype(np.float64).reshape(-1, B_VALUES + A_VALUES)
    return values[:, :B_VALUES], values[:, B_VALUES:]


def _are_alike(one: Array, other: Array) -> bool:
    return bool(np.vdot(one, other) > LEAST_COSINE * np.linalg.norm(one) * np.linalg.norm(other))


def _goes_on(b: Array, last: Array) -> bool:
    size, move = np.linalg.norm(last), np.linalg.norm(b - last)
    if move <= FEW_STEPS * size:
        least = max(LEAST_ONWARD * move, LEAST_GAIN * size)
        return bool(size * least < np.vdot(b - last, last))
    return bool(np.vdot(b, last) >= LEAST_HELD * size**2 and np.linalg.norm(b) >= LEAST_GROWTH * size)


class Sketch:
    """1 KB of an upload's first fresh matrices."""

    def __init__(self) -> None:
        self._rows: list[bytes] = []

    def add(self, factors: Factors) -> None:
        if not factors.start_rank and len(self._rows) < MATRICES:
            values = np.hstack([_spread(factors.b, B_VALUES), _spread(factors.a, A_VALUES)])
            self._rows.append(values.astype(BFLOAT16).tobytes())

    def __bytes__(self) -> bytes:
        return b"".join(self._rows)

    def check(self, last: bytes, round: int) -> None:
        if not self._has_the_seed_of(last):
            return
        (b, _), (last_b, _) = _read(bytes(self)), _read(last)
        if _goes_on(b, last_b) and _are_alike(b, last_b):
            raise Refused(
                f"the factors hold this site's upload of round {round} and more, so that update would count again. "
                "A Trainer does this when it resumes an earlier round's checkpoint: train again with an empty "
                "output_dir. Only if nothing was resumed, and a fresh adapter from the same seed was trained longer "
                "or at a higher rate than in that round, push with --assume-start (assume_start=True)",
                "wrong_start",
            )

    def check_older(self, sent: Sequence[tuple[bytes, int]]) -> None:
        """`sent` has the sketches and rounds of the site's fresh adapters, in turn.

        A site that keeps its seed is judged by the last alone. Once it has rightly begun to train longer, every adapter
        looks like an early one resumed.
        """
        if sent and not self._has_the_seed_of(sent[-1][0]):
            for older, round in sent[:-1]:
                self.check(older, round)

    def _has_the_seed_of(self, other: bytes) -> bool:
        return len(other) == len(own := bytes(self)) and _are_alike(_read(own)[1], _read(other)[1])
