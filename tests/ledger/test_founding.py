"""Real etcd members found, retire and read ledgers only on an operator's word, and lose no write by it."""

import asyncio
import itertools
import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from exactmerge import failpoints
from exactmerge.deploy.member.founding import found_first
from exactmerge.deploy.member.log import LogReader
from exactmerge.deploy.ports import take_ports
from exactmerge.errors import Refused, Unavailable
from exactmerge.rounds.state.ledger import Delete, Is, NotWritten, Put, Transaction
from tests.ledger.members import CRASHING, Scene, eventually, files_in, pause, read_log
from tests.ops import tools

# Runs the command, and stays a learner.
HELD = """
from exactmerge import failpoints
from exactmerge.cli.main import main
from exactmerge.server.ledger.etcd_gateway import CallFailed
def hold(step):
    if step == "before_member_promoted":
        raise CallFailed("", "held")
failpoints.hooks.append(hold)
main()
"""
# Runs the command, and stalls once as it begins to replay a log, for longer than a lease lasts.
STALLING = """
import time
from exactmerge import failpoints
from exactmerge.cli.main import main
stalls = [8]
failpoints.hooks.append(lambda step: step == "after_copy_started" and stalls and time.sleep(stalls.pop()))
main()
"""


@pytest.fixture
def scene(tmp_path):
    with Scene(tmp_path) as scene:
        scene.found()
        scene.write()
        scene.check_whole()
        yield scene


def test_emptied_disks_found_nothing_until_they_are_told_to(scene):
    assert not found_first(scene.config_path(1))
    scene.check_whole()
    scene.wipe(0, 1, 2)
    for i in range(3):
        scene.log(i).write_text("")
    scene.start(0, 1, 2)
    eventually(lambda: all(scene.said(i, "exactmerge cluster found") for i in range(3)))
    time.sleep(1)  # They ask each other twenty times in it.
    assert not any(scene.data(i).exists() for i in range(3))


def test_a_first_founding_that_is_cut_short_is_repeated(tmp_path):
    with Scene(tmp_path) as scene:
        scene.start(0, 1, program=(crashing := ("-c", CRASHING, "after_seat_founded")))
        with pytest.raises(Unavailable, match=r"no word from .*ledger2"):
            found_first(scene.config_path(0), wait_s=0)
        scene.start(2, program=crashing)
        with pytest.raises(Unavailable):
            found_first(scene.config_path(0))
        scene.start(*eventually(lambda: [i for i in range(3) if not scene.supervisor(i)]))
        assert found_first(scene.config_path(0))
        scene.write()
        scene.check_whole()


def test_a_first_founding_that_is_run_on_every_host_at_once_founds_one_ledger(tmp_path):
    def found(turn):
        time.sleep(turn / 100)
        return found_first(scene.config_path(turn % 3))

    with Scene(tmp_path) as scene, ThreadPoolExecutor(9) as pool:
        scene.start(0, 1, 2)
        scene.await_answers(0, 1, 2)
        assert sum(pool.map(found, range(9))) == 1
        assert len(scene.ask(0, "survey").ledger_ids) == 1
        scene.write()
        scene.check_whole()


def test_a_founding_is_so_slow_that_the_last_seat_has_joined_before_it_is_told(scene, monkeypatch):
    last = max(range(3), key=lambda i: scene.config(i).seat.peer_url)
    pauses = iter([(), (last,), ()])
    monkeypatch.setattr(failpoints, "hooks", [lambda _: scene.wait(*next(pauses))])
    scene.recover(0, 1, 2)
    scene.check_whole()


def test_the_last_member_with_data_waits_for_an_operator(scene):
    scene.cut_power(0)
    scene.wipe(1, 2)
    scene.start(0, 1, 2)
    eventually(lambda: scene.said(0, "most members have lost their data; run `exactmerge recover`"))
    assert not any(map(scene.etcd, range(3)))
    for founding in (lambda: found_first(scene.config_path(1)), lambda: scene.ask(1, "found")):
        with pytest.raises(Refused, match="ledger0 has"):
            founding()
    original, [old] = files_in(scene.data(0) / "etcd"), scene.ask(1, "survey").ledger_ids
    scene.recover(1, 0, 2)
    scene.check_whole()
    assert files_in(scene.data(0) / "kept" / f"{old}.1") == original
    scene.ask(1, "prune", old)
    assert old not in scene.ask(1, "survey").ledger_ids


@pytest.mark.parametrize(("quiet_s", "has_election"), [(0, False), (0.5, False), (0, True)])
def test_each_log_is_read_with_every_write_that_it_acknowledged_before_a_kill(scene, quiet_s, has_election):
    """In a quiet moment the database takes in the last write, while the log's mark of it is still in memory."""

    def position(i):
        return read_log(scene.data(i) / "etcd").position

    def force_an_election():
        pause(etcd := scene.etcd(leader))
        eventually(lambda: position((leader + 1) % 3)[0] > term)
        etcd.resume()
        count = len(acknowledged)
        eventually(lambda: len(acknowledged) > count + 16)

    acknowledged, term, leader = {}, position(0)[0], scene.leader()

    async def write_and_kill():
        async def write(writer):
            for key in (f"busy{writer}.{turn}" for turn in itertools.count()):
                with suppress(Unavailable):
                    acknowledged[key] = await ledger.commit(Transaction((), (Put(key, b""),)))

        ledger = scene.ledger(leader)
        writers = asyncio.gather(*map(write, range(16)))
        await asyncio.sleep(1)
        await asyncio.to_thread(eventually, lambda: len(acknowledged) > 16)
        if has_election:
            await asyncio.to_thread(force_an_election)
        if quiet_s:
            writers.cancel()
            await asyncio.sleep(quiet_s)
        await asyncio.to_thread(scene.cut_power, 0, 1, 2)
        writers.cancel()
        await asyncio.gather(writers, return_exceptions=True)
        await ledger.close()

    asyncio.run(write_and_kill())
    if position(newest := max(range(3), key=position))[0] > term:  # Another leader may have acknowledged the last.
        leader = newest
    scene.start(leader)
    scene.await_answers(leader)
    read = scene.ask(leader, "read", *scene.ask(leader, "survey").copies)
    assert len(acknowledged) > 16 and acknowledged.items() <= {(each.key, each.revision) for each in read.entries}


def log_without_committing(scene, leader):
    """False if an election came between: without its followers, a leader takes writes for only a second or two."""
    last = max(scene.written.values())

    def logged():
        return read_log(scene.data(leader) / "etcd")

    async def write():
        async with scene.client(leader) as ledger:
            lease = await ledger.grant(60)
            pause(*map(scene.etcd, {0, 1, 2} - {leader}))
            for transaction in (
                Transaction(
                    (Is("k0", scene.written["k0"]), NotWritten("k", last)), (Put("kept", b"1"), Delete("k1", True))
                ),
                Transaction((Is("k0", 0),), (Put("knocked back", b""),)),
                Transaction((), (Put("knocked back", b"", lease + 1),)),
                Transaction((Is("kept", last + 1),), (Put("kept too", b"", lease),)),
            ):
                end, writing = logged().position, asyncio.create_task(ledger.commit(transaction))
                while logged().position == end:
                    if (await asyncio.wait([writing], timeout=0.01))[0]:
                        return writing.result()
                writing.cancel()

    with suppress(Unavailable):
        asyncio.run(write())
        return (log := logged()).position[1] == log.committed + 4
    return False


@pytest.fixture
def uncommitted(tmp_path):
    """A ledger whose power was cut, and the member whose log ends in four writes past its commit mark."""
    for attempt in range(10):
        with Scene(tmp_path / str(attempt)) as scene:
            scene.found()
            scene.write()
            scene.check_whole()
            eventually(lambda: all(scene.said(i, "serving as voter") for i in range(3)))  # Each makes a write first.
            if log_without_committing(scene, leader := scene.leader()):
                scene.cut_power(0, 1, 2)
                yield scene, leader
                return
    pytest.fail("no leader lasted for four writes")


@pytest.mark.parametrize("torn", [False, True])
def test_writes_that_neither_the_database_nor_the_commit_mark_has_are_read(uncommitted, torn):
    """As a follower has them when the leader has just acknowledged them, and dies."""
    scene, leader = uncommitted
    last = max(scene.written.values())
    if torn:  # The length and the first bytes of one more entry reached the disk.
        (reader := LogReader(scene.data(leader) / "etcd")).read()
        with (scene.data(leader) / "etcd/member/wal" / reader.end.file).open("r+b") as log:
            log.seek(reader.end.offset)
            log.write((2048).to_bytes(8, "little") + b"\x08\x02\x10\x07\x1a\xf9\x0f\x08\x00\x10\x02\x18\x7f")
    scene.start(leader)
    scene.await_answers(leader)
    expected = {key: revision for key, revision in scene.written.items() if not key.startswith("k1")}
    assert scene.read(leader, *scene.ask(leader, "survey").copies) == expected | {
        "kept": last + 1,
        "kept too": last + 2,
    }


@pytest.fixture
def sole(tmp_path):
    with Scene(tmp_path, count=1) as scene:
        scene.found()
        yield scene


@pytest.mark.parametrize("obstacle", ["a lease runs out", "an alarm was raised"])
def test_a_replay_gives_each_write_its_revision(sole, obstacle):
    """The database is put back, so that the last writes are only in the log, as after a power cut."""
    scene, database = sole, sole.data(0) / "etcd/member/snap/db"

    async def write():
        async def renew():
            while await ledger.renew(lease):
                await asyncio.sleep(0.2)

        def copy_database():
            if obstacle == "an alarm was raised":
                alarm = json.dumps({"action": "ACTIVATE", "alarm": "NOSPACE", "memberID": "1"}).encode()
                assert tools.request(scene.urls[0], "POST", "/v3/maintenance/alarm", body=alarm).status == 200
            eventually(lambda: scene.etcdctl(0, "snapshot", "save", scene.folder / "db") is not None)
            eventually(lambda: scene.etcdctl(0, "alarm", "disarm") is not None)

        ledger = scene.ledger(0)
        lease = await ledger.grant(3)
        renewing = asyncio.create_task(renew())
        await ledger.commit(Transaction((), (Put("alive/a", b"1", lease),)))
        await asyncio.to_thread(copy_database)
        first = scene.written["kept"] = await ledger.commit(Transaction((), (Put("kept", b"1"),)))
        scene.written["kept too"] = await ledger.commit(Transaction((Is("kept", first),), (Put("kept too", b"1"),)))
        renewing.cancel()
        await ledger.close()

    asyncio.run(write())
    scene.cut_power(0)
    database.write_bytes((scene.folder / "db").read_bytes()[:-32])  # without etcdctl's hash
    scene.start(0, program=("-c", STALLING) if obstacle == "a lease runs out" else ("-m", "exactmerge"))
    scene.await_answers(0)
    assert scene.read(0, *scene.ask(0, "survey").copies) == scene.written


def test_retired_data_is_read_beside_an_etcd_that_has_a_port_for_metrics(tmp_path, monkeypatch):
    monkeypatch.setenv("ETCD_LISTEN_METRICS_URLS", metrics := f"http://127.0.0.1:{take_ports(1)[0]}")
    with Scene(tmp_path, count=1) as scene:
        scene.found()
        scene.write()
        written = scene.written
        scene.recover(0)
        assert tools.request(metrics, "GET", "/metrics").status == 200
        assert scene.read(0, *(copy for copy in scene.ask(0, "survey").copies if copy.retired)) == written


def test_a_damaged_database_is_not_read_and_nothing_changes(scene):
    scene.cut_power(0, 1, 2)
    (scene.data(0) / "etcd/member/snap/db").write_bytes(b"damaged" * 10_000)
    before = files_in(scene.data(0))
    scene.start(0)
    scene.await_answers(0)
    with pytest.raises(Unavailable, match="which is unchanged"):
        scene.read(0, *scene.ask(0, "survey").copies)
    assert files_in(scene.data(0)) == before


def test_a_member_is_read_while_it_runs_with_a_quorum_and_without(scene):
    for stopped in ((), (1, 2)):
        scene.kill(*stopped)
        assert scene.read(0, scene.ask(0, "survey").copies[0]) == scene.written
    scene.start(1, 2)
    scene.write()
    scene.check_whole()


def test_a_recovery_that_is_killed_at_each_step_is_taken_up_again(scene, monkeypatch):
    scene.kill(0)
    scene.wipe(1, 2)
    scene.start(1, 2)
    steps = {"while_member_paused": "read", "after_copy_started": "read", "after_ledger_retired": "retire"}
    for step, call in steps.items():
        scene.start(0, program=("-c", CRASHING, step))
        scene.await_answers(0, 1, 2)
        [copy] = scene.ask(0, "survey").copies
        with suppress(Unavailable):
            scene.ask(0, call, copy if call == "read" else copy.ledger_id)
        eventually(lambda: not scene.supervisor(0))
    scene.start(0)
    with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError):
        patch.setattr(failpoints, "hooks", [lambda _: 1 / 0])
        scene.recover(0, 1, 2)
    for _ in range(2):  # The second finds all members running in the first one's ledger.
        scene.recover(0, 1, 2)
        scene.check_whole()
    assert sorted(path.name for path in scene.data(0).iterdir()) == ["etcd", "kept", "retired"]


def test_a_ledger_is_recovered_from_a_learner_that_was_sent_the_database(scene):
    scene.outrun_the_log()
    scene.wipe(1)
    scene.start(1, program=("-c", HELD))
    scene.write(0, 2)
    end = read_log(scene.data(0) / "etcd").position
    eventually(lambda: read_log(scene.data(1) / "etcd").position >= end)
    assert read_log(scene.data(1) / "etcd").next_voters == set(scene.voters(0).values())
    scene.cut_power(1)
    scene.wipe(0, 2)
    scene.start(0, 1, 2)
    scene.recover(0, 1, 2)
    scene.check_whole()


def test_a_ledger_is_recovered_from_a_snapshot_that_etcdctl_made(scene):
    snapshot = scene.folder / "ledger.snapshot"
    assert scene.etcdctl(0, "snapshot", "save", "--command-timeout=60s", snapshot) is not None
    scene.wipe(0, 1, 2)
    subprocess.run(["etcdctl", "snapshot", "restore", snapshot, f"--data-dir={scene.data(0) / 'etcd'}"], check=True)
    scene.start(0, 1, 2)
    eventually(lambda: scene.said(0, "there is no ledger on the seats"))
    scene.recover(0, 1, 2)
    scene.check_whole()


def test_a_rebooted_majority_goes_on_without_a_dead_member_which_keeps_its_data_when_it_returns(scene):
    scene.cut_power(0, 1, 2)
    lost = read_log(scene.data(2) / "etcd")
    scene.start(0, 1)
    eventually(lambda: all(scene.said(i, "no word from ledger2") for i in (0, 1)))
    assert not any(map(scene.etcd, range(3)))
    scene.recover(0, 1)
    scene.write(0, 1)
    scene.start(2)
    scene.check_whole()
    assert [read_log(folder) for folder in (scene.data(2) / "kept").iterdir()] == [lost]


def test_a_ledger_that_few_seats_have_retired_goes_on_and_none_is_founded_beside_it(scene):
    scene.kill(1, 2)
    assert not scene.ask(0, "retire", *scene.ask(0, "survey").ledger_ids)
    with pytest.raises(Unavailable, match="needs most of its members"):
        scene.ask(0, "found")
    scene.start(1, 2)
    scene.write(1, 2)
    eventually(lambda: scene.said(0, "its ledger is retired"))
    assert scene.etcd(0) is None
    assert scene.ask(0, "retire", *scene.ask(0, "survey").ledger_ids)
    assert not any(map(scene.etcd, range(3)))
    scene.recover(0, 1, 2)
    scene.check_whole()


def test_a_member_that_is_rolled_back_past_a_recovery_rejoins_though_its_log_is_the_longest(scene):
    scene.etcdctl(0, "lease", "grant", "60")
    scene.copy_disk(0)
    scene.recover(0, 1, 2)
    scene.check_whole()
    scene.cut_power(0, 1, 2)
    scene.roll_back(0)
    scene.start(0, 1, 2)
    scene.write()
    scene.check_whole()


def test_one_seat_becomes_three_and_then_five_that_outlive_the_founder(tmp_path):
    with Scene(tmp_path, tls=True, count=5) as scene:
        scene.give_settings([0], 0)
        scene.found(1)
        for count in (3, 5):
            scene.give_settings(range(count), *range(count), settings="reseated = 1\n")
            scene.kill(0)
            scene.start(0, count - 2, count - 1)
            scene.write(0)
            assert len(scene.voters(0)) == count - 2
            scene.recover(*range(count))
            scene.check_whole(*range(count))
        scene.wipe(0, 1)
        scene.write(2, 3, 4)
        assert scene.held_by(4) == sorted(scene.written.values())


@pytest.mark.parametrize("with_settings", [False, True])
def test_a_founder_that_is_rolled_back_to_before_a_growth_never_runs_its_old_ledger(tmp_path, with_settings):
    with Scene(tmp_path) as scene:
        scene.give_settings([0], 0)
        scene.found(1)
        scene.write(0)
        scene.copy_disk(0)
        scene.start(1, 2)
        scene.recover(1, 2, 0)
        scene.check_whole()
        scene.cut_power(0)
        scene.write(1, 2)
        scene.roll_back(0)
        scene.give_settings(range(1 if with_settings else 3), 0)
        for i in (1, 2):  # Their next greeting comes after its first decision.
            scene.supervisor(i).suspend()
        scene.log(0).write_text("")
        scene.start(0)
        eventually(lambda: scene.said(0, "listens" if with_settings else "no word from") or scene.etcd(0))
        for i in (1, 2):
            scene.supervisor(i).resume()
        scene.check_whole()
        assert not scene.said(0, "resume:")


def test_a_sole_member_that_has_moved_stays_retired_when_its_old_disk_returns(tmp_path):
    with Scene(tmp_path, count=2) as scene:
        scene.give_settings([0], 0)
        scene.give_settings([1], 1, settings=f'reseated = 1\nretired = ["{scene.config(0).seat.peer_url}"]\n')
        scene.found(1)
        scene.write(0)
        scene.copy_disk(0)
        subprocess.run(["cp", "-a", scene.folder / "copy0", scene.data(1)], check=True)
        scene.start(1)
        eventually(lambda: scene.said(1, "there is no ledger on the seats"))  # A copy of the data does not start.
        scene.write(0)
        scene.recover(1, 0)
        scene.cut_power(0)
        scene.roll_back(0)
        scene.log(0).write_text("")
        scene.start(0)
        eventually(lambda: scene.said(0, "is retired"))
        scene.write(1)
        scene.check_whole(1)
        assert not scene.said(0, "resume:")


def test_replaced_members_that_return_with_a_quorum_stop_and_take_nobody_with_them(tmp_path):
    with Scene(tmp_path, count=5) as scene:
        scene.give_settings(range(3), 0, 1, 2)
        scene.found(3)
        scene.write(0)
        scene.check_whole(0, 1, 2)
        scene.kill(1, 2)
        scene.give_settings([0, 3, 4], 0, 3, 4)
        scene.start(3, 4)
        scene.recover(3, 4, 0)
        scene.check_whole(0, 3, 4)
        scene.wipe(0)
        scene.start(1, 2)
        scene.wait(1, 2)
        scene.write(3, 4)
        scene.start(0)
        eventually(lambda: scene.said(1, "is retired") and scene.said(2, "is retired"))
        scene.check_whole(0, 3, 4)
        assert not scene.etcd(1) and not scene.etcd(2)
