"""Whether the rounded weights that a site may read are fine enough for an adapter. See journal/lora-export.md."""

import math

from ml_dtypes import finfo

from exactmerge.arithmetic.types import FLOATS
from exactmerge.errors import Refused
from exactmerge.formats.manifest import Manifest, Origin

MOST_SHARE = 0.01  # of the change


def rounding_share(origin: Origin, manifest: Manifest) -> float:
    """About the most that rounding adds to an adapter, as a share of the change in Frobenius norm.

    A site's matrix is within a unit in the last place, in norm. That noise follows the weights' sizes, so a few rows
    may have nearly all of it, and even a low rank keeps those. The heads stand for the change, as they hold most of it.
    """
    noises = []
    for matrix in manifest.learnt:
        unit = float(finfo(FLOATS[origin.layout.start_dtype(matrix)]).eps)  # type: ignore[no-untyped-call]
        noises.append(unit * math.hypot(origin.norms[matrix], manifest.head_norms[matrix]))
    return math.hypot(*noises) / math.hypot(*manifest.head_norms) if noises else 0.0


def check_rounding(origin: Origin, manifest: Manifest) -> None:
    if (share := rounding_share(origin, manifest)) > MOST_SHARE:
        raise Refused(
            f"a site gets the weights rounded, and version {manifest.version} has changed them so little that this "
            f"could put an adapter off by {share:.1%} of the change. Ask the admin for this export, "
            "which is made from the exact weights, or take the whole model with `exactmerge pull --rank 0`"
        )
