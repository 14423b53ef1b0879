"""Whether rows of A began at a fresh draw, or at a start of the other kind. journal/draws.md has the figures.

A head that grew from one seed's draw spans it. The next draw from that seed then resembles the head's components mixed
anew, and learns their product again. But half of its rows are on the wrong side of the version's signs (signs.py),
where training takes hardly any.
"""

import math
from collections.abc import Callable, Iterable, Mapping, Sequence

import numpy as np

from exactmerge.arithmetic.types import Array, Factors, Head
from exactmerge.errors import Refused

SHORTEST_ROW, SHORT_ROW = 0.5, 0.8  # A pulled row of A has length 1, and one that PEFT draws has 0.58.
FLAT = 0.83  # A row's mean magnitude over its RMS is 0.87 as PEFT draws it, and 0.80 in a mix of many rows.
# So few rows are hardly turned by a round's SVD, so training can carry them to where another version has them.
FEW_ROWS = 2
CROSSED_ROWS, DRAWN_MATRICES = 1 / 4, 1 / 8  # A draw has half of its rows across, and at rank 1 half of its matrices.
ORTHOGONAL = 0.02  # of the cosine of unrelated rows. Rounding to bfloat16 leaves an eighth of this.
SAME_LENGTH = 2**-9
ONE_START = 0.85  # of what a row holds of all the start's rows. A draw of rank 3 has 0.7 from any one.
LEAST_ROWS = 14  # whose signs all agree by chance once in 16,000 times
ROWS_FOR_A_STRAY = 8  # With so many more, one may disagree, and the chance is less still.
HOLDS_A_DRAW, HOLDS_A_START = 0.3, 0.6  # the median cosine

Records = Sequence[Factors | None]
Corners = Mapping[int, Array]  # by matrix, the first columns of A


def _cosines(rows: Array, others: Array) -> Array:
    """Of each with each, over the columns that the others have. A row of zeros has none."""
    rows, others = rows[:, : others.shape[1]].astype(np.float64), others.astype(np.float64)
    lengths = np.outer(np.linalg.norm(rows, axis=1), np.linalg.norm(others, axis=1))
    cosines: Array = rows @ others.T / np.maximum(lengths, 1e-300)
    return cosines


def looks_drawn(a: Array, square: float) -> bool:
    """Whether the rows are as short and as flat as PEFT draws them. `square` is the sum of their squares."""
    if not SHORTEST_ROW**2 * len(a) < square < SHORT_ROW**2 * len(a):
        return False
    return bool(np.abs(a.astype(np.float32)).sum() > FLAT * math.sqrt(square * a.size))


def _were_factored(factors: Factors) -> bool:
    """Whether an SVD made the factors. Its signs are its own, and may be the same in every round."""
    if factors.rank > 1:
        overlaps = np.triu(_cosines(factors.a, factors.a), 1)
        return bool(np.abs(overlaps).max() <= ORTHOGONAL / math.sqrt(factors.a.shape[1]))
    b, a = (float(np.linalg.norm(factor.astype(np.float64))) for factor in (factors.b, factors.a))
    return any(math.isclose(a, length, rel_tol=SAME_LENGTH) for length in (1, b, abs(factors.scale) * b))


def is_foreign(factors: Factors, head: Head, crossed: float = CROSSED_ROWS) -> bool:
    """Whether this share of A's rows is across from its start, and not because they were factored anew.

    Nor because they were negated or reordered, which shows only if they are more than a few.
    """
    cosines = _cosines(factors.a, head.a[: factors.start_rank])
    if np.count_nonzero(cosines.diagonal() < 0) < max(1, crossed * min(cosines.shape)) or _were_factored(factors):
        return False
    return factors.rank <= FEW_ROWS or bool(np.max(cosines**2, axis=1).sum() < ONE_START * np.sum(cosines**2))


def _are_foreign(pairs: Sequence[tuple[Factors, Head]]) -> bool:
    return sum(is_foreign(*pair, crossed=0) for pair in pairs) >= max(1, DRAWN_MATRICES * len(pairs))


def replace_their_starts(pairs: Sequence[tuple[Factors, Head]]) -> bool:
    """Whether these matrices seem to have begun at a draw, and not at the heads."""
    if max(factors.rank for factors, _ in pairs) <= FEW_ROWS:
        kept = [np.abs(_cosines(factors.a, head.a[: factors.start_rank])).max() for factors, head in pairs]
        if np.median(kept) >= HOLDS_A_START:
            return False
    return _are_foreign(pairs)


def _descendants(records: Records, earlier: Corners, least_cosine: float) -> dict[int, Factors]:
    """The records that have these rows, if together they began at them. Otherwise none."""
    alike = {at: factors for at, old in earlier.items() if (factors := records[at]) and factors.rank >= len(old)}
    cosines = np.hstack([[], *(_cosines(factors.a, earlier[at]).diagonal() for at, factors in alike.items())])
    strays = (len(cosines) - LEAST_ROWS) // ROWS_FOR_A_STRAY
    return alike if np.count_nonzero(~(cosines > 0)) <= strays and np.median(cosines) >= least_cosine else {}


def check_pulled(
    records: Records, head: Callable[[int], Head], draws: Iterable[tuple[int, Corners]], vouched: bool
) -> None:
    """Refuse factors that claim a pulled start, and began at what this site drew for an earlier version."""
    for version, drawn in draws:
        pairs = [(each, head(at)) for at, each in _descendants(records, drawn, HOLDS_A_DRAW).items() if each.start_rank]
        taught = [(factors, start) for factors, start in pairs if start.b[:, : factors.start_rank].any()]
        is_sure = any(factors.rank > FEW_ROWS for factors, _ in taught)
        if (is_sure or not vouched) and _are_foreign(taught):
            way_out = "" if is_sure else ". So low a rank can mislead: if it was loaded, push with --assume-start"
            raise Refused(
                f"the factors began at the fresh adapter that this site had for round {version + 1}, and not at the "
                "pulled one, so merging them would erase earlier rounds or count one again. The adapter was made "
                "afresh from the same seed, or a Trainer resumed that round's checkpoint. Train again from the "
                f"pulled adapter, loaded with PeftModel.from_pretrained, and with an empty output_dir{way_out}",
                "wrong_start",
            )


def check_fresh(records: Records, starts: Iterable[tuple[int, Corners]]) -> None:
    """Refuse factors that claim to be fresh, and began at what this site pulled at an earlier version."""
    for version, start in starts:
        if _descendants(records, start, HOLDS_A_START):
            raise Refused(
                f"the factors descend from the adapter that was pulled at version {version}, and are not fresh, so "
                "an old update would count again. A Trainer does this when it resumes an earlier round's "
                "checkpoint. Train again with an empty output_dir. Only if B began at zero on this pull, push "
                "with --assume-start (assume_start=True)",
                "wrong_start",
            )
