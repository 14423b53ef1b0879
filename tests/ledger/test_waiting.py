"""Real etcd members start, vote and give up a log only on evidence."""

import asyncio
import re
import shutil
import time
from contextlib import suppress

import pytest

from exactmerge.deploy.local_plan import member_text
from exactmerge.errors import Unavailable
from exactmerge.rounds.state.checksums import with_checksums
from exactmerge.rounds.state.ledger import Put, Transaction
from tests.ledger.members import Scene, eventually, files_in, pause, read_log


@pytest.fixture
def scene(tmp_path, request):
    with Scene(tmp_path) as scene:
        getattr(request, "param", Scene.found)(scene)
        scene.write()
        yield scene


def leave_writes_on_member_2_alone(scene):
    """Member 1 misses them, and member 0 is rolled back. Both are started, and member 2 is not."""
    scene.check_whole()
    scene.copy_disk(0)
    scene.kill(1)
    scene.write(0, 2)
    scene.cut_power(0, 2)
    scene.roll_back(0)
    scene.start(0, 1)
    eventually(lambda: scene.said(0, "no word from ledger2, whose log may be the newest"))


def test_a_rebooted_member_waits_for_a_silent_one_however_long_it_takes(scene):
    leave_writes_on_member_2_alone(scene)
    time.sleep(12)  # 0.5.0 started after 10 s.
    assert scene.etcd(0) is None
    scene.start(2)
    scene.check_whole()


@pytest.mark.parametrize("stop", [Scene.kill, Scene.cut_power])
def test_a_rolled_back_member_does_not_choose_between_two_that_answer_it_but_not_each_other(scene, stop):
    """The leader's etcd is paused, so the lagging member would win any race for its vote."""
    scene.check_whole()
    leader = scene.leader()
    lagging, third = {0, 1, 2} - {leader}
    scene.copy_disk(third)
    scene.kill(lagging)
    scene.write(leader, third)
    scene.etcd(leader).suspend()
    stop(scene, third)
    scene.roll_back(third)
    scene.start(lagging, third)
    eventually(lambda: scene.said(third, f"it may lack what {scene.names[leader]} holds") or scene.etcd(third))
    eventually(lambda: scene.etcd(lagging))
    time.sleep(2.5)  # Longer than an election takes
    assert scene.etcd(lagging) and not scene.etcd(third)
    scene.etcd(leader).resume()
    scene.check_whole()


def test_a_member_whose_charter_has_a_flipped_bit_gets_the_true_one(scene):
    [true] = scene.ask(0, "survey").ledger_ids
    scene.cut_power(0)
    label = scene.data(0) / "etcd/charter.json"
    label.write_text(label.read_text().replace(true, f"{int(true, 16) ^ 1:016x}"))
    scene.start(0)
    scene.check_whole()
    assert [copy.ledger_id for copy in scene.ask(0, "survey").copies if copy.running] == [true] * 3


# Runs the command, whose log gives read errors for as long as the file that its first argument names exists.
UNREADABLE = """
import errno, os, pathlib, sys
from exactmerge.cli.main import main
failing, works = sys.argv.pop(1), pathlib.Path.open
def fail(path, *arguments, **options):
    if path.suffix == ".wal" and os.path.exists(failing):
        raise OSError(errno.EIO, "bad sector")
    return works(path, *arguments, **options)
pathlib.Path.open = fail
main()
"""


def test_the_others_wait_for_a_member_whose_log_cannot_be_read(scene):
    leave_writes_on_member_2_alone(scene)
    (failing := scene.folder / "failing").touch()
    scene.start(2, program=("-c", UNREADABLE, str(failing)))
    eventually(lambda: scene.said(2, "cannot be read") or scene.etcd(0))
    time.sleep(2)  # They ask every second.
    assert scene.etcd(0) is None
    failing.unlink()
    scene.check_whole()


def test_a_member_whose_log_cannot_be_read_keeps_its_vote(scene):
    scene.cut_power(0)
    scene.write(1, 2)
    (failing := scene.folder / "failing").touch()
    scene.start(0, program=("-c", UNREADABLE, str(failing)))
    eventually(lambda: scene.said(0, "if that lasts") or scene.said(0, "rejoin:"))
    scene.kill(1)
    failing.unlink()
    scene.write(0, 2)
    assert not scene.said(0, "rejoin:")


def test_a_disk_from_an_earlier_founding_does_not_pass_for_a_member(scene):
    scene.write(count=60)
    scene.check_whole()
    scene.copy_disk(2)
    earlier = set(scene.voters(0).values())
    scene.wipe(0, 1, 2)
    scene.written.clear()
    scene.found()
    scene.write()
    scene.check_whole()
    assert not earlier & set(scene.voters(0).values())
    scene.cut_power(0, 1, 2)
    scene.roll_back(2)
    scene.start(0, 1, 2)
    scene.check_whole()


async def write_fact(scene):
    ledger = scene.ledger(0)
    await ledger.commit(with_checksums(Transaction((), (Put("fact", b'{"examples":100}'),))))
    await ledger.close()
    # etcd 3.5 serves a write from memory until it has saved it and another has come. Saving moves the file's pages.
    eventually(lambda: is_saved(scene, b'"examples"'))
    eventually(lambda: scene.etcdctl(0, "put", "another key", "value"))
    eventually(lambda: is_saved(scene, b"another key"))


def is_saved(scene, text):
    return all(text in (scene.data(i) / "etcd/member/snap/db").read_bytes() for i in range(3))


def fact_at(scene, i):
    return eventually(lambda: scene.etcdctl(i, "get", "/exactmerge/fact", "--print-value-only")).strip()


def flip_fact(scene, i, digit="9"):
    pause(scene.etcd(i))
    with (scene.data(i) / "etcd/member/snap/db").open("r+b") as database:
        for found in re.finditer(b'"examples":.00', database.read()):
            database.seek(found.end() - 3)
            database.write(digit.encode())
    scene.etcd(i).resume()
    return fact_at(scene, i) == f'{{"examples":{digit}00}}'


def await_comparisons(scene):
    """Each member's next one is minutes away."""
    eventually(lambda: all(scene.said(i, "its data agrees") for i in range(3)))


@pytest.mark.parametrize("scene", [Scene.found, Scene.found_steadily], indirect=True)
def test_a_newcomer_does_not_vote_with_the_damaged_copy_that_the_leader_sent_it(scene):
    """After a chance election it may be sent a sound copy, so one run has a leader that stays."""
    asyncio.run(write_fact(scene))
    scene.outrun_the_log()
    scene.check_whole()
    await_comparisons(scene)
    leader = scene.leader()
    sound, replaced = {0, 1, 2} - {leader}
    assert flip_fact(scene, leader)
    scene.wipe(replaced)
    scene.start(replaced)
    assert fact_at(scene, replaced) == fact_at(scene, sound) == '{"examples":100}'


def test_a_working_ledger_is_read_whole_whichever_member_is_damaged(scene):
    asyncio.run(write_fact(scene))
    scene.check_whole()
    await_comparisons(scene)
    for i in range(3):
        assert flip_fact(scene, i)
        for copy in scene.ask(0, "survey").copies:
            [fact] = [entry for entry in scene.ask(0, "read", copy).entries if entry.key == "fact"]
            assert fact.value.strip() == b'{"examples":100}'
        assert flip_fact(scene, i, "1")


def test_a_working_ledger_is_read_whole_from_a_damaged_member_during_an_election(scene):
    asyncio.run(write_fact(scene))
    scene.check_whole()
    await_comparisons(scene)
    damaged = min({0, 1, 2} - {scene.leader()})
    assert flip_fact(scene, damaged)
    [copy] = [copy for copy in scene.ask(damaged, "survey").copies if copy.name == scene.names[damaged]]
    pause(scene.etcd(scene.leader()))
    [fact] = [entry for entry in scene.ask(damaged, "read", copy).entries if entry.key == "fact"]
    assert fact.value.strip() == b'{"examples":100}'


def flip_applied_index(scene, i):
    with (scene.data(i) / "etcd/member/snap/db").open("r+b") as database:
        content = database.read()
        for found in re.finditer(b"consistent_index", content):
            database.seek(found.end() + 4)
            database.write(bytes([content[found.end() + 4] ^ 1]))


def stop_cleanly(scene, i):
    scene.check_whole()
    scene.supervisor(i).terminate()
    eventually(lambda: not scene.supervisor(i))


def test_a_member_whose_database_skips_every_write_rejoins(scene):
    stop_cleanly(scene, 2)
    flip_applied_index(scene, 2)
    scene.start(2)
    scene.write(0, 1)
    eventually(lambda: scene.said(2, "rejoin: its data is damaged"))
    eventually(lambda: scene.held_by(2) == sorted(scene.written.values()))


def test_such_a_database_is_not_read_for_a_recovery(scene):
    stop_cleanly(scene, 2)
    scene.kill(0, 1)
    flip_applied_index(scene, 2)
    assert_unreadable(scene, 2)


def test_nor_is_a_log_with_a_blank_sector_in_its_middle(scene):
    """It looks torn there, and the writes after that were acknowledged."""
    scene.write(size=2000)
    scene.write()
    stop_cleanly(scene, 2)
    scene.kill(0, 1)
    with max(scene.data(2).glob("etcd/member/wal/*.wal")).open("r+b") as log:
        log.seek(log.read().index(b"/exactmerge/k21") // 512 * 512)
        log.write(bytes(1024))
    assert_unreadable(scene, 2)


def test_a_member_that_cannot_be_read_for_lack_of_etcdctl_says_so(scene, monkeypatch):
    (scene.folder / "etcd").symlink_to(shutil.which("etcd"))
    monkeypatch.setenv("PATH", str(scene.folder))
    scene.kill(0, 1)
    assert_unreadable(scene, 2, "apt install etcd-client")


def assert_unreadable(scene, i, cause="which is unchanged: its database does not follow its log"):
    scene.cut_power(i)
    before = files_in(scene.data(i))
    scene.start(i)
    scene.await_answers(i)
    with pytest.raises(Unavailable, match=cause):
        scene.read(i, *scene.ask(i, "survey").copies)
    assert files_in(scene.data(i)) == before


# Runs the command as on a full disk, where etcd stops at once.
FULL = """
import asyncio, errno, os
from exactmerge.cli.main import main
def refuse(*_):
    raise OSError(errno.ENOSPC, "full")
os.posix_fallocate, start = refuse, asyncio.create_subprocess_exec
asyncio.create_subprocess_exec = lambda *_, **options: start("false")
main()
"""


def test_a_member_with_a_full_disk_keeps_its_log_and_its_vote(scene):
    voters = scene.voters(1)
    scene.kill(0)
    scene.write(1, 2)
    scene.start(0, program=("-c", FULL))
    eventually(lambda: not scene.supervisor(0))
    assert scene.voters(1) == voters
    scene.kill(1)
    scene.start(0)
    scene.write(0, 2)
    assert scene.held_by(0) == sorted(scene.written.values())


def test_a_rejoin_that_keeps_failing_leaves_the_data_that_it_set_aside(scene):
    scene.copy_disk(0)
    scene.wipe(0)
    scene.start(0)
    scene.check_whole()
    scene.roll_back(0)
    old = read_log(scene.data(0) / "etcd")
    half_started = FULL.replace('start("false")', f'start("mkdir", "-p", "{scene.data(0)}/etcd/member/snap/db")')
    scene.start(0, program=("-c", half_started))
    eventually(lambda: not scene.supervisor(0))
    assert scene.said(0, "times in a row")
    assert [read_log(folder) for folder in (scene.data(0) / "set-aside").iterdir()] == [old]


def test_an_old_machine_does_not_remove_the_one_that_has_its_name_and_address_now(scene):
    scene.copy_disk(0)
    scene.wipe(0)
    scene.start(0)
    scene.check_whole()
    voters = scene.voters(1)
    with Scene(scene.folder / "old") as old:
        old.config_path(0).write_text('host = "127.0.0.2"\n' + member_text(scene.plan, "ledger0"))
        shutil.move(scene.folder / "copy0", old.data(0))
        old.start(0)
        eventually(lambda: old.said(0, "another machine answers") or scene.voters(1) != voters)
    assert scene.voters(1) == voters


def shut_down_in_turn(scene):
    """Returns the members by the length of their logs. The leader's ends in a write that was never committed."""

    async def write_alone(leader, second):
        async with scene.client(leader) as ledger:
            with suppress(Unavailable):
                await ledger.commit(Transaction((), ()))
            pause(scene.etcd(second))
            with suppress(Unavailable, TimeoutError):
                await asyncio.wait_for(ledger.commit(Transaction((), ())), 1)

    def leave_the_leader_alone():
        """An election at this moment leaves both logs alike, and the scene is then set again."""
        scene.write(*others)
        (second,) = others - {leader := scene.leader()}
        asyncio.run(write_alone(leader, second))
        return (second, leader) if position(leader) > position(second) else scene.etcd(second).resume()

    def position(i):
        return read_log(scene.data(i) / "etcd").position

    scene.check_whole()
    first = min({0, 1, 2} - {scene.leader()})
    others = {0, 1, 2} - {first}
    scene.cut_power(first)
    second, leader = eventually(leave_the_leader_alone, 40)
    scene.cut_power(second, leader)
    assert position(first) < position(second) < position(leader)
    return first, second, leader


def test_two_sound_members_elect_after_a_reboot_beside_one_that_is_damaged(scene):
    _, middle, _ = shut_down_in_turn(scene)
    with (scene.data(middle) / "etcd/member/snap/db").open("r+b") as database:
        database.write(bytes(8192))
    scene.start(0, 1, 2)
    scene.check_whole()


@pytest.mark.parametrize("pid_file_fails", [False, True])
def test_two_sound_members_elect_after_a_reboot_beside_one_whose_disk_is_full(scene, pid_file_fails):
    oldest, middle, newest = shut_down_in_turn(scene)
    unfinished = scene.config(middle).pid_file.with_suffix(".new")
    if pid_file_fails:
        unfinished.symlink_to("/dev/full")
    scene.start(oldest, newest)
    scene.start(middle, program=("-c", FULL))
    eventually(lambda: scene.etcd(oldest) or not scene.supervisor(middle))
    assert scene.etcd(oldest)
    scene.write(oldest, newest)
    scene.kill(middle)
    unfinished.unlink(missing_ok=True)
    scene.start(middle)
    scene.check_whole()
