"""A restore takes the stricter of two policies, and the result is one that an admin could have set."""

from itertools import product

import pytest

from exactmerge.formats.api import Policy
from exactmerge.formats.documents import decode, encode
from exactmerge.formats.review import SETTINGS, Settings
from exactmerge.rounds import admin, settings
from exactmerge.rounds.archive.safeguards import Limits, tightened
from exactmerge.rounds.state.facts import Enrolment
from tests.rounds.common.restoring import restore_in_place, snapshot
from tests.rounds.toy import Toy

POLICIES = [
    Policy(),
    Policy(min_sites=1, close_at=1, sample=1, round_every_s=60.0, allow_unverified=True),
    Policy(min_sites=5, max_examples=10, allow_unverified=False, settings={"Epsilon": "small"}),
    Policy(sample=4, round_every_s=5.0, hold=True, settings={"epsilon": 3}),
    Policy(settings={f"s{number}": number for number in range(SETTINGS)}),
]


def test_the_stricter_of_any_two_is_valid_and_a_policy_is_as_strict_as_itself():
    for was, later in product(POLICIES, repeat=2):
        policy = tightened(was, later)
        admin.check_policy(decode(encode(policy), Policy, "a policy"))
        assert tightened(policy, later) == policy
        assert was is not later or policy == was
        assert Limits.of(policy).epsilon or not (Limits.of(was).epsilon or Limits.of(later).epsilon)


@pytest.mark.parametrize(("was", "later"), [(900, None), (None, 900), (50, 900), (900, 500)])
def test_a_sites_own_limits_are_the_last_that_it_was_given_and_its_other_settings_go_back(was, later):
    def give(limit, rate):
        toy.take([lambda view: admin.set_cap(view, "m", "x", limit, 0)])
        assert toy.commit(admin.set_site_settings(toy.view(), "m", "x", {"epsilon": limit, "lr": rate}, 0))

    toy = Toy(max_examples=100)
    give(was, 1)
    early = snapshot(toy)
    give(later, 2)
    restore_in_place(toy, early)
    assert (Limits.of(toy.model().sites["x"]), toy.model().sites["x"].settings["lr"]) == (Limits(later, later), 1)


@pytest.mark.parametrize(("was", "own"), [(None, 9000), (8000, 9000), (8000, 700)])
def test_a_stricter_model_takes_no_later_limit_from_a_site(was, own):
    def limit_all(limit):
        changes = {"max_examples": limit, "settings": {"epsilon": limit} if limit else {}}
        toy.take([lambda view: admin.set_policy(view, "m", changes, 0)])

    toy = Toy()
    limit_all(was)
    early = snapshot(toy)
    limit_all(500)
    assert toy.commit(admin.set_cap(toy.view(), "m", "x", own, 0))
    assert toy.commit(admin.set_site_settings(toy.view(), "m", "x", {"epsilon": own}, 0))
    restore_in_place(toy, early)
    assert [Limits.of(each) for each in (toy.model().sites["x"], toy.model().policy)] == [
        Limits(own, own),
        Limits(500, 500),
    ]


def test_a_restore_gives_no_site_the_cap_of_its_namesake():
    def enrol(token, cap):
        assert toy.commit(admin.add_sites(toy.view(), "m", {"north": Enrolment(token, cap)}, 0))

    early = snapshot(toy := Toy())
    enrol("the first", None)
    assert toy.commit(admin.set_cap(toy.view(), "m", "north", 5, 0))
    restore_in_place(toy, early)
    enrol("the second", 5000)
    restore_in_place(toy, snapshot(toy))
    assert toy.model().sites["north"].max_examples == 5000


@pytest.mark.parametrize("whose", ["the model's", "its own"])
def test_a_later_epsilon_takes_no_site_over_the_limit_of_settings(whose):
    toy, own = Toy(), POLICIES[-1].settings
    assert toy.commit(admin.set_site_settings(toy.view(), "m", "x", own, 0))
    early = snapshot(toy)
    assert toy.commit(admin.set_site_settings(toy.view(), "m", "x", {"s0": None}, 0))
    if whose == "its own":
        assert toy.commit(admin.set_site_settings(toy.view(), "m", "x", {"epsilon": 3}, 0))
    else:
        assert toy.commit(admin.set_policy(toy.view(), "m", {"settings": {"epsilon": 3}}, 0))
    restore_in_place(toy, early)
    settings.check_count(toy.model().policy.settings, "x", toy.model().sites["x"].settings)
    assert decode(encode(settings.of(toy.model(), "x")), Settings, "an answer") == own | {"epsilon": 3}
