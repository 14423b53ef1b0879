"""Tells which round a Learner's fresh adapter was drawn for. See journal/signed-starts.md.

The first row of each A is drawn from the site's name and the version alone. Training adds to that row and leaves what
was there, so a checkpoint shows its round to a process that never saw it.
"""

import itertools
import math
from collections.abc import Mapping

import numpy as np

from exactmerge.arithmetic.types import Array
from exactmerge.errors import Refused
from exactmerge.formats.pack import digest

DEVIATIONS = 6.0  # Another row comes so near a mark once in a billion times.
MATRICES, COLUMNS = 16, 256  # that are compared
LEFT_COSINE, CLOSE_COSINE = 0.4, 0.6  # the mean over those


def mark(site: str, version: int, matrix: int, columns: int) -> Array:
    """A shorter mark is the start of a longer one, but for its length."""
    seed = int(digest(f"{site} {version} {matrix}".encode())[:16], 16)
    return np.random.default_rng(seed).standard_normal(columns) / math.sqrt(columns)


def _sample(first_rows: Mapping[int, Array]) -> dict[int, Array]:
    """Each has length 1."""
    chosen = itertools.islice(first_rows.items(), 0, None, math.ceil(len(first_rows) / MATRICES))
    rows = {matrix: row[:COLUMNS].astype(np.float64) for matrix, row in chosen if row[:COLUMNS].any()}
    return {matrix: row / np.linalg.norm(row) for matrix, row in rows.items()}


def check_marks(first_rows: Mapping[int, Array], site: str, version: int, pulled: Mapping[int, Array]) -> None:
    """Refuse an adapter that was drawn for an earlier version. One that the user drew has no mark, and passes.

    `pulled` has the first rows as they were loaded, unless the adapter is fresh. A head can have grown from a mark, so
    then the rows must have left those and lie close to the mark.
    """
    rows, starts = _sample(first_rows), _sample(pulled) if pulled else {}
    if pulled and sum(row @ starts[at] for at, row in rows.items() if at in starts) >= LEFT_COSINE * len(rows):
        return

    def has_mark_of(number: int) -> bool:
        cosines = np.array([mark(site, number, matrix, len(row)) @ row for matrix, row in rows.items()])
        deviations = cosines @ np.sqrt([len(row) for row in rows.values()])
        is_close = not pulled or cosines.sum() > CLOSE_COSINE * len(rows)
        return bool(deviations > DEVIATIONS * math.sqrt(len(rows)) and is_close)

    if (drawn_for := next(filter(has_mark_of, range(version, -1, -1)), version)) != version:
        raise Refused(
            f"the adapter is the one that was made for round {drawn_for + 1}, so that round's training would count "
            "again. A Trainer does this when it resumes an earlier round's checkpoint. Give each round its own "
            "output_dir, and train again",
            "wrong_start",
        )
