"""What an adapter's factors alone show of its start. journal/judging-starts.md has the margins.

The rank and the lack of movement are certain, and are checked in every upload. The rest is statistical, and only for
uploads that have no proof. Training adds to a row of A and leaves what was there, so each row still shows which row it
began as. Rows are compared by their cosines, which rescaling a component does not change. An older start shows in their
signs; see signs.py. More tuning cannot make this complete; see journal/one-rule-for-starts.md.
"""

import math
from dataclasses import dataclass, replace

import numpy as np

from exactmerge.arithmetic.movement import FIRST_ROWS, Movement, movement_of
from exactmerge.arithmetic.pulled import pulled_b
from exactmerge.arithmetic.signs import Signs
from exactmerge.arithmetic.sums.differences import NEAR
from exactmerge.arithmetic.types import BFLOAT16, Array, Factors, Head
from exactmerge.errors import Refused

# Unrelated rows of length n have a cosine of about 1 / sqrt(n). A row counts as kept from this many times that.
KEPT_DEVIATIONS = 4.0
KEPT_COSINE = 0.6  # which is enough however short the rows are
QUICK_COMPONENTS = 4  # The SVD of a round can leave fewer than these as they were, in one matrix of many.
CORNER = 4  # rows of B and columns of A, which nearly always show that training has moved them
SHORT_ROW = 0.8  # A pulled row of A has length 1, and one that PEFT draws has 0.58.


def _unit(rows: Array) -> Array:
    wide = rows.astype(np.float64)
    return wide / np.maximum(np.sqrt(_dots(wide, wide)), 1e-300)[:, None]


def _dots(one: Array, other: Array) -> Array:
    dots: Array = np.einsum("ij,ij->i", one, other)
    return dots


def _least_cosine(length: int) -> float:
    return min(KEPT_DEVIATIONS / math.sqrt(length), KEPT_COSINE)


def _held(factors: Factors, b: Array, a: Array) -> tuple[float, float]:
    """The inner products of `b @ a` with the adapter's product and with itself. Mixing components changes neither."""
    b, a = b.astype(np.float64), a.astype(np.float64)
    held = factors.scale * np.vdot(b.T @ factors.b.astype(np.float64), a @ factors.a.astype(np.float64).T)
    return float(held), float(np.vdot(b.T @ b, a @ a.T))


def _holds_half(factors: Factors, b: Array, a: Array) -> bool:
    """Whether the adapter's product is at least as near to `b @ a` as to zero."""
    held, whole = _held(factors, b, a)
    return 2 * held >= whole


def multiplies_its_start(factors: Factors, head: Head, pulled_scale: float) -> bool:
    """Whether the adapter's scale was changed after the pull, with no change to the factors that makes up for it."""
    held, whole = _held(factors, head.b[:, : factors.start_rank], head.a[: factors.start_rank])
    return abs(held - whole * factors.scale / pulled_scale) < abs(held - whole)


def _row_cosines(factors: Factors, head: Head) -> Array:
    shared = min(factors.rank, factors.start_rank)
    return _dots(_unit(factors.a[:shared]), _unit(head.a[:shared]))


def _are_kept(factors: Factors, cosines: Array) -> bool:
    kept = np.abs(cosines[factors.a[: len(cosines)].any(axis=1)]) >= _least_cosine(factors.a.shape[1])
    return bool(kept.any() and 2 * kept.sum() >= len(kept))


def has_lost_its_start(factors: Factors, head: Head, cosines: Array) -> bool:
    """`cosines` are those of A's rows with their starts."""
    if _are_kept(factors, cosines):
        return False
    return not _holds_half(factors, head.b[:, : factors.start_rank], head.a[: factors.start_rank])


def repeats_the_tail(factors: Factors, head: Head) -> bool:
    """Whether the adapter holds components of the head that its base is said to hold already."""
    first = slice(factors.start_rank, min(factors.rank, head.rank, factors.start_rank + QUICK_COMPONENTS))
    b, a = head.b[:, first], head.a[first]
    if not len(a):
        return False
    rows, own = a.astype(np.float64), factors.a[first].astype(np.float64)
    if not factors.start_rank and _dots(own, own).max() < SHORT_ROW**2:
        return False  # The same seed draws the rows again that the head has grown from.
    moved = own - np.copysign(1, _dots(own, rows))[:, None] * rows  # A checkpoint has another version's signs.
    if _dots(moved, moved).max() > NEAR**2 or not b.any():
        return False
    return np.abs(_dots(_unit(factors.b[:, first].T), _unit(b.T))).min() >= 0.5 and _holds_half(factors, b, a)


def has_moved(factors: Factors, head: Head) -> bool:
    """False if the adapter is its start, with any components negated, in any dtype that it may have passed through."""
    if min(factors.rank, factors.start_rank):  # No cast moves a value so far, and this takes a tenth of the time.
        scale = abs(factors.scale)
        pairs = zip(factors.b[:CORNER, 0].tolist(), head.b[:CORNER, 0].tolist(), strict=True)
        if any(abs(abs(new) * scale - abs(old)) > 2**-7 * abs(old) + 2**-23 * scale for new, old in pairs):
            return True
    corner = replace(factors, b=factors.b[:CORNER], a=factors.a[:, :CORNER])
    return _differs(corner, Head(head.b[:CORNER], head.a[:, :CORNER])) or _differs(factors, head)


def _differs(factors: Factors, head: Head) -> bool:
    shared = min(factors.rank, factors.start_rank)
    if factors.rank < factors.start_rank or not factors.scale:
        return bool(factors.start_rank)
    if (factors.b[:, shared:].any(axis=0) & factors.a[shared:].any(axis=1)).any():
        return True
    with np.errstate(all="ignore"):
        a = head.a[:shared].astype(np.float32)
        signs = np.where(_dots(factors.a[:shared].astype(np.float32), a) < 0, np.float32(-1), np.float32(1))
        b, a = pulled_b(head, shared, factors.scale) * signs, a * signs[:, None]
        used = b.any(axis=0)
        return not any(
            np.array_equal(factors.b[:, :shared], b.astype(dtype).astype(factors.b.dtype))
            and np.array_equal(factors.a[:shared][used], a[used].astype(dtype).astype(factors.a.dtype))
            for dtype in (np.float32, np.float16, BFLOAT16)
        )


@dataclass
class Ancestry:
    """Judges one upload. Give it each record, then call `finish`. The records' values must be finite."""

    version: int  # that the upload claims to have started from
    vouched: bool  # it was pushed with --assume-start
    verified: bool = False  # it has proof of its start
    _moved: bool = False

    def __post_init__(self) -> None:
        self._signs = Signs(self.version)

    def add(
        self,
        matrix: int,
        factors: Factors,
        head: Head,
        module: str,
        whole: bool = False,
        movement: Movement | None = None,
    ) -> None:
        """A tensor that is trained `whole` is sent as its change, which shows nothing of its start."""
        if factors.start_rank and not self.verified:
            self._add_rows(matrix, factors, head, module, movement or movement_of(factors, head))
        if (
            not self.vouched
            and factors.rank < factors.start_rank
            and head.b[:, factors.rank : factors.start_rank].any()
        ):
            raise Refused(
                f"{module}: the factors have rank {factors.rank}, but their start has rank {factors.start_rank}, so "
                "merging them would erase the rest of it. To change rank, start from the new rank and train that. "
                "To drop those components on purpose, push with assume_start=True",
                "wrong_start",
            )
        if not (whole or self.verified) and repeats_the_tail(factors, head):
            self._check_tail(factors, module)
        self._moved = self._moved or has_moved(factors, head)

    def _check_tail(self, factors: Factors, module: str) -> None:
        is_sure = factors.start_rank > 0 or factors.rank >= QUICK_COMPONENTS
        if is_sure or not self.vouched:
            doubt = ". At so low a rank a fresh adapter from an earlier round's seed can look the same: then change "
            raise Refused(
                f"{module}: the factors come from a pull at a higher rank or with more targets, so earlier rounds "
                "would count twice. Push them with the start that they were trained from"
                + ("" if is_sure else f"{doubt}the seed, or push with --assume-start"),
                "wrong_start",
            )

    def _add_rows(self, matrix: int, factors: Factors, head: Head, module: str, movement: Movement) -> None:
        shared = min(factors.rank, factors.start_rank)
        if movement.first_rows <= min(shared, FIRST_ROWS) * NEAR**2:  # as after nearly all training
            self._signs.add(matrix, [1.0] * min(shared, FIRST_ROWS))
            return
        cosines = _row_cosines(factors, head)
        if has_lost_its_start(factors, head, cosines):
            raise Refused(
                f"{module}: the factors did not start from those of version {self.version}, so merging them would "
                "erase earlier rounds. The adapter was made afresh from the pulled config, or resumed from an old "
                "checkpoint, or PEFT did not load these factors (it then warns of missing adapter keys). Train again "
                "from the pulled adapter, loaded with PeftModel.from_pretrained",
                "wrong_start",
            )
        self._signs.add(matrix, cosines.tolist())

    def _check_signs_of(self, version: int, is_sure: bool) -> None:
        if is_sure or not self.vouched:
            way_out = "" if is_sure else ". So few rows can mislead: if nothing was resumed, push with --assume-start"
            raise Refused(
                f"the factors descend from version {version}, not from version {self.version}, so an old update would "
                "count again. A Trainer does this when it resumes an earlier round's checkpoint. Train again from the "
                f"pulled adapter, with an empty output_dir{way_out}",
                "wrong_start",
            )

    def finish(self) -> None:
        if earlier := self._signs.earlier_start():
            self._check_signs_of(*earlier)
        if not (self._moved or self.vouched):
            raise Refused(
                "the adapter did not move from its start, so it would only dilute the other sites' updates. Check "
                "that it was loaded with is_trainable=True and that training ran. To send no change on purpose, "
                "push with --assume-start (assume_start=True)",
                "untrained",
            )
