"""Two copies of a privacy budget cannot both pay for one of its rounds."""

import pytest

from exactmerge.errors import Refused
from exactmerge.formats.charges import Charge
from exactmerge.rounds import charges, refusals
from exactmerge.rounds.archive import backup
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


def test_no_budget_is_forgotten_and_one_too_many_is_refused(monkeypatch):
    monkeypatch.setattr(charges, "BUDGETS", 100)
    toy = Toy()
    for budget in range(100):
        assert toy.commit(noting(toy, "a", 1, str(budget)))
    with pytest.raises(Refused, match="another copy"):
        noting(toy, "b", 1, "0")
    with pytest.raises(Refused, match="100 privacy budgets"):
        noting(toy, "b", 1, "new")
    assert toy.commit(noting(toy, "b", 2, "0"))


def test_a_restore_forgets_no_payment():
    toy = Toy()
    assert toy.commit(noting(toy, "a", 1))
    (saved,) = backup.snapshot(toy.view(), 0).models
    assert toy.commit(noting(toy, "b", 2))
    toy.delete(), toy.restore(saved)
    standing = charges.standing(toy.view(), toy.model(), "x")
    assert (standing.paid_before, standing.paid_by(b"budget".hex().zfill(32))) == (2, 2)
    with pytest.raises(Refused, match="paid for 2 rounds"):
        noting(toy, "c", 2)
