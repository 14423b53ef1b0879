"""The start rules, for logs that end within moments of a change of voters."""

import dataclasses
from itertools import permutations

import pytest
from msgspec.structs import replace

from exactmerge.deploy.member_log import (
    ADD_VOTER,
    METADATA,
    REMOVE,
    LogReader,
    _checksum,
    _message,
    _number,
    _part,
    _records,
    commit_all,
)
from tests.deploy.test_member_branches import once_recovered, recovered
from tests.deploy.test_member_log import LogFile
from tests.deploy.test_member_rules import BLANK, running, starters, stopped


def with_log(standing, **fields):
    return replace(standing, log=dataclasses.replace(standing.log, **fields))


def just_promoted(folder, name, voters):
    """Its log ends with the promotion of the last of these voters, which lies past its commit mark."""
    file = LogFile(folder / name)
    for index, voter in enumerate(voters, 1):
        file.add_entry(2, index, _message({2: ADD_VOTER, 3: ord(voter)}))
    file.write()
    return with_log(replace(BLANK, log=LogReader(folder / name).read()), member_id=ord(name), ledger_id=1)


def removing(name, index, voters="abd"):
    """Its log has the removal of c, past its commit mark."""
    return with_log(stopped(name, (2, index), voters), leaving=ord("c"))


@pytest.mark.parametrize(("voters", "missed"), [("abcd", "b"), ("abcefd", "be")])
def test_a_member_that_is_put_back_to_a_promotion_elects_nobody_among_the_earlier_voters(tmp_path, voters, missed):
    standings = {name: running(stopped(name, (2, 20), voters)) for name in voters}
    standings |= {name: running(stopped(name, (2, 3), voters[:-1])) for name in missed}
    assert "c" not in starters(standings | {"c": just_promoted(tmp_path, "c", voters)})


def test_a_majority_starts_after_a_power_cut_just_after_a_promotion(tmp_path):
    standings = {name: just_promoted(tmp_path, name, "abcd") for name in "bcd"} | {"a": stopped("a", (2, 5), "abcd")}
    for order in permutations("abcd"):
        started = starters(standings, order)
        assert len(started) == 3 and started > {"a", "d"}


def test_the_voters_start_though_the_leader_that_they_remove_has_the_newest_log():
    standings = {name: removing(name, 12 if name == "c" else 9) for name in "abcd"}
    for order in permutations("abcd"):
        assert starters(standings, order, retired={"c"}) == set("abcd")


def test_a_voter_that_missed_a_replacement_starts_though_the_removed_leader_has_the_newest_log():
    standings = {name: running(removing(name, 9)) for name in "ad"}
    standings |= {"b": stopped("b", (2, 5)), "c": stopped("c", (2, 12), "abd", vouched=True)}
    assert starters(standings, retired={"c"}) == set("abd")


@pytest.mark.parametrize(("voters", "blank"), [("ab", ""), ("abd", "d")])
def test_the_log_of_a_leaver_still_counts_if_one_rollback_could_hide_a_write_of_it(voters, blank):
    standings = {name: BLANK if name in blank else removing(name, 9, voters) for name in voters}
    leaver = {"c": running(removing("c", 12, voters))}
    assert len(starters(standings | leaver) - {"c"}) <= 1


@pytest.mark.xfail(strict=True, reason="etcd needs three of four, and two that are behind may be two of three")
def test_all_voters_start_after_a_power_cut_during_the_removal_of_one_that_stays_off():
    standings = {"a": removing("a", 12), "b": removing("b", 9), "c": None, "d": removing("d", 9)}
    assert starters(standings, retired={"c"}) == set("abd")


def test_a_removed_member_that_is_to_go_on_alone_votes_under_a_new_id_and_its_checksums_hold(tmp_path):
    own, file = 2**63 + 5, LogFile(tmp_path)
    file.content, file.checksum = b"", 0
    file.add(METADATA, _message({1: own, 2: 9}))
    for index, (change, member) in enumerate([(ADD_VOTER, own), (ADD_VOTER, 7), (REMOVE, own)], 1):
        file.add_entry(2, index, _message({2: change, 3: member}))
    file.write()
    commit_all(tmp_path)
    log, checksum = LogReader(tmp_path).read(), 0
    assert log.votes and log.member_id != own and log.committed == 4
    for record, _ in _records(file.path.read_bytes()):
        checksum = _checksum(_part(record, 3), checksum)
        assert checksum == _number(record, 2)


@pytest.mark.xfail(strict=True, reason="the member that runs may hold the later ledger")
def test_a_ledger_that_most_of_its_voters_have_left_holds_nobody_back_though_its_last_member_runs():
    standings = {name: recovered(name=name, voters="ab") for name in "ab"} | {"c": running(once_recovered("c"))}
    assert starters(standings) >= {"a", "b"}
