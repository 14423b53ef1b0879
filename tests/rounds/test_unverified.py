"""When a model takes uploads that have no proof of their start."""

import pytest

from exactmerge.errors import Refused
from exactmerge.rounds import admin
from tests.rounds.toy import Toy


@pytest.mark.parametrize("stored", [{}, {"allow_unverified": None}])
def test_a_model_whose_policy_an_earlier_release_left_undecided_takes_none(stored):
    toy = Toy()
    toy.put("policy/m", stored)
    with pytest.raises(Refused, match="no proof"):
        toy.accepting("x", "first")


def test_the_admin_can_end_it_while_an_upload_arrives():
    toy = Toy(allow_unverified=True)
    decided = toy.accepting("x", "first")
    assert toy.commit(admin.set_policy(toy.view(), "m", {"allow_unverified": False}, 0))
    assert not toy.commit(decided)
    with pytest.raises(Refused, match="no proof"):
        toy.accepting("x", "first")


def test_of_two_sites_that_push_one_training_at_once_only_one_is_accepted():
    toy = Toy()
    first, second = (toy.accepting(site, f"upload{site}", training="7" * 16) for site in "xy")
    assert [toy.commit(first), toy.commit(second)] == [True, False]
    with pytest.raises(Refused, match="would count twice"):
        toy.accepting("y", "uploady", training="7" * 16)


def test_other_trainings_are_accepted_at_once_or_at_the_second_try():
    toy, alike = Toy(), "7" * 15 + "8"
    first, second, third = (
        toy.accepting(site, f"upload{site}", training=training)
        for site, training in zip("xyz", ("7" * 16, "8" * 16, alike), strict=True)
    )
    assert [toy.commit(first), toy.commit(second), toy.commit(third)] == [True, True, False]
    assert toy.commit(toy.accepting("z", "uploadz", training=alike))
