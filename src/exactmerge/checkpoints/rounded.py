"""Whether extras were loaded in 16 bits and then widened. Their rounding would count as training.

journal/rounded-extras.md has the margins.
"""

import math
from collections.abc import Callable, Sequence
from functools import cache
from typing import NamedTuple

import numpy as np

from exactmerge.arithmetic.types import FLOATS, Array
from exactmerge.checkpoints.whole import as_held
from exactmerge.errors import Refused

ROUNDING_DEVIATIONS = 5.0  # from chance, at which a change is taken to hold the start's rounding
MOVED_UNITS = 2  # in the last place, from which an entry's rounding is unrelated to what it has learnt
SAMPLED_ENTRIES = 1 << 16  # of each extra
# These are cosines with what earlier rounds taught. Those of unrelated vectors of length n are about 1 / sqrt(n).
LEAST_ONWARD = 0.1  # of the factors' update
LEAST_LAG, LAG_DEVIATIONS = 0.5, 4.0  # of the extras' change behind that
LEAST_CHANGE = 0.05  # of the rounding. A smaller one has no direction to speak of.


class Extra(NamedTuple):
    module: str
    trained: Array
    start: Array  # as it was pulled
    original: Callable[[], Array]  # as version 0 has it


def _flat(values: Array) -> Array:
    return values.astype(np.float64).reshape(-1)


def _cosine(one: Array, other: Array) -> float:
    return float(one @ other / np.linalg.norm(one) / np.linalg.norm(other))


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
    if not _holds(change, rounding):
        return False
    first, unit = _flat(extra.original()), np.abs(_flat(np.spacing(before.astype(dtype))))
    telling = (_flat(first.astype(dtype)) != first) | (np.abs(before - first) > MOVED_UNITS * unit)
    change, rounding, learnt, unit = (values[telling] for values in (change, rounding, before - first, unit))
    return _holds(change, rounding) and not _only_follows(change, rounding, learnt, unit)


def _lag_behind(extras: Sequence[Extra], half: str, onward: float) -> str | None:
    """One of the extras that rounding would take back to their originals, if those lag by just that rounding.

    A site whose factors go `onward` does not train against the others, so its extras should go onward too.
    """
    judged: dict[str, Array] = {}
    for extra in extras:
        after, before, first = (
            values.reshape(-1)[:SAMPLED_ENTRIES] for values in (extra.trained, extra.start, extra.original())
        )
        start = _flat(before)
        rows = np.stack([_flat(after) - start, start - _flat(before.astype(FLOATS[half])), start - _flat(first)])
        rows -= np.outer(rows @ start / (start @ start), start)  # Weight decay goes that way whatever the records are.
        change, lost, learnt = rows
        if _cosine(lost, learnt) > 0.5 and np.linalg.norm(change) > LEAST_CHANGE * np.linalg.norm(lost):
            judged[extra.module] = rows
    if not judged:
        return None
    change, lost, learnt = np.hstack(list(judged.values()))
    lag = max(LEAST_LAG, LAG_DEVIATIONS / math.sqrt(len(change)))
    lags = _cosine(change, learnt) < min(0, onward - lag) and _cosine(change + lost, learnt) > onward - lag / 2
    return next(iter(judged)) if lags else None


@np.errstate(all="ignore")  # Values that are not finite are refused with the rest of the upload's.
def check_not_rounded(extras: Sequence[Extra], onward: Callable[[], float]) -> None:
    """`onward` gives the cosine of the factors' update with what earlier rounds taught."""
    # `whole_factors` allows for the dtype that was saved, and for a cast that the saved values show for certain.
    wide = [extra._replace(original=cache(extra.original)) for extra in extras if extra.trained.itemsize >= 4]
    in_float16 = [
        extra._replace(start=as_held(extra.start, extra.trained))
        for extra in extras
        if extra.trained.dtype == np.float16
    ]
    pulled_wide = [extra for extra in wide if extra.start.itemsize >= 4]
    cosine = onward() if pulled_wide else 0.0
    for half, wider in (("BF16", wide + in_float16), ("F16", wide)):
        module = next((extra.module for extra in wider if _shows_rounding(extra, half)), None)
        if module := module or (_lag_behind(pulled_wide, half, cosine) if cosine > LEAST_ONWARD else None):
            raise Refused(
                f"{module} has been through {FLOATS[half]} before it was trained, and was not pulled in that. The "
                "rounding would count as training, and undo what earlier rounds taught it. Load the base in the "
                'dtype that it was pulled in (dtype="auto"), train under autocast, or use a Learner. Only if it was '
                "loaded so, push with --assume-start (assume_start=True)",
                "wrong_start",
            )
