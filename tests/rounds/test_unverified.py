"""When a model takes uploads that have no proof of their start."""

import pytest

from exactmerge.errors import Refused
from exactmerge.rounds import admin
from exactmerge.rounds.cluster import retention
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


def trainings(toy):
    return [key for key in toy.keys if key.startswith("training/")]


def test_other_trainings_never_fail_each_other_and_leave_no_key_behind():
    toy = Toy()
    decided = [toy.accepting(site, f"upload{site}", training=f"{'7' * 15}{n}") for n, site in enumerate("xyz")]
    assert all(map(toy.commit, decided))
    assert toy.commit(toy.closing()) and toy.commit(toy.recording(0, "a")) and toy.commit(toy.recording(1, "b"))
    assert retention.forget_trainings(toy.view()) is None
    assert toy.commit(toy.publishing()) and toy.commit(retention.forget_trainings(toy.view()))
    assert not trainings(toy)


def test_a_large_rounds_trainings_are_forgotten_in_pieces_and_not_by_its_publish():
    """In one write, 50,000 put every node's watch out of step."""
    toy = Toy()
    assert toy.commit(toy.accepting("x", "uploadx", training="0" * 16))
    (start,) = (key.rpartition("/")[0] for key in trainings(toy))
    for key in ("training/abc", *(f"{start}/{number % 16:x}{number:015x}" for number in range(1, 8000))):
        toy.put(key, 1)
    assert toy.commit(toy.closing()) and toy.commit(toy.recording(0, "a")) and toy.commit(toy.recording(1, "b"))
    assert toy.commit(toy.publishing()) and toy.commit(toy.accepting("y", "uploady", training="0" * 16))
    left = [len(trainings(toy))]
    while piece := retention.forget_trainings(toy.view()):
        assert toy.commit(piece)
        left.append(len(trainings(toy)))
    assert left == [8002, 6002, 4002, 2002, 2]  # Format 8's stays, and so does that of the round under way.
