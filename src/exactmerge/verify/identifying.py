"""What a saved adapter says of itself without a start, by which the cluster can look up its receipt."""

from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple

from exactmerge.arithmetic.types import Factors
from exactmerge.checkpoints.peft.adapter import named_stamp
from exactmerge.checkpoints.peft.stamp import Stamp
from exactmerge.errors import Refused
from exactmerge.formats.layout import Layout
from exactmerge.formats.proof import Trained
from exactmerge.formats.receipts import values_digest
from exactmerge.formats.upload import name_of
from exactmerge.verify.judging import read_trained


class Saved(NamedTuple):
    values: str = ""  # its `values_digest`, if it fits the model
    stamp: Stamp | None = None  # of the start that it names
    factors: str = ""  # the digest of its upload from that start, unless it has extras. Uploads of 0.7.0 have no other.


def values_of(folder: Path, layout: Layout) -> str:
    return values_digest(read_trained(folder, layout), layout)


def identify(folder: Path, layout: Layout) -> Saved:
    """Reading the adapter for its push explains whatever is wrong with it."""
    saved = Saved()
    with suppress(Refused):
        saved = Saved("", named_stamp(folder))
    with suppress(Refused):
        trained = read_trained(folder, layout)
        factors = _factors_digest(trained, layout, saved.stamp) if saved.stamp else ""
        saved = Saved(values_digest(trained, layout), saved.stamp, factors)
    return saved


def _factors_digest(trained: Trained, layout: Layout, stamp: Stamp) -> str:
    records: list[Factors | None] = [None] * len(layout.matrices)
    for matrix, item in trained.items():
        if not isinstance(item, Factors):
            return ""
        records[matrix] = replace(item, start_rank=stamp.start_rank(layout, matrix))
    return name_of(records)
