"""The scales at which a workspace has pulled one start. See journal/bugs/resumed-under-another-alpha.md.

A pulled B is divided by the scale, so a checkpoint that is resumed under another multiplies the earlier rounds.
"""

import math
from collections.abc import Sequence

import numpy as np

from exactmerge.arithmetic.ancestry import multiplies_its_start
from exactmerge.arithmetic.types import Factors
from exactmerge.checkpoints.stamp import Stamp
from exactmerge.client.site.folding import Scaling
from exactmerge.client.site.unfolded import Unfolded
from exactmerge.client.site.workspace import Workspace
from exactmerge.errors import Refused


def note_scale(scaling: Scaling, space: Workspace, version: Unfolded, stamp: Stamp) -> None:
    manifest = version.published.manifest
    if stamp.rank and manifest.learnt:
        scale = float(scaling.scale_at(stamp.rank))
        space.remember(lambda history: history.scaled(stamp.manifest, stamp.rank, scale), manifest.origin)


@np.errstate(all="ignore")
def check_scale(records: Sequence[Factors | None], space: Workspace, version: Unfolded, stamp: Stamp) -> None:
    """Refuse factors that have the scale of one pull, and are nearer to the start of an earlier one."""
    manifest = version.published.manifest
    scales = space.history(manifest.origin).scales_of(stamp.manifest, stamp.rank) if space.may_resume else []
    learnt = {matrix: each for matrix in manifest.learnt if (each := records[matrix]) and each.start_rank}
    for place, pulled in enumerate(scales[:-1]):
        later = set(scales[place + 1 :]) - {pulled}
        wrong = [
            factors.scale
            for matrix, factors in learnt.items()
            if any(math.isclose(factors.scale, scale) for scale in later)
            and multiplies_its_start(factors, version.start_of(matrix, factors.start_rank), pulled)
        ]
        if 2 * len(wrong) > len(learnt):
            raise Refused(
                f"the factors seem to have begun at a pull with a scale of {pulled:g} and now have {wrong[0]:g}, which "
                f"would multiply what earlier rounds taught by {wrong[0] / pulled:.3g}. A Trainer does this when it "
                "resumes a checkpoint from before alpha or rslora was changed. Train again from the new pull, with an "
                "empty output_dir. If they did begin there, push with --assume-start (assume_start=True)",
                "wrong_start",
            )
