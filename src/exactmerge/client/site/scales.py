"""A mark on each further scale at which a workspace pulls one start. See journal/bugs/resumed-under-another-alpha.md.

A pulled B is divided by the scale, so a checkpoint that is resumed under another multiplies the earlier rounds. Honest
training can do as much. So the scales are numbered in turn, and a start spells its number in binary: for a 1, a
matrix's first component is negated in both factors. That changes no weight, and training keeps it.
"""

import math
from collections.abc import Sequence

import numpy as np

from exactmerge.arithmetic.types import Factors
from exactmerge.checkpoints.stamp import Stamp
from exactmerge.client.site.folding import Scaling
from exactmerge.client.site.unfolded import Unfolded
from exactmerge.client.site.workspace import Workspace
from exactmerge.errors import Refused


def _digits(version: Unfolded, stamp: Stamp) -> list[int]:
    """The lowest first. A matrix that no round has trained starts at zero under every scale."""
    learnt = version.published.manifest.learnt
    return [
        matrix for matrix in reversed(stamp.matrices) if matrix in learnt and stamp.start_rank(version.layout, matrix)
    ]


def mark_for(scaling: Scaling, space: Workspace, version: Unfolded, stamp: Stamp) -> set[int]:
    """Notes the scale, and gives the matrices whose first component is to be negated."""
    origin = version.published.manifest.origin
    if not (digits := _digits(version, stamp)):
        return set()
    scale = scaling.scale_at(stamp.rank)
    space.remember(lambda history: history.scaled(stamp.manifest, stamp.rank, scale), origin)
    number = space.history(origin).scales_of(stamp.manifest, stamp.rank).index(scale)
    return {matrix for place, matrix in enumerate(digits) if number >> place & 1}


def check_scale(records: Sequence[Factors | None], space: Workspace, version: Unfolded, stamp: Stamp) -> None:
    """Refuse factors that have the scale of one pull, and the mark of another."""
    scales = space.history(version.published.manifest.origin).scales_of(stamp.manifest, stamp.rank)
    if len(scales) < 2:
        return
    digits = _digits(version, stamp)
    trained = {place: factors for place, matrix in enumerate(digits) if (factors := records[matrix])}
    shown = sum(1 << place for place, factors in trained.items() if _is_negated(factors, version, digits[place]))
    for number, scale in enumerate(scales if shown < len(scales) else ()):
        is_claimed = any(math.isclose(scale, factors.scale) for factors in trained.values())
        if is_claimed and shown != number & sum(1 << place for place in trained):
            raise Refused(
                f"the factors began at a pull with a scale of {scales[shown]:g} and now have {scale:g}, which would "
                f"multiply what earlier rounds taught by {scale / scales[shown]:.3g}. A Trainer does this when it "
                "resumes a checkpoint from before alpha or rslora was changed. Train again from the new pull, with an "
                "empty output_dir. Only if the factors were rescaled to make up for it, push with --assume-start",
                "wrong_start",
            )


def _is_negated(factors: Factors, version: Unfolded, matrix: int) -> bool:
    return bool(np.vdot(factors.a[0].astype(np.float32), version.start_of(matrix, 1).a[0].astype(np.float32)) < 0)
