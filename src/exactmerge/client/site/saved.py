"""What a trainer's folder shows of the model that it loaded, beside the workspace's base."""

import functools
from collections.abc import Sequence
from pathlib import Path

from exactmerge.arithmetic.types import Factors
from exactmerge.checkpoints.config import check_saved_config
from exactmerge.checkpoints.model_card import folder_of_save, named_base
from exactmerge.checkpoints.other_base import Wanted, check_other_base
from exactmerge.checkpoints.stamp import Stamp
from exactmerge.checkpoints.tokenizer import check_tokenizer
from exactmerge.client.site.unfolded import Unfolded
from exactmerge.client.site.workspace import Workspace
from exactmerge.errors import Refused


def check_saved_model(
    adapter: Path, records: Sequence[Factors | None], space: Workspace, version: Unfolded, stamp: Stamp, vouched: bool
) -> None:
    """Refuse another tokenizer or config, and another base unless the start is `vouched` for."""
    for folder in dict.fromkeys([adapter, folder_of_save(adapter)]):
        check_tokenizer(folder, space.base)
        check_saved_config(folder, space.base)
    is_unloaded = space.look_at_reads(stamp, vouched)
    if vouched:
        return
    manifest, base = version.published.manifest, named_base(adapter, space.base)
    fits = space.fits(base.name, stamp, bool(manifest.learnt)) if base else None
    if base and fits is False:
        raise Refused(
            f"{base.shown}, which another pull wrote, so it was trained on an earlier base. Load the base again after "
            "each pull, and train again. Only if this pull's weights were put into that model, push with "
            "--assume-start",
            "wrong_start",
        )
    if base and not base.is_pulled:
        start = (stamp.version, stamp.rank)
        times = (pull.at_ns for pull in space.history(manifest.origin).pulls if (pull.version, pull.rank) == start)
        folded = functools.partial(version.folded, stamp=stamp)
        wanted = Wanted(
            space.base, next(times, 0), version.layout, stamp.rank, manifest.learnt, folded, version.original
        )
        fits = check_other_base(base, wanted, records) or fits
    # A copy that cannot be compared is judged so too, since making it would have read the base.
    if is_unloaded and not fits:
        raise Refused(
            f"{base.shown if base else 'the adapter does not name its base'}, and nothing has read all the weights in "
            f"{space.base} since a pull changed them, so it was trained on an earlier base. Load the base again after "
            "each pull, let no pull run while the base and the adapter are loaded, and train again. Only if the "
            "trainer did load this pull's base, as through a read-only mount, push with --assume-start",
            "wrong_start",
        )
