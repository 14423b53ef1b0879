"""What a trainer's folder shows of the model that it loaded, beside the workspace's base."""

import functools
from collections.abc import Sequence
from pathlib import Path

from exactmerge.arithmetic.types import Factors
from exactmerge.checkpoints.config import check_saved_config
from exactmerge.checkpoints.model_card import check_loaded_base, check_not_loaded_from, folder_of_save
from exactmerge.checkpoints.stamp import Stamp
from exactmerge.checkpoints.tokenizer import check_tokenizer
from exactmerge.client.site.unfolded import Unfolded
from exactmerge.client.site.workspace import Workspace


def check_saved_model(
    adapter: Path, records: Sequence[Factors | None], space: Workspace, version: Unfolded, stamp: Stamp, vouched: bool
) -> None:
    """Refuse another tokenizer or config, and another base unless the start is `vouched` for."""
    for folder in dict.fromkeys([adapter, folder_of_save(adapter)]):
        check_tokenizer(folder, space.base)
        check_saved_config(folder, space.base)
    if space.base_was_never_loaded(stamp):
        if vouched:
            space.forget_reads()
        else:
            check_not_loaded_from(adapter, space.base)
    if vouched:
        return
    manifest, start = version.published.manifest, (stamp.version, stamp.rank)
    times = (pull.at_ns for pull in space.history(manifest.origin).pulls if (pull.version, pull.rank) == start)
    folded = functools.partial(version.folded, stamp=stamp)
    check_loaded_base(
        adapter, space.base, next(times, 0), version.layout, manifest.learnt, folded, records, version.original
    )
