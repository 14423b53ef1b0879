"""A restore takes the stricter of two policies, and the result is one that an admin could have set."""

from itertools import product

import pytest

from exactmerge.formats.api import Policy
from exactmerge.formats.documents import decode, encode
from exactmerge.formats.review import SETTINGS
from exactmerge.rounds import admin
from exactmerge.rounds.facts import Enrolment
from exactmerge.rounds.safeguards import Limits, tightened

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
