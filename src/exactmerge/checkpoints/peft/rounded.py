"""Whether extras were loaded in 16 bits and then widened. Their rounding would count as training.

A proof says so. This is for a push without one, and finds the rounding itself in the change.
See journal/rounded-extras.md.
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from exactmerge.arithmetic.types import FLOATS, Array
from exactmerge.errors import Refused
from exactmerge.formats.layout import HALVES

ROUNDING_DEVIATIONS = 5.0  # from chance, at which a change is taken to hold the start's rounding
ENTRIES_A_ROW = 8  # for each row that there is, to tell how the rows move together
MOVED_UNITS = 2  # in the last place, from which an entry's rounding is unrelated to what it has learnt


class Extra(NamedTuple):
    module: str
    trained: Array
    start: Array  # as it was pulled
    original: Callable[[], Array]  # as version 0 has it


def _flat(values: Array) -> Array:
    return values.astype(np.float64).reshape(-1)


def _share(change: Array, rounding: Array) -> tuple[float, float]:
    """How many times the change holds the rounding, and the deviation of that."""
    square = rounding @ rounding
    share = change @ rounding / square
    # Each entry's own scatter, since large weights are rounded most and may also be trained most.
    return share, np.linalg.norm((change - share * rounding) * rounding) / square


def _holds(change: Array, rounding: Array) -> bool:
    """Whether the change holds the rounding about once, and not by chance."""
    share, scatter = _share(change, rounding)
    return bool(np.count_nonzero(rounding) >= 32 and abs(share - 1) < 0.5 and share > ROUNDING_DEVIATIONS * scatter)


def _holds_somehow(change: Array, rounding: Array, shape: tuple[int, ...]) -> bool:
    """The few rows of a head move against each other, and their rounding does not. So they are also weighed apart."""
    if _holds(change, rounding):
        return True
    if len(shape) != 2 or shape[0] * ENTRIES_A_ROW > shape[1] or not (np.isfinite(change).all() and change.any()):
        return False
    sizes, ways = np.linalg.eigh((rows := change.reshape(shape)) @ rows.T)
    evening = ways.T / np.sqrt(sizes.clip(1e-6 * sizes[-1]))[:, None]
    return _holds((evening @ rows).ravel(), (evening @ rounding.reshape(shape)).ravel())


def _only_follows(change: Array, rounding: Array, learnt: Array, unit: Array) -> bool:
    """Whether the change clearly lacks that part of the rounding which is unrelated to what was learnt.

    A few steps of Adam move all entries about equally far. Among entries of one unit, the rounding then follows the
    sign of what was learnt, and so does more training.
    """
    pair = np.stack([change, rounding], axis=1)
    for among in (unit == size for size in np.unique(unit[np.isfinite(unit)])):
        taught = np.stack([learnt[among], np.sign(learnt[among])], axis=1)
        pair[among] -= taught @ np.linalg.lstsq(taught, pair[among])[0]
    share, scatter = _share(*pair.T)
    return bool(share < 0.5 and share + ROUNDING_DEVIATIONS * scatter < 1)


def _shows_rounding(extra: Extra, half: str) -> bool:
    """An entry has no say if its original was a 16-bit value that it is still close to.

    Its rounding is then just minus what it has learnt, which a site that trains against the others also sends.
    """
    before, dtype = _flat(extra.start), FLOATS[half]
    change, rounding = _flat(extra.trained) - before, _flat(extra.start.astype(dtype)) - before
    if not _holds_somehow(change, rounding, extra.trained.shape):
        return False
    first, unit = _flat(extra.original()), np.abs(_flat(np.spacing(before.astype(dtype))))
    telling = (_flat(first.astype(dtype)) != first) | (np.abs(before - first) > MOVED_UNITS * unit)
    if not _holds_somehow(change, rounding * telling, extra.trained.shape):
        return False
    return not _only_follows(*(values[telling] for values in (change, rounding, before - first, unit)))


@np.errstate(all="ignore")  # Values that are not finite are refused with the rest of the upload's.
def check_not_rounded(extra: Extra) -> None:
    """`whole_factors` allows for the dtype that was saved, so only an extra that is saved wide is judged."""
    for half in HALVES if extra.trained.itemsize >= 4 else ():
        if _shows_rounding(extra, half):
            raise Refused(
                f"{extra.module} has been through {FLOATS[half]} before it was trained, and was not pulled in that. "
                "The rounding would count as training. Train under `exactmerge run`, which leaves it out, or load the "
                'base with dtype="auto". Only if it was loaded so, push with --assume-start (assume_start=True)',
                "wrong_start",
            )
