"""Notices an adapter that LoftQ has replaced in a Learner's model. See journal/borrowed-starts.md.

Other borrowed starts change the base, which is watched. And the cluster judges factors that must hold earlier rounds.
"""

import weakref
from functools import partial

import torch

from exactmerge.arithmetic.borrowing import borrowed_from
from exactmerge.arithmetic.types import Factors
from exactmerge.checkpoints.stamp import Stamp
from exactmerge.client.site.unfolded import Unfolded
from exactmerge.errors import Refused
from exactmerge.train.live import LiveModel

Records = list[Factors | None]


class Beginning:
    """The adapter at the first backward pass that finds a B no longer zero: as it was replaced, or after one step.

    Longer training may outweigh its start, or come to look like one.
    """

    def __init__(self, live: LiveModel, stamp: Stamp) -> None:
        self._live, self._stamp = weakref.ref(live), stamp
        self._records: Records | None = None if live.base_bits == 4 else []  # Empty if it cannot be LoftQ's.
        watched = [each for each in live.trained() if self._records is None and each.requires_grad and not each.any()]
        # A tensor's hooks stay behind when the model is copied or pickled.
        self._hooks = [each.register_hook(partial(self._note, each)) for each in watched]  # type: ignore[no-untyped-call]

    def remove(self) -> None:
        for hook in self._hooks:
            hook.remove()

    def check(self, trained: Records, version: Unfolded) -> None:
        """`trained` is judged if no such pass was seen."""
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

    def _note(self, was_zero: torch.Tensor, _gradient: torch.Tensor) -> None:
        if self._records is None and was_zero.any() and (live := self._live()):
            self._records = live.records(self._stamp)
