"""The steps of going_back.py, by their former name."""

from collections.abc import Sequence

from exactmerge.rounds import going_back
from exactmerge.rounds.intents import Decide
from exactmerge.rounds.lasting import Lasting
from exactmerge.rounds.view import View


def carry_over(view: View, others: Sequence[View], now: float) -> list[Decide]:
    return going_back.steps(view, list(map(Lasting.of, others)), now)
