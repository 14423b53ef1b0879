"""The log's chain: what breaks it, and what must not."""

from contextlib import nullcontext
from itertools import permutations

import pytest
from msgspec.structs import replace

from exactmerge import ExactMergeError
from exactmerge.cli.main import run
from exactmerge.errors import quote
from exactmerge.formats import chain
from exactmerge.formats.api import Action
from exactmerge.formats.documents import encode
from exactmerge.rounds import admin
from exactmerge.rounds.archive import backup
from exactmerge.rounds.archive.migration import OldWitness
from exactmerge.rounds.identity import erasure
from exactmerge.rounds.state import audit_log
from exactmerge.rounds.state.facts import Enrolment
from exactmerge.server.gateway import audit_writer
from tests.rounds.toy import Toy

NAMES = ["a", "St Mary's", 'x "a" y', "x 'a' \"y\"", "back\\", ",", "عيادة", "\U000e0080" * 40, "[erased 00]"]


def lines_of(toy):
    return sorted(toy.view().log.values(), key=lambda line: line.number)


def chained_toy():
    toy = Toy()
    while transaction := audit_log.chain_loose_lines(toy.view()):
        assert toy.act(transaction, audit_log.NODE)
    return toy


@pytest.fixture
def lines():
    toy = chained_toy()
    assert toy.act(admin.add_sites(toy.view(), "m", dict.fromkeys(NAMES, Enrolment("h")), 5.0), "ann")
    assert toy.act(admin.set_pin(toy.view(), "m", 0, True, 6.0), "bo")
    return lines_of(toy)


def test_any_change_to_a_line_or_to_their_order_is_found(lines):
    head = chain.verify(lines).head
    changes = dict.fromkeys(("action", "actor", "address", "forwarded_for", "hash"), "other")
    changes |= {"time": 5.5, "previous": (), "salts": (), "detail": lines[2].detail.replace("'a'", "'b'", 1)}
    forged = [[*lines[:2], replace(lines[2], **{field: value}), lines[3]] for field, value in changes.items()]
    forged += [lines[1:], lines[:3], [*lines[:2], replace(lines[3], number=3)], [lines[1], lines[0], *lines[2:]]]
    for each in forged:
        with pytest.raises(ExactMergeError, match="the log is not whole"):
            chain.verify(each, head)


def test_a_line_that_nothing_follows_cannot_be_slipped_in(lines):
    extra = chain.linked(Action(5.5, "export", "m: version 0", "bo"), (lines[2].hash,), str)
    forged = [replace(line, number=n) for n, line in enumerate([*lines[:3], extra, lines[3]], 1)]
    with pytest.raises(ExactMergeError, match="line 4"):
        chain.verify(forged, lines[3].hash)


@pytest.mark.parametrize("order", [NAMES, NAMES[::-1]])
def test_each_name_can_be_erased_alone_and_the_hashes_stay(lines, order):
    verified = chain.verify(lines)
    for done, name in enumerate(order, 1):
        lines = [chain.erased(line, quote(name)) for line in lines]
        left = [found[0] for found in chain.QUOTED.finditer(lines[2].detail)]
        assert sorted(left) == sorted(map(quote, order[done:])) and len(lines[2].salts) == len(left)
        assert chain.verify(lines) == verified


def test_two_writers_cannot_both_follow_one_line():
    toy = chained_toy()
    late = audit_log.chained(toy.view(), admin.set_cap(toy.view(), "m", "x", 1, 0.0), audit_log.Actor("ann"), str)
    assert toy.act(admin.set_pin(toy.view(), "m", 0, True, 0.0))
    assert not toy.commit(late)


def test_an_earlier_releases_lines_are_chained_in_the_ledgers_order_and_its_witness_still_tells():
    toy, behind = Toy(), Toy()
    for number in range(100):
        toy.put(f"log/{hash(str(number)):x}", {"time": -number, "action": "pin", "detail": f"m: version {number}"})
    witness = OldWitness.of(toy.view())
    for each in (toy, behind):
        while transaction := audit_log.chain_loose_lines(each.view()):
            assert each.act(transaction, audit_log.NODE)
    assert chain.verify(lines_of(toy)).lines == 102
    assert [(line.time, line.actor, line.address) for line in lines_of(toy)[2:]] == [
        (-n, "root", "") for n in range(100)
    ]
    assert witness.is_in(toy.view()) and not witness.is_in(behind.view())


def test_a_backups_lines_join_another_log_once_and_their_head_names_the_others(lines):
    toy = Toy()
    toy.keys = {key: fact for key, fact in toy.keys.items() if not key.startswith("log/")}
    assert toy.act(admin.set_cap(toy.view(), "m", "x", 1, 9.0))
    own = chain.verify(lines_of(toy)).head
    for part in (lines[:2], lines, [Action(1.0, "pin", "from an earlier release")]):
        assert toy.act(backup.add_lines(toy.view(), part, 10.0))
        assert backup.add_lines(toy.view(), part, 10.0) is None
        assert chain.verify(lines_of(toy), own)
    with pytest.raises(ExactMergeError, match=r"all hashes hold.*from line 1 to 4"):
        chain.verify(lines_of(toy), lines[-1].hash)
    assert len([line for line in lines_of(toy) if line.action != "restore_log"]) == 6


@pytest.mark.parametrize("joined_by", ["pin", chain.RESTORED])
def test_a_line_before_the_head_that_only_a_later_one_follows_does_not_pass_as_vouched_for(lines, joined_by):
    extra = chain.linked(Action(5.5, "export", "m: version 0", "bo"), (lines[2].hash,), str)
    last = chain.linked(Action(7.0, joined_by, "", "bo"), (lines[3].hash, extra.hash), str)
    forged = [replace(line, number=n) for n, line in enumerate([*lines[:3], extra, lines[3], last], 1)]
    words = f"from line 4 to 4.*--head {last.hash}" if joined_by == chain.RESTORED else "line 4 was put in"
    with pytest.raises(ExactMergeError, match=words):
        chain.verify(forged, lines[3].hash)


def test_a_line_of_a_restore_does_not_hide_a_change_of_order(lines, tmp_path, capsys):
    last = chain.linked(Action(7.0, chain.RESTORED, "", "bo"), (lines[1].hash, lines[3].hash), str)
    forged = [replace(line, number=n) for n, line in enumerate([lines[0], lines[2], lines[1], lines[3], last], 1)]
    (file := tmp_path / "log.jsonl").write_bytes(b"".join(encode(line) + b"\n" for line in forged))
    heads = (lines[3].hash, last.hash, chain.verify(forged).head)
    assert [run(["log", "--file", str(file), "--head", head]) for head in heads] == [1, 1, 0]
    assert "do not vouch for the order of 1 lines, from line 3" in capsys.readouterr().out
    assert (chain.verify(forged).late, chain.verify(lines).late) == ((3,), ())


def numbered(lines):
    return [replace(line, number=number) for number, line in enumerate(lines, 1)]


@pytest.mark.parametrize("order", ["0-231", "0213-", "0-213", "-0231", "0-123"])
def test_a_line_that_is_marked_as_lost_excuses_no_move(lines, order):
    last = chain.linked(Action(7.0, chain.RESTORED, "", "bo"), (lines[1].hash, lines[3].hash), str)
    log = [*(chain.lost(0) if each == "-" else lines[int(each)] for each in order), last]
    with pytest.raises(ExactMergeError, match="does not vouch"):
        chain.verify(numbered(log), lines[3].hash)


@pytest.mark.parametrize("repeats", [0, 1])
def test_a_head_from_after_a_restore_passes_its_own_order_and_no_other(lines, repeats):
    own = chain.linked(Action(6.5, "add_admin", "cy", "root"), (), str)
    last = chain.linked(Action(7.0, chain.RESTORED, "", "bo"), (own.hash, lines[3].hash), str)
    true = (own, *lines, *lines[3:] * repeats)
    head = chain.verify(numbered([*true, last])).head
    for order in permutations(true):
        with nullcontext() if order == true else pytest.raises(ExactMergeError):
            chain.verify(numbered([*order, last]), head)


def test_after_a_second_restore_that_head_doubts_only_the_new_clusters_lines(lines):
    second, third = (chain.linked(Action(time, "add_admin", "cy", "root"), (), str) for time in (6.5, 7.5))
    join = chain.linked(Action(7.0, chain.RESTORED, "", "bo"), (second.hash, lines[3].hash), str)
    last = chain.linked(Action(8.0, chain.RESTORED, "", "bo"), (third.hash, join.hash), str)
    head = chain.verify(numbered([second, *lines, join])).head
    for order, doubted in (([second, *lines], 1), ([*lines, second], 7)):
        with pytest.raises(ExactMergeError, match=f"from line 1 to {doubted}"):
            chain.verify(numbered([third, *order, join, last]), head)


def test_a_line_that_has_waited_on_a_node_brings_no_erased_name_back():
    toy = chained_toy()
    waiting = [Action(1.0 + number, "refused", f"m: GET for {quote(site)}", "ann") for number, site in enumerate("xy")]
    assert toy.act(erasure.begin(toy.view(), "m", "x", 3.0))
    assert toy.act(audit_writer._unless_logged(toy.view(), waiting)) and not audit_writer._unless_logged(
        toy.view(), waiting
    )
    assert toy.act(audit_writer._unless_repeated(toy.view(), Action(4.0, "read_uploads", "m: round 1, of 'x', 'y'")))
    assert [line.detail for line in lines_of(toy)[-3:]] == [
        "m: GET for [erased site]",
        "m: GET for 'y'",
        "m: round 1, of [erased site], 'y'",
    ]
