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


def test_other_trainings_never_fail_each_other_and_leave_no_key_behind():
    toy = Toy()
    decided = [toy.accepting(site, f"upload{site}", training=f"{'7' * 15}{n}") for n, site in enumerate("xyz")]
    assert all(map(toy.commit, decided))
    assert toy.commit(toy.closing()) and toy.commit(toy.recording(0, "a")) and toy.commit(toy.recording(1, "b"))
    assert toy.commit(toy.publishing())
    assert not [key for key in toy.keys if key.startswith("training/")]
