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
Pair = tuple[torch.Tensor, torch.Tensor]  # B and A


class Beginning:
    """The adapter at the first backward pass that finds a B no longer zero: as it was replaced, or after one step.

    Longer training may outweigh its start, or come to look like one. LoftQ may also come after some steps. It gives the
    factors new memory, so each matrix whose product has changed along with its memory has begun again.
    """

    def __init__(self, live: LiveModel, stamp: Stamp) -> None:
        self._live, self._stamp = weakref.ref(live), stamp
        self._records: Records | None = None if live.base_bits == 4 else []  # Empty if it cannot be LoftQ's.
        self._replaced: dict[int, Factors] = {}
        pairs = live.factors() if self._records is None else {}
        self._watched = {matrix: (b, a) for matrix, (b, a) in pairs.items() if b.requires_grad and not b.any()}
        self._memory = {matrix: (b.data, a.data) for matrix, (b, a) in self._watched.items()}
        # A tensor's hooks stay behind when the model is copied or pickled.
        self._hooks = [b.register_hook(partial(self._note, matrix)) for matrix, (b, _) in self._watched.items()]  # type: ignore[no-untyped-call]

    def remove(self) -> None:
        for hook in self._hooks:
            hook.remove()

    def end(self) -> None:
        """A round that is over may be kept for its figures, and must not keep copies of the adapter."""
        self.remove()
        self._records, self._replaced, self._watched, self._memory = [], {}, {}, {}

    def check(self, trained: Records, version: Unfolded) -> None:
        """`trained` is judged if no such pass was seen."""
        for matrix in self._watched:
            self._follow(matrix)
        learnt, specs = version.published.manifest.learnt, version.layout.matrices
        for begun in (enumerate(trained if self._records is None else self._records), self._replaced.items()):
            fresh = {
                at: factors
                for at, factors in begun
                if factors and specs[at].kind in ("linear", "conv1d") and not (factors.start_rank and at in learnt)
            }
            if (found := borrowed_from(fresh, version.base, version.original)) and found[1] != "base":
                raise Refused(
                    f"{specs[found[0]].module}: the factors hold what rounding the base to {found[1]} loses, as after "
                    "LoftQ, which the merge would add to weights that never lost it. Train round.model as it is given",
                    "wrong_start",
                )

    def _note(self, matrix: int, _gradient: torch.Tensor) -> None:
        if self._records is None and self._watched[matrix][0].any() and (live := self._live()):
            self._records = live.records(self._stamp)
        self._follow(matrix)

    def _follow(self, matrix: int) -> None:
        (b, a), before = self._watched[matrix], self._memory[matrix]
        if b.data_ptr() != before[0].data_ptr():
            self._memory[matrix] = now = b.data, a.data
            if _has_jumped(before, now) and (live := self._live()):
                self._replaced[matrix] = live.record(matrix, self._stamp)


def _has_jumped(before: Pair, now: Pair) -> bool:
    """Whether the product has moved by half of what it is now. A cast or another device leaves it as it was."""
    (old_b, old_a), (b, a) = ([factor.cpu().double() for factor in pair] for pair in (before, now))
    if (old_b.shape, old_a.shape) != (b.shape, a.shape):  # Sharded training gathers a factor only for its pass.
        return False
    return 4 * _squared_norm(torch.hstack([b, -old_b]), torch.vstack([a, old_a])) > _squared_norm(b, a)


def _squared_norm(b: torch.Tensor, a: torch.Tensor) -> float:
    return float((b.T @ b * (a @ a.T)).sum())
