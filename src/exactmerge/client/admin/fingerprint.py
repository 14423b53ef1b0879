"""Tells whether a folder holds the weights that a model was created from."""

import math
from pathlib import Path

import numpy as np

from exactmerge.arithmetic.bounds import norm
from exactmerge.arithmetic.types import FLOATS
from exactmerge.checkpoints.local import LocalCopy
from exactmerge.client.admin.lora import added_by_untying
from exactmerge.formats.manifest import Origin
from exactmerge.formats.pack import digest

FINGERPRINT = ".exactmerge-base.json"  # the model's Origin, in the folder of an adapter for the original base
NORM_TOLERANCE = 1e-10  # Sums in float64 differ by far less, in whatever order they are taken.


def first_difference(origin: Origin, folder: Path) -> str | None:
    """The key of a tensor that the folder lacks or has other values for. The adapter brings extras and their twins."""
    layout, copy = origin.layout, LocalCopy(folder, origin.layout)
    twins = {tensor.key for tensor in added_by_untying(layout)}
    for at, spec in enumerate(layout.matrices):
        if spec.whole or spec.key in twins:
            continue
        tiles = (np.frombuffer(copy.tile(tile), FLOATS[spec.dtype]) for tile in layout.tiles_of(at))
        try:
            if not math.isclose(math.hypot(*map(norm, tiles)), origin.norms[at], rel_tol=NORM_TOLERANCE):
                return spec.key
        except LookupError:
            return spec.key
    for chunk, fixed in zip(layout.fixed_chunks(), origin.fixed, strict=True):
        try:
            if chunk.kind != "file" and digest(copy.chunk(chunk)) != fixed.piece.hash:
                return chunk.name
        except LookupError:  # Untying and a task add tensors, and a copy that was saved again lacks the unused ones.
            continue
    return None
