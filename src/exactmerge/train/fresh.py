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


def mark(site: str, version: int, matrix: int, columns: int) -> Array:
    """A shorter mark is the start of a longer one, but for its length."""
    seed = int(digest(f"{site} {version} {matrix}".encode())[:16], 16)
    return np.random.default_rng(seed).standard_normal(columns) / math.sqrt(columns)


def check_marks(first_rows: Mapping[int, Array], site: str, version: int) -> None:
    """Refuse an adapter that was drawn for an earlier version. One that the user drew has no mark, and passes."""
    chosen = itertools.islice(first_rows.items(), 0, None, math.ceil(len(first_rows) / MATRICES))
    rows = {matrix: row[:COLUMNS].astype(np.float64) for matrix, row in chosen if row[:COLUMNS].any()}

    def has_mark_of(number: int) -> bool:
        along = (
            mark(site, number, matrix, len(row)) @ row * math.sqrt(len(row)) / np.linalg.norm(row)
            for matrix, row in rows.items()
        )
        return bool(sum(along) > DEVIATIONS * math.sqrt(len(rows)))

    if (drawn_for := next(filter(has_mark_of, range(version, -1, -1)), version)) != version:
        raise Refused(
            f"the adapter is the one that was made for round {drawn_for + 1}, so that round's training would count "
            "again. A Trainer does this when it resumes an earlier round's checkpoint. Give each round its own "
            "output_dir, and train again",
            "wrong_start",
        )
