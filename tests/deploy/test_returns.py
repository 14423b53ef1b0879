"""The start rules, for a member whose data is from before its successors' time."""

from itertools import pairwise, product

import pytest
from msgspec.structs import replace

from exactmerge.deploy import bundle
from exactmerge.deploy.member_config import load_member_config
from exactmerge.deploy.member_rules import Start, Survey, returned, without_quorum
from tests.deploy.test_member_rules import BLANK, decide, running, starters, stopped

RETURNED = stopped("a", (2, 5), "a", outdated=True)


def settings_along(folder, addresses):
    """Of a sole member at each of these addresses in turn."""
    bundle.init(folder, ["n"], [addresses[0]])
    found = [load_member_config(folder / f"hosts/{addresses[0]}/ledger.toml")]
    for old, new in pairwise(addresses):
        bundle.add(folder, new, replaces=old)
        found.append(load_member_config(folder / f"hosts/{new}/ledger.toml"))
    return found


@pytest.mark.parametrize("own", [RETURNED, replace(RETURNED, vouched=True, recovered=True)])
@pytest.mark.parametrize(
    "d",
    [
        None,
        running(stopped("d", (2, 3), "d", ledger=2)),
        stopped("d", (2, 3), "d", ledger=2, outdated=True),
        stopped("d", (3, 9), "d"),
        stopped("d", (3, 9), "e"),
        running(stopped("a", (3, 9), "a")),
    ],
    ids=["silent", "another ledger", "returned too", "took over", "has handed on", "runs from a copy"],
)
def test_a_sole_voter_does_not_resume_if_its_successor_may_have_gone_on(own, d):
    assert decide("a", {"a": own, "d": d}, retired={"d"}) is Start.WAIT
    assert decide("a", {"a": replace(own, outdated=False), "d": d}, retired={"d"}) is Start.RESUME


def test_a_sole_voter_resumes_if_its_successor_never_took_over_or_is_given_up():
    for d in (BLANK, stopped("d", (2, 4), "a")):
        assert decide("a", {"a": RETURNED, "d": d}, retired={"d"}) is Start.RESUME
    assert decide("a", {"a": RETURNED, "d": None}, retired={"d"}, given_up={"d"}) is Start.RESUME


def test_a_sole_voter_that_may_be_on_a_copy_is_told_to_recover():
    assert "--recover" in without_quorum(Survey("a", {"a": RETURNED, "d": None}, retired={"d"})).reason


def test_three_that_have_all_returned_wait_for_their_silent_successors():
    standings = {name: stopped(name, (2, 5), outdated=True) for name in "abc"} | dict.fromkeys("def")
    assert not starters(standings, retired=set("def"))
    assert starters(standings, retired=set("def"), given_up=set("def")) == set("abc")


def test_every_later_move_of_a_sole_member_outdates_its_data_at_any_address(tmp_path):
    found = settings_along(tmp_path, "adeadfa")
    for i, now in enumerate(found):
        assert [now.outdates(then.replacements, True) for then in found[: i + 1]] == [True] * i + [False]


def test_no_growth_or_replacement_of_others_outdates_a_member_that_stays(tmp_path):
    def own():
        return load_member_config(tmp_path / "hosts/a/ledger.toml")

    then = settings_along(tmp_path, "ada")[-1].replacements
    bundle.grow_ledger(tmp_path, ["b", "c"])
    bundle.add(tmp_path, "d", replaces="b")
    bundle.add(tmp_path, "b", replaces="c")
    assert not own().outdates(then, False)


def test_data_of_an_earlier_release_is_outdated_only_where_a_host_may_have_returned(tmp_path):
    found = settings_along(tmp_path, "adea")
    assert [each.outdates(None, vouched=True) for each in found] == [False, False, False, True]
    assert [each.outdates(None, vouched=False) for each in found] == [False, False, True, True]


def test_a_sole_voters_data_is_outdated_by_one_replacement_though_the_ledger_has_grown_since(tmp_path):
    settings_along(tmp_path, "ad")
    bundle.grow_ledger(tmp_path, ["a", "e"])
    assert load_member_config(tmp_path / "hosts/a/ledger.toml").outdates(0, True, alone=True)
    assert not load_member_config(tmp_path / "hosts/d/ledger.toml").outdates(1, False, alone=True)


@pytest.mark.parametrize(("ours", "theirs"), list(product([None, 0, 1], repeat=2)))
def test_an_outdated_member_is_passed_over_only_by_one_whose_data_is_known_to_be_later(ours, theirs):
    own, other = stopped("d", (2, 3), "d", ledger=2, replacements=ours), replace(RETURNED, replacements=theirs)
    assert returned(own, {"a": other, "d": own}) == ({"a"} if (ours, theirs) == (1, 0) else set())
    assert not returned(own, {"a": replace(other, outdated=False), "d": own})


@pytest.mark.xfail(strict=True, reason="without a note, it looks like a member that has moved twice and is current")
def test_unnoted_data_that_returns_at_a_new_address_without_a_reboot_is_outdated(tmp_path):
    assert settings_along(tmp_path, "ade")[-1].outdates(None, vouched=True)


@pytest.mark.xfail(strict=True, reason="it looks like the first host's data, which has returned at the third address")
def test_a_sole_member_that_has_moved_twice_under_0_5_0_does_not_wait_at_its_upgrade(tmp_path):
    assert not settings_along(tmp_path, "ade")[-1].outdates(None, vouched=False)  # 0.5.0 vouches for nothing.


@pytest.mark.xfail(strict=True, reason="without a note, nothing shows whose data is the later, so both wait")
def test_a_host_that_returns_with_data_of_0_5_0_does_not_stop_its_successor():
    own = running(stopped("d", (2, 3), "d", ledger=2, replacements=1))
    assert returned(own, {"a": RETURNED, "d": own}) == {"a"}
