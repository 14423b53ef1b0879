"""An ended token never works again, and any other works or is locked for a stated reason. See walks.py."""

import pytest

from tests.rounds import work_walks
from tests.rounds.walks import walk


@pytest.mark.parametrize("first", range(0, 300, 50))
def test_the_rules_agree_with_a_naive_model_of_tokens(first):
    for seed in range(first, first + 50):
        walk(seed)


@pytest.mark.parametrize("first", range(0, 150, 25))
def test_the_rules_agree_with_a_naive_model_of_withdrawals_pauses_and_payments(first):
    for seed in range(first, first + 25):
        work_walks.walk(seed)
