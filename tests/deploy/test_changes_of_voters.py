"""The start rules, for logs that end within moments of a change of voters."""

import dataclasses
from itertools import permutations

import pytest
from msgspec.structs import replace

from exactmerge.deploy.member_log import (
    ADD_VOTER,
    ENTRY,
    METADATA,
    REMOVE,
    LogReader,
    _checksum,
    _message,
    _number,
    _part,
    _records,
    commit_all,
    commit_through,
)
from exactmerge.deploy.member_rules import Survey, without_quorum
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
    return with_log(stopped(name, (2, index), voters), leaving=ord("c"), leaving_at=9)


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


STAYERS = {"a": removing("a", 12), "b": removing("b", 9), "c": None, "d": removing("d", 9)}


def test_a_removal_that_three_of_four_have_logged_is_committed_so_two_of_three_suffice():
    assert all(Survey(name, STAYERS, {"c"}).proves_removal for name in "abd")
    marked = STAYERS | {"a": stopped("a", (2, 12), "abd")}
    assert starters(marked, retired={"c"}) == {"a", "d"}


@pytest.mark.parametrize(
    "b",
    [
        None,
        stopped("b", (2, 8), "abcd"),
        stopped("b", (3, 12), "abcd"),
        with_log(STAYERS["b"], term=3),
        with_log(STAYERS["b"], ledger_id=2),
        with_log(STAYERS["b"], member_id=ord("e")),
        STAYERS["d"],
    ],
    ids=["silent", "behind", "another leader's", "has voted since", "another ledger's", "no voter", "heard twice"],
)
def test_a_removal_that_may_be_undone_is_not_taken_for_committed(b):
    assert not Survey("a", STAYERS | {"b": b}, {"c"}).proves_removal


def test_the_leaver_is_a_witness_to_its_removal_and_does_not_mark_it():
    standings = STAYERS | {"b": stopped("b", (2, 8), "abcd"), "c": removing("c", 9)}
    assert [Survey(name, standings, {"c"}).proves_removal for name in "ac"] == [True, False]


def test_a_member_that_waits_for_a_leaver_says_so():
    standings = STAYERS | {"b": stopped("b", (2, 8), "abcd")}
    assert "being removed" in without_quorum(Survey("b", standings, {"c"})).reason
    plain = {name: stopped(name, (2, index)) for name, index in zip("abc", (9, 5, 7), strict=True)}
    assert "--without a" in without_quorum(Survey("b", plain)).reason


@pytest.mark.xfail(strict=True, reason="b may have forgotten writes that a alone has, and c may run and vote")
def test_three_start_after_a_power_cut_during_a_removal_that_only_two_have_logged_while_the_leaver_stays_off():
    assert starters(STAYERS | {"b": stopped("b", (2, 8), "abcd")}, retired={"c"}) == set("abd")


def test_a_removal_is_marked_as_committed_without_what_follows_and_the_file_keeps_its_length(tmp_path):
    file = LogFile(tmp_path)
    for index, (change, member) in enumerate([(ADD_VOTER, 5), (ADD_VOTER, 7), (ADD_VOTER, 8), (REMOVE, 5)], 1):
        file.add_entry(2, index, _message({2: change, 3: member}))
    file.add(ENTRY, _message({2: 2, 3: 5}))
    file.content += (1024).to_bytes(8, "little") + b"torn" * 100 + bytes(4096)
    file.write()
    size, before = file.path.stat().st_size, LogReader(tmp_path).read()
    commit_through(tmp_path, before.leaving_at)
    assert LogReader(tmp_path).read() == dataclasses.replace(before, committed=4, leaving=0, leaving_at=0)
    assert file.path.stat().st_size == size and b"torn" not in file.path.read_bytes()


def test_a_promotion_that_follows_the_members_removal_makes_no_voter(tmp_path):
    file = LogFile(tmp_path)
    for index, (change, member) in enumerate([(ADD_VOTER, 7), (REMOVE, 5), (ADD_VOTER, 5)], 1):
        file.add_entry(2, index, _message({2: change, 3: member}))
    file.write()
    assert LogReader(tmp_path).read().alone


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


def test_a_ledger_is_deserted_only_once_most_of_its_voters_have_left_it():
    standings = {name: recovered(name=name, voters="ab") for name in "ab"} | {"c": running(once_recovered("c"))}
    assert [Survey("c", standings).branches.is_deserted(ledger) for ledger in (2, 3)] == [False, True]
    for b in (None, BLANK, once_recovered("b")):
        assert not Survey("c", standings | {"b": b}).branches.is_deserted(3)
    assert not Survey("c", standings | {"c": running(once_recovered("c", "c"))}).branches.is_deserted(3)
