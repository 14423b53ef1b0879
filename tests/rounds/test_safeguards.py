"""A restore takes the stricter of two policies, and the result is one that an admin could have set."""

from itertools import product

import pytest

from exactmerge.errors import Refused
from exactmerge.formats.api import Policy
from exactmerge.formats.documents import decode, encode
from exactmerge.formats.review import SETTINGS
from exactmerge.rounds import admin, settings
from exactmerge.rounds.facts import Enrolment
from exactmerge.rounds.safeguards import Limits, tightened
from tests.rounds.test_restoring import restore_in_place, snapshot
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
        policy, _ = tightened(was, {}, later, {})
        admin.check_policy(decode(encode(policy), Policy, "a policy"))
        assert tightened(policy, {}, later, {})[0] == policy
        assert was is not later or policy == was
        assert Limits.of(policy).epsilon or not (Limits.of(was).epsilon or Limits.of(later).epsilon)


@pytest.mark.parametrize(
    ("was", "later", "kept"), [(900, None, 100), (None, 900, None), (50, 900, 50), (900, 500, 500)]
)
def test_a_sites_own_cap_is_judged_by_what_it_may_claim(was, later, kept):
    policy = Policy(max_examples=100)
    _, sites = tightened(policy, {"x": Enrolment("token", was)}, policy, {"x": Limits(later)})
    assert sites["x"].max_examples == kept


@pytest.mark.parametrize(("was", "later", "kept"), [(None, 9000, 9000), (8000, 9000, 8000), (8000, 700, 700)])
def test_a_stricter_model_puts_no_site_below_what_it_had_both_times(was, later, kept):
    def policy(limit):
        return Policy(max_examples=limit, settings={"epsilon": limit} if limit else {})

    _, sites = tightened(policy(was), {"x": Enrolment("token")}, policy(500), {"x": Limits(later, later)})
    assert Limits.of(sites["x"]) == Limits(kept, kept)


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


@pytest.mark.xfail(strict=True, raises=Refused, reason="journal/leads-of-backups.md")
def test_a_later_epsilon_takes_no_site_over_the_limit_of_settings():
    site = Enrolment("token", settings=POLICIES[-1].settings)
    policy, sites = tightened(Policy(), {"x": site}, Policy(settings={"epsilon": 3}), {})
    settings.check_count(policy.settings, "x", sites["x"].settings)
