"""Two copies of a privacy budget cannot both pay for one of its rounds."""

import pytest

from exactmerge.errors import Refused
from exactmerge.formats.charges import Charge
from exactmerge.rounds import charges, refusals
from tests.rounds.toy import Toy


def noting(toy, name, rounds, budget="budget"):
    return charges.note(toy.view(), toy.model(), "x", Charge(name * 32, budget.encode().hex().zfill(32), rounds, 1))


def test_of_two_payments_for_one_round_only_the_first_is_noted():
    toy = Toy()
    first, second = noting(toy, "a", 1), noting(toy, "b", 1)
    assert toy.commit(first)
    assert not toy.commit(second)
    assert toy.commit(refusals.refuse(toy.view(), toy.model(), "x", None, Refused("cut off"), 0))
    assert noting(toy, "a", 1) is None
    with pytest.raises(Refused, match="another copy"):
        noting(toy, "b", 1)
    assert toy.commit(noting(toy, "c", 2))
    assert toy.commit(noting(toy, "d", 1, "another"))


def test_a_budget_for_new_records_does_not_erase_what_another_has_paid():
    toy = Toy()
    assert toy.commit(noting(toy, "a", 2))
    assert toy.commit(noting(toy, "b", 1, "another"))
    assert toy.commit(refusals.refuse(toy.view(), toy.model(), "x", None, Refused("cut off"), 0))
    with pytest.raises(Refused, match="paid for 2 rounds"):
        noting(toy, "c", 2)
    assert toy.commit(noting(toy, "d", 3))
    with pytest.raises(Refused, match="paid for 1 round"):
        noting(toy, "e", 1, "another")


def test_the_budget_that_paid_longest_ago_is_forgotten_first():
    toy = Toy()
    for rounds, budget in enumerate(["first", "second", "first", *map(str, range(charges.EARLIER_KEPT))], 1):
        assert toy.commit(noting(toy, "a", rounds, budget))
    assert len(charges.standing(toy.model(), "x").earlier) == charges.EARLIER_KEPT
    with pytest.raises(Refused, match="another copy"):
        noting(toy, "b", 1, "first")
    assert noting(toy, "b", 1, "second")
