"""Whether the rounded weights that a site may read are fine enough for an adapter. See journal/lora-export.md."""

import math

from ml_dtypes import finfo

from exactmerge.arithmetic.types import FLOATS
from exactmerge.errors import Refused
from exactmerge.formats.manifest import Manifest, Origin

MOST_SHARE = 0.01  # of the change


def rounding_share(origin: Origin, manifest: Manifest, rank: int) -> float:
    """About the most that rounding adds to an adapter of this rank, as a share of the change in Frobenius norm.

    A site's matrix is within a unit in the last place, in norm. That noise is spread over all directions, so a low
    rank keeps only a part of it. The heads stand for the change, since they hold most of it.
    """
    noises = []
    for matrix in manifest.learnt:
        spec, dtype = origin.layout.matrices[matrix], FLOATS[origin.layout.start_dtype(matrix)]
        unit = float(finfo(dtype).eps) * math.hypot(origin.norms[matrix], manifest.head_norms[matrix])  # type: ignore[no-untyped-call]
        kept = 1.0 if spec.whole else math.sqrt(rank / spec.rows) + math.sqrt(rank / spec.columns)
        noises.append(unit * min(1.0, kept))
    return math.hypot(*noises) / math.hypot(*manifest.head_norms) if noises else 0.0


def check_rounding(origin: Origin, manifest: Manifest, rank: int) -> None:
    if (share := rounding_share(origin, manifest, rank)) > MOST_SHARE:
        raise Refused(
            f"a site gets the weights rounded, and version {manifest.version} has changed them so little that this "
            f"could put an adapter of rank {rank} off by {share:.1%} of the change. Ask the admin for this export, "
            "which is made from the exact weights, or take the whole model with `exactmerge pull --rank 0`"
        )
