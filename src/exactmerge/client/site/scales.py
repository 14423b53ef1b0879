"""The scales at which a workspace has pulled one start. See journal/bugs/resumed-under-another-alpha.md.

A pulled B is divided by the scale, so a checkpoint that is resumed under another multiplies the earlier rounds.
"""

from exactmerge.checkpoints.stamp import Stamp
from exactmerge.client.site.folding import Scaling
from exactmerge.client.site.unfolded import Unfolded
from exactmerge.client.site.workspace import Workspace


def note_scale(scaling: Scaling, space: Workspace, version: Unfolded, stamp: Stamp) -> None:
    manifest = version.published.manifest
    if stamp.rank and manifest.learnt:
        scale = float(scaling.scale_at(stamp.rank))
        space.remember(lambda history: history.scaled(stamp.manifest, stamp.rank, scale), manifest.origin)
