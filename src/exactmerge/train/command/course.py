"""The order in which `train` takes its records, and the weight of steps in it. See journal/claims.md."""

import itertools
import math
from collections.abc import Iterator, Mapping, Sequence

from exactmerge.rounds.recipe import Settings
from exactmerge.train.command import steps
from exactmerge.train.data.tokens import Piece


def weight(records: int, done: int, wanted: int) -> int:
    return max(1, records * min(done, wanted) // wanted)


class Course:
    """A round's steps. `recipe` names the pieces and the settings, without which a seed gives other batches."""

    def __init__(self, pieces: Sequence[Piece], settings: Settings, recipe: str) -> None:
        self._pieces, self._size, self._recipe = pieces, settings.step_size, recipe
        self._one_pass = math.ceil(len(pieces) / self._size)
        self.steps = settings.steps or self._one_pass
        self.records = len({piece.record for piece in pieces})

    def order(self, seed: str) -> str:
        return f"{seed} {self._recipe}"

    def has(self, order: str) -> bool:
        return order.partition(" ")[2] == self._recipe

    def batches(self, order: str) -> Iterator[list[Piece]]:
        return steps.shuffled_batches(self._pieces, self._size, order.partition(" ")[0])

    def steps_in(self, share: float) -> int:
        return round(share * self.steps)

    def weigh(self, taken: Mapping[str, float]) -> int:
        """Of the first steps of each order, by their share. A piece counts once, and a short plan counts as a pass."""
        seen = {
            id(piece)
            for order in filter(self.has, taken)
            for batch in itertools.islice(self.batches(order), min(self._one_pass, self.steps_in(taken[order])))
            for piece in batch
        }
        return weight(self.records, len(seen), min(len(self._pieces), self.steps * self._size))
