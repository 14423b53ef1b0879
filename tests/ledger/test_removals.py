"""Real etcd members, whose logs end in a change of voters as a power cut leaves it."""

import pytest
from msgspec.structs import replace

from exactmerge.deploy.local_plan import member_text
from exactmerge.deploy.member_log import (
    ADD_VOTER,
    ENTRY,
    MEMBERSHIP,
    REMOVE,
    _frames,
    _message,
    _number,
    _records,
    read_log,
)
from tests.ledger.members import Scene, eventually
from tests.ledger.test_waiting import replace_member

STAYERS, LEAVER = (0, 1, 2), 3
EMPTY = {}


def log_of(scene, i):
    return read_log(scene.data(i) / "etcd")


def append(scene, i, *entries):
    """As if they had come from the leader of its term."""
    (term, last), file = log_of(scene, i).position, max(scene.data(i).glob("etcd/member/wal/*.wal"))
    *_, (record, end) = _records(file.read_bytes())
    added = [(ENTRY, _message({2: term, 3: index} | entry)) for index, entry in enumerate(entries, last + 1)]
    with file.open("r+b") as out:
        out.seek(end)
        out.write(b"".join(_frames(added, _number(record, 2))))


def change(kind, member_id, about=b""):
    return {1: MEMBERSHIP, 4: _message({2: kind, 3: member_id, 4: about})}


def kill_with_equal_logs(scene):
    everyone = range(len(scene.names))

    def are_equal():
        scene.start(*everyone)
        scene.write(count=1)
        scene.check_whole()
        scene.kill(*everyone)
        logs = [log_of(scene, i) for i in everyone]
        return len({*(log.position for log in logs), *((log.term, log.position[1]) for log in logs)}) == 1

    eventually(are_equal)


@pytest.fixture
def scene(tmp_path):
    """Four voters, of which one has been replaced and is about to be removed."""
    with Scene(tmp_path, count=4) as scene:
        kill_with_equal_logs(scene)
        plan = replace(scene.plan, members={scene.names[i]: scene.plan.members[scene.names[i]] for i in STAYERS})
        retired = f'retired = ["{scene.config(LEAVER).seat.peer_url}"]\n'
        for i in STAYERS:
            scene.config_path(i).write_text(retired + member_text(plan, scene.names[i]))
        yield scene


def log_removal(scene, *which):
    """Member 0 leads, and has one entry more."""
    for i in which:
        append(scene, i, change(REMOVE, log_of(scene, LEAVER).member_id))
    append(scene, 0, EMPTY)


def check_stayers(scene):
    scene.write(*STAYERS, count=1)
    assert all(scene.held_by(i) == sorted(scene.written.values()) for i in STAYERS)


def test_the_voters_go_on_after_a_power_cut_during_the_removal_of_one_that_stays_off(scene):
    log_removal(scene, *STAYERS)
    scene.cut_power(*STAYERS)
    scene.start(*STAYERS)
    check_stayers(scene)
    assert max(scene.data(0).glob("etcd/member/wal/*.wal")).stat().st_size == 64_000_000


def test_so_they_do_if_two_are_running_already_when_the_third_answers(scene):
    log_removal(scene, *STAYERS)
    scene.start(0, 1)
    eventually(lambda: scene.etcd(0) and scene.etcd(1))
    scene.cut_power(2)
    scene.start(2)
    check_stayers(scene)


@pytest.mark.parametrize("is_lost", [False, True])
def test_a_removal_that_only_two_have_logged_waits_for_the_leaver_or_a_recovery_and_says_so(scene, is_lost):
    log_removal(scene, 0, 1)
    scene.cut_power(*STAYERS, LEAVER)
    scene.start(*STAYERS)
    advice = "start the member that was being removed, or if that is lost, restart ledger0 once with --recover"
    eventually(lambda: scene.said(2, advice))
    if is_lost:
        scene.kill(0)
        scene.start(0, options=["--recover"])
    else:
        scene.start(LEAVER)
    check_stayers(scene)


def test_the_log_reader_agrees_with_etcd_on_a_promotion_that_follows_the_members_removal(tmp_path):
    add_learner, learner = 3, b'{"id": 5, "peerURLs": ["http://127.0.0.1:1"], "isLearner": true}'
    with Scene(tmp_path) as scene:
        kill_with_equal_logs(scene)
        promotion = change(ADD_VOTER, 5, b'{"id": 5, "isPromote": true}')
        for i in range(3):
            append(scene, i, change(add_learner, 5, learner), change(REMOVE, 5), promotion)
        scene.start(0, 1, 2)
        scene.write(count=1)
        assert log_of(scene, 0).voters == set(scene.voters(0).values())


def test_a_member_that_is_replaced_by_one_at_an_address_that_it_has_as_retired_stays_out(tmp_path):
    with Scene(tmp_path, count=1) as scene:
        first = scene.config_path(0).read_text()
        scene.start(0)
        scene.write()
        scene.start(new := replace_member(scene, 0))
        eventually(lambda: list(scene.voters(new)) == ["new"])
        scene.cut_power(0)
        scene.wipe(0)
        scene.config_path(0).write_text(f'edition = 3\nretired = ["{scene.config(new).seat.peer_url}"]\n{first}')
        scene.log(new).write_text("")
        scene.start(0)
        eventually(lambda: scene.said(new, "unless this machine was replaced") or scene.said(new, "rejoin:"))
        assert not scene.said(new, "rejoin:") and list(scene.voters(0)) == ["ledger0"]
        assert scene.held_by(0) == sorted(scene.written.values())


def test_a_ledger_is_recovered_from_a_member_that_has_been_replaced(tmp_path):
    with Scene(tmp_path, count=1) as scene:
        scene.start(0)
        scene.write()
        scene.start(new := replace_member(scene, 0))
        eventually(lambda: list(scene.voters(new)) == ["new"] and not log_of(scene, 0).votes)
        scene.wipe(new)
        scene.kill(0)
        scene.start(0, options=["--recover"])
        scene.write(0)
        assert scene.held_by(0) == sorted(scene.written.values())
