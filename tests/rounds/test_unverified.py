"""When a model takes uploads that have no proof of their start."""

import json

import pytest

from exactmerge.errors import Refused
from exactmerge.rounds import admin, status
from tests.rounds.toy import LAYOUT, Toy


def of_an_earlier_release():
    toy = Toy()
    for key, field in (("policy/m", "allow_unverified"), ("model/m", "asks_for_proof")):
        fact = json.loads(toy.keys[key].value)
        del fact[field]
        toy.put(key, fact)
    return toy


def shown(toy):
    found = status.model_status(toy.view(), toy.model(), LAYOUT, 0)
    return found.policy.allow_unverified, found.unverified_ends


def test_an_earlier_releases_model_takes_them_only_until_its_open_round_is_published():
    toy = of_an_earlier_release()
    assert toy.commit(admin.set_policy(toy.view(), "m", {"keep_versions": 3}, 0))
    assert shown(toy) == (True, True)
    toy.round()
    assert shown(toy) == (False, False)
    with pytest.raises(Refused, match="no proof"):
        toy.accepting("y", "late")


def test_the_admin_can_keep_that_on_or_end_it_at_once():
    kept, ended = of_an_earlier_release(), of_an_earlier_release()
    assert kept.commit(admin.set_policy(kept.view(), "m", {"allow_unverified": True}, 0))
    kept.round()
    assert shown(kept) == (True, False) and kept.commit(kept.accepting("y", "later"))
    decided = ended.accepting("x", "first")
    assert ended.commit(admin.set_policy(ended.view(), "m", {"allow_unverified": False}, 0))
    assert not ended.commit(decided)
    with pytest.raises(Refused, match="no proof"):
        ended.accepting("x", "first")


def test_a_new_model_whose_policy_does_not_say_takes_none():
    with pytest.raises(Refused, match="no proof"):
        Toy(allow_unverified=None).accepting("x", "first")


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
