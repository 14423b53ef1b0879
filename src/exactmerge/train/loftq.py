"""Notices an adapter that LoftQ has replaced in a Learner's model. See journal/borrowed-starts.md.

Other borrowed starts change the base, which is watched. And the cluster judges factors that must hold earlier rounds.
"""

import weakref
from typing import Any

import torch

from exactmerge.arithmetic.borrowing import borrowed_from
from exactmerge.arithmetic.types import Factors
from exactmerge.checkpoints.stamp import Stamp
from exactmerge.client.site.unfolded import Unfolded
from exactmerge.errors import Refused
from exactmerge.train.frozen import fingerprint
from exactmerge.train.live import LiveModel

Records = list[Factors | None]


class Beginning:
    """The adapter at a round's first training pass. Training may outweigh its start, or come to look like one."""

    def __init__(self, live: LiveModel, stamp: Stamp, untrained: str) -> None:
        self._live, self._stamp, self._untrained = weakref.ref(live), stamp, untrained
        self._records: Records | None = None if live.base_bits == 4 else []  # Empty if it cannot be LoftQ's.
        self.remove = live.model.register_forward_pre_hook(self._note).remove

    def check(self, trained: Records, version: Unfolded) -> None:
        """`trained` is judged if the loop called the inner model, so that no pass was seen."""
        learnt, specs = version.published.manifest.learnt, version.layout.matrices
        fresh = {
            matrix: factors
            for matrix, factors in enumerate(trained if self._records is None else self._records)
            if factors and specs[matrix].kind in ("linear", "conv1d") and not (factors.start_rank and matrix in learnt)
        }
        if (found := borrowed_from(fresh, version.base, version.original)) and found[1] != "base":
            raise Refused(
                f"{specs[found[0]].module}: the factors hold what rounding the base to {found[1]} loses, as after "
                "LoftQ, which the merge would add to weights that never lost it. Train round.model as it is given",
                "wrong_start",
            )

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def _note(self, *_: Any) -> None:
        if self._records is None and torch.is_grad_enabled() and (live := self._live()):
            self._records = [] if fingerprint(live.trained()) == self._untrained else live.records(self._stamp)
