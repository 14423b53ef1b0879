"""Real etcd members start, vote and give up a log only on evidence, or on an operator's word."""

import asyncio
import re
import shutil
import time
from contextlib import suppress

import pytest
from msgspec.structs import replace

from exactmerge.deploy.local_plan import member_text
from exactmerge.deploy.member_data import Data
from exactmerge.deploy.member_log import read_log
from exactmerge.deploy.member_rules import Enrolled
from exactmerge.deploy.member_seats import Seats
from exactmerge.deploy.ports import ports_in_a_row
from exactmerge.errors import Unavailable
from exactmerge.rounds.ledger import Put, Transaction
from exactmerge.rounds.seals import sealed
from tests.ledger.members import Scene, eventually


@pytest.fixture
def scene(tmp_path):
    with Scene(tmp_path) as scene:
        scene.start(0, 1, 2)
        scene.wait(0, 1, 2)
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


def test_a_member_that_an_operator_gave_up_comes_back_without_its_log(scene):
    before = dict(scene.written)
    leave_writes_on_member_2_alone(scene)
    for name, cause in (("ledger1", "answers"), ("mistyped", "no other member named")):
        assert cause in scene.go_on_without(0, name).stderr
    lost = read_log(scene.data(2) / "etcd")
    eventually(lambda: "ledger0" in scene.go_on_without(1, "ledger2").stdout)
    scene.written = before
    scene.write(0, 1, count=40)  # so that the new log is the longer one
    eventually(lambda: sorted(scene.voters(0)) == scene.names[:2])
    assert "has a quorum" in scene.go_on_without(0, "ledger2").stderr
    scene.start(2)
    scene.check_whole()
    assert [read_log(folder) for folder in (scene.data(2) / "set-aside").iterdir()] == [lost]


def test_an_operators_word_does_not_cover_the_member_that_takes_the_seat_next(tmp_path):
    config = Scene(tmp_path).config(0)
    seats, urls = Seats(config, {}), [[seat.peer_url] for seat in config.others]
    seats.give_up(["ledger2"], frozenset({10, 11, 12}))
    members = [Enrolled(11, urls[0]), Enrolled(12, urls[1]), Enrolled(13, urls[1])]
    assert list(map(seats.is_given_up, members)) == [False, True, False]


@pytest.mark.parametrize("marked", [False, True])
def test_a_member_of_a_ledger_that_was_recovered_again_rejoins_while_it_runs(scene, marked):
    """A recovery by 0.5.0 left no mark of the ledger that it replaced."""
    scene.check_whole()
    scene.kill(0)
    scene.wipe(1, 2)
    scene.start(1)
    for again in (False, True):
        scene.kill(0)
        if again and not marked:
            scene.supervisor(1).suspend()
            for mark in scene.data(1).glob("etcd/replaced.*"):
                mark.unlink()
        scene.start(0, options=["--recover"])
        if again and not marked:
            eventually(lambda: sorted(scene.voters(0)) == scene.names[:1])
            for mark in scene.data(0).glob("etcd/replaced.*"):
                mark.unlink()
            scene.supervisor(1).resume()
        eventually(lambda: sorted(scene.voters(0)) == scene.names[:2])
        scene.wait(1)
        eventually(lambda: Data(scene.data(1)).partings() == Data(scene.data(0)).partings())
    assert scene.said(1, "it stops, since" if marked else "a quorum that does not list it")
    scene.start(2)
    scene.check_whole()


def test_a_disk_from_an_earlier_founding_does_not_pass_for_a_member(scene):
    scene.write(count=60)
    scene.check_whole()
    scene.copy_disk(2)
    earlier = set(scene.voters(0).values())
    scene.wipe(0, 1, 2)
    scene.written.clear()
    scene.start(0, 1, 2)
    scene.write()
    scene.check_whole()
    assert not earlier & set(scene.voters(0).values())
    scene.cut_power(0, 1, 2)
    scene.roll_back(2)
    scene.start(0, 1, 2)
    scene.check_whole()


def test_a_newcomer_does_not_vote_with_the_damaged_copy_that_the_leader_sent_it(scene):
    async def write_fact():
        ledger = scene.ledger(0)
        await ledger.commit(sealed(Transaction((), (Put("fact", b'{"examples":100}'),))))
        await ledger.close()

    def fact_at(i):
        return eventually(lambda: scene.etcdctl(i, "get", "/exactmerge/fact", "--print-value-only")).strip()

    # After a recovery the log begins with a snapshot, so a newcomer is sent the database.
    scene.check_whole()
    asyncio.run(write_fact())
    scene.kill(0)
    scene.wipe(1, 2)
    scene.start(0, options=["--recover"])
    scene.start(1, 2)
    scene.check_whole()
    time.sleep(1)  # for each member's first comparison
    leader = scene.leader()
    sound, replaced = {0, 1, 2} - {leader}
    with (scene.data(leader) / "etcd/member/snap/db").open("r+b") as database:
        for found in re.finditer(b'"examples":100', database.read()):
            database.seek(found.end() - 3)
            database.write(b"9")
    assert fact_at(leader) == '{"examples":900}'
    scene.wipe(replaced)
    scene.start(replaced)
    assert fact_at(replaced) == fact_at(sound) == '{"examples":100}'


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


def test_a_recovery_from_such_a_database_is_refused(scene):
    stop_cleanly(scene, 2)
    scene.kill(0, 1)
    flip_applied_index(scene, 2)
    scene.start(2, options=["--recover"])
    eventually(lambda: not scene.supervisor(2))
    assert scene.said(2, "does not follow its log") or scene.said(2, "is out of range")  # 3.5 stops by itself.
    assert scene.said(2, "which is unchanged") and not (scene.data(2) / "set-aside").exists()


def test_a_recovery_from_a_log_with_a_blank_sector_in_its_middle_is_refused(scene):
    """It looks torn there, and the writes after that were acknowledged."""
    scene.write(size=2000)
    scene.write()
    stop_cleanly(scene, 2)
    scene.kill(0, 1)
    with max(scene.data(2).glob("etcd/member/wal/*.wal")).open("r+b") as log:
        log.seek(log.read().index(b"/exactmerge/k21") // 512 * 512)
        log.write(bytes(1024))
    scene.start(2, options=["--recover"])
    eventually(lambda: not scene.supervisor(2) or scene.serves(2))
    assert scene.said(2, "which is unchanged")


# As a release of etcd would, that does not read the mark which a recovery appends.
UNMARKED = """
from exactmerge.cli.main import main
from exactmerge.deploy import member_log, member_recovery
def mark_nothing(data):
    file, end = max(data.glob("member/wal/*.wal")), 0
    for record, offset in member_log._records(file.read_bytes()):
        end = offset if record[1] == member_log.ENTRY else end
    with file.open("r+b") as log:
        log.truncate(end)
member_recovery.commit_all = mark_nothing
main()
"""


def test_a_recovery_that_would_lose_the_last_write_is_refused(scene):
    leader = scene.leader()
    scene.kill(*{0, 1, 2} - {leader})
    scene.etcdctl(leader, "put", "any", "value")  # Later releases keep whatever has reached the database.
    scene.kill(leader)
    scene.start(leader, program=("-c", UNMARKED), options=["--recover"])
    eventually(lambda: not scene.supervisor(leader))
    assert scene.said(leader, "did not keep the log's last write")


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


def replace_member(scene, old):
    """As `cluster add --replaces` does. Returns the index of the new member."""
    ports = ports_in_a_row()
    retired = f'retired = ["{scene.config(old).seat.peer_url}"]\n'
    seats = {name: seat for name, seat in scene.plan.members.items() if name != scene.names[old]}
    scene.plan = replace(scene.plan, members=seats | {"new": ports})
    scene.names.append("new")
    scene.urls.append(scene.plan.url(ports[0]))
    scene.config_path(-1).parent.mkdir()
    scene.config_path(-1).write_text(retired + member_text(scene.plan, "new"))
    return len(scene.names) - 1


def test_a_live_member_is_replaced_while_another_is_dead(scene):
    scene.wipe(2)
    scene.write(0, 1)
    scene.start(new := replace_member(scene, 1))
    eventually(lambda: sorted(scene.voters(0)) == ["ledger0", "ledger2", "new"])
    scene.kill(1)
    scene.write(0, new)
    assert scene.held_by(new) == sorted(scene.written.values())


def test_the_only_member_hands_the_ledger_over_to_the_one_that_replaces_it(tmp_path):
    with Scene(tmp_path, count=1) as scene:
        scene.start(0)
        scene.write()
        scene.kill(0)
        scene.start(new := replace_member(scene, 0))
        eventually(lambda: scene.said(new, "cannot tell whether there is a ledger yet") or scene.serves(new))
        assert scene.etcd(new) is None
        scene.start(0)
        eventually(lambda: list(scene.voters(new)) == ["new"])
        scene.write(new)
        assert scene.held_by(new) == sorted(scene.written.values())
        eventually(lambda: scene.said(0, "unless this machine was replaced"))
        scene.cut_power(0, new)
        scene.start(new)
        scene.write(new)


# Runs the command. It pauses its etcd just before it has the other member removed, which then logs that alone.
PAUSES_BEFORE_REMOVAL = """
import psutil
from exactmerge.cli.main import main
from exactmerge.deploy.member_calls import Calls
remove = Calls.remove
async def remove_while_paused(calls, url, member):
    psutil.Process().children()[0].suspend()
    await remove(calls, member.client_urls[0], member)
Calls.remove = remove_while_paused
main()
"""


@pytest.mark.parametrize("arrives", [False, True])
def test_the_only_member_may_die_while_its_removal_is_not_committed(tmp_path, arrives):
    """If the removal has reached the successor, that needs the other no more."""
    with Scene(tmp_path, count=1) as scene:
        scene.start(0)
        scene.write()
        scene.start(new := replace_member(scene, 0), program=("-c", PAUSES_BEFORE_REMOVAL))
        eventually(lambda: read_log(scene.data(0) / "etcd").leaving)
        if arrives:
            scene.etcd(0).suspend()
            scene.etcd(new).resume()
            eventually(lambda: read_log(scene.data(new) / "etcd").alone)
            scene.cut_power(0)
        else:
            scene.cut_power(new, 0)
            scene.start(new, 0)
        eventually(lambda: list(scene.voters(new)) == ["new"])
        scene.write(new)
        assert scene.held_by(new) == sorted(scene.written.values())


def shut_down_in_turn(scene):
    """Returns the members by the length of their logs. The leader's ends in a write that was never committed."""

    async def write_alone():
        ledger = scene.ledger(leader)
        await ledger.commit(Transaction((), ()))
        scene.etcd(second).suspend()
        with suppress(Unavailable, TimeoutError):
            await asyncio.wait_for(ledger.commit(Transaction((), ())), 1)
        await ledger.close()

    scene.check_whole()
    leader = scene.leader()
    first, second = {0, 1, 2} - {leader}
    scene.cut_power(first)
    scene.write(leader)
    asyncio.run(write_alone())
    scene.cut_power(second, leader)
    positions = {read_log(scene.data(i) / "etcd").position: i for i in range(3)}
    if len(positions) < 3:
        pytest.skip("the leader changed at the wrong moment")
    return [positions[position] for position in sorted(positions)]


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


def test_a_recovered_ledger_outlasts_a_reboot_and_the_return_of_the_others(scene):
    scene.check_whole()
    scene.cut_power(0, 1, 2)
    scene.start(0, options=["--recover"])
    scene.write(0)
    scene.cut_power(0)
    scene.start(0)
    eventually(lambda: scene.said(0, "--without ledger1 ledger2"))
    scene.start(1, 2)
    scene.check_whole()


def test_old_members_that_have_elected_a_leader_give_way_to_the_recovered_ledger(scene):
    scene.check_whole()
    scene.kill(0, 1, 2)
    scene.start(0, options=["--recover"])
    scene.write(0)
    scene.kill(0)
    scene.start(1, 2)
    scene.wait(1, 2)
    scene.start(0)
    eventually(lambda: sorted(scene.voters(0)) == scene.names)
    scene.check_whole()


def test_a_live_member_whose_supervisor_is_slow_is_neither_given_up_nor_founded_anew(tmp_path):
    with Scene(tmp_path, count=1) as scene:
        scene.start(0)
        scene.write()
        scene.supervisor(0).suspend()
        new = replace_member(scene, 0)
        assert "answers" in scene.go_on_without(new, *scene.config(new).retired_seats).stderr
        scene.start(new)
        eventually(lambda: scene.said(new, "rejoin: it has no log"))
        scene.supervisor(0).resume()
        assert scene.held_by(new) == sorted(scene.written.values())
