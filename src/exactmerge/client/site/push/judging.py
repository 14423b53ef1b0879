"""What a site can tell of a push before it sends anything. `push` and `check` share it."""

from collections.abc import Sequence
from functools import partial
from pathlib import Path

from exactmerge.arithmetic.ancestry import Ancestry
from exactmerge.arithmetic.bounds import check_factors, check_update
from exactmerge.arithmetic.types import Factors
from exactmerge.checkpoints.peft.adapter import Adapter, read_adapter
from exactmerge.checkpoints.peft.model_card import folder_of_save
from exactmerge.checkpoints.peft.saved_config import check_saved_config
from exactmerge.checkpoints.peft.stamp import Stamp
from exactmerge.checkpoints.text.tokenizer import check_tokenizer
from exactmerge.client.site.pull.unfolded import Unfolded
from exactmerge.client.site.push.unproven import check_stated_start
from exactmerge.client.site.workspace import Workspace
from exactmerge.verify.judging import judge_folder
from exactmerge.verify.proofs import with_carried


def read_saved(folder: Path, space: Workspace, version: Unfolded, stamp: Stamp, assume_start: bool) -> Adapter:
    adapter = read_adapter(
        folder,
        version.layout,
        stamp,
        partial(version.folded, stamp=stamp),
        version.tensor,
        assume_start,
        version.published.manifest.learnt,
        version.head,
        space.base if space.base.exists() else None,
        lambda: with_carried(judge_folder(folder, version.layout, stamp, space.folder), stamp, space.folder),
        version.original,
    )
    if adapter.verdict.state == "unverified" and not assume_start:
        check_stated_start(folder, space, version, stamp, adapter.stamped)
    return adapter


def check_saved_model(adapter: Path, space: Workspace) -> None:
    """Refuse another tokenizer or config than the pulled one."""
    for folder in dict.fromkeys([adapter, folder_of_save(adapter)]):
        check_tokenizer(folder, space.base)
        check_saved_config(folder, space.base)


def check_records(records: Sequence[Factors | None], start: Unfolded, verified: bool, max_update: float) -> None:
    """Refuse what a gateway would find in these factors, if they came without --assume-start."""
    ancestry = Ancestry(start.version, vouched=False, verified=verified)
    for matrix, (factors, spec) in enumerate(zip(records, start.layout.matrices, strict=True)):
        if factors:
            head = start.start_of(matrix, start.layout.head_rank(matrix))
            largest = max_update * start.origin.update_scale(matrix)
            check_factors(factors, spec.module, largest, start.published.manifest.head_norms[matrix])
            check_update(factors, head, spec.module, largest)
            ancestry.add(matrix, factors, head, spec.module, spec.whole)
    ancestry.finish()
