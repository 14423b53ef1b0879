"""What is particular to a ledger in one file that several processes share."""

import asyncio
import fcntl
import os
import signal
import sqlite3
import subprocess
import sys
from contextlib import closing
from types import SimpleNamespace

import psutil
import pytest

from exactmerge.errors import ExactMergeError, Unavailable
from exactmerge.rounds.state.ledger import Put, Transaction
from exactmerge.server.ledger import sqlite, sqlite_tables, sqlite_writer
from exactmerge.server.ledger.sqlite import SqliteLedger
from exactmerge.server.ledger.sqlite_tables import Tables

# Commits pairs of keys for ever, and prints each acknowledgement.
WRITER = """
import asyncio, itertools, os, pathlib, sys
from exactmerge.rounds.state.ledger import Put, Transaction
from exactmerge.server.ledger.sqlite import SqliteLedger

async def write(ledger, name):
    for key in (f"{name}.{i}" for i in itertools.count()):
        revision = await ledger.commit(Transaction((), (Put(key + "/a", b""), Put(key + "/b", b""))))
        os.write(1, f"{key} {revision}\\n".encode())

async def main():
    ledger = SqliteLedger(pathlib.Path(sys.argv[1]))
    await asyncio.gather(*[write(ledger, f"{os.getpid()}.{task}") for task in range(8)])

asyncio.run(main())
"""


def put(key):
    return Transaction((), (Put(key, b""),))


async def test_processes_that_start_together_and_are_killed_lose_no_acknowledged_commit(tmp_path):
    path = tmp_path / "ledger.db"
    writers = [subprocess.Popen([sys.executable, "-c", WRITER, path], stdout=subprocess.PIPE) for _ in range(4)]
    try:
        lines = [writer.stdout.readline() for writer in writers for _ in range(200)]
    finally:
        for writer in writers:
            writer.kill()
    for writer in writers:
        with writer:
            lines += writer.stdout.readlines()
    ledger = SqliteLedger(path)
    snapshot = await ledger.snapshot()
    await ledger.close()
    stored = {entry.key: entry.revision for entry in snapshot.entries}
    for key, revision in (line.decode().split() for line in lines):
        assert stored[f"{key}/a"] == stored[f"{key}/b"] == int(revision)
    assert sorted(stored.values()) == sorted(2 * list(range(2, snapshot.revision + 1)))


async def test_a_held_lock_times_writes_out_and_leaves_reads_working(tmp_path, monkeypatch):
    ledger = SqliteLedger(tmp_path / "ledger.db")
    await ledger.commit(put("before"))
    before = await ledger.snapshot()
    with open(tmp_path / "ledger.db.lock") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        with monkeypatch.context() as patch, pytest.raises(Unavailable, match="paused process"):
            patch.setattr(sqlite, "CALL_DEADLINE_S", 0.2)
            await ledger.commit(put("given up"))
        assert await ledger.snapshot() == before
        waiting = asyncio.create_task(ledger.commit(put("after")))
    assert await waiting == before.revision + 1
    await ledger.close()


async def test_a_file_of_another_format_is_refused_and_left_as_it_is(tmp_path):
    path = tmp_path / "ledger.db"
    with closing(sqlite3.connect(path)) as connection:
        connection.execute("PRAGMA user_version = 2")
    content, ledger = path.read_bytes(), SqliteLedger(path)
    with pytest.raises(ExactMergeError, match="has format 2"):
        await ledger.snapshot()
    await ledger.close()
    assert path.read_bytes() == content


async def test_a_file_that_is_no_database_is_named(tmp_path):
    (tmp_path / "ledger.db").write_text("not a ledger" * 100)
    ledger = SqliteLedger(tmp_path / "ledger.db")
    with pytest.raises(Unavailable, match=r"ledger\.db: file is not a database"):
        await ledger.commit(put("a"))
    await ledger.close()


async def test_compaction_keeps_the_file_flat(tmp_path):
    ledger, pages = SqliteLedger(tmp_path / "ledger.db"), []
    for _ in range(10):
        rewrites = [Transaction((), (Put(f"k{i}", bytes(500)),)) for i in range(500)]
        await ledger.compact(max(await asyncio.gather(*map(ledger.commit, rewrites))))
        with closing(sqlite3.connect(tmp_path / "ledger.db")) as connection:
            pages.append(connection.execute("PRAGMA page_count").fetchone()[0])
    await ledger.close()
    assert pages[-1] <= 1.1 * pages[1]


async def test_a_process_that_is_paused_while_it_commits_holds_nobody_up(tmp_path):
    command, ledger = [sys.executable, "-c", WRITER, tmp_path / "ledger.db"], SqliteLedger(tmp_path / "ledger.db")
    with subprocess.Popen(command, stdout=subprocess.PIPE, start_new_session=True) as writer:
        try:
            for pause in range(20):
                os.read(writer.stdout.fileno(), 1 << 20)
                await asyncio.sleep(0.01)
                os.killpg(writer.pid, signal.SIGSTOP)
                assert await ledger.commit(put(f"pause {pause}"))
                os.killpg(writer.pid, signal.SIGCONT)
        finally:
            writer.kill()
    await ledger.close()


async def test_the_writing_process_is_replaced_if_it_dies_and_ends_with_its_ledger(tmp_path):
    def writers():
        return [child for child in psutil.Process().children() if str(tmp_path / "ledger.db") in child.cmdline()]

    ledger = SqliteLedger(tmp_path / "ledger.db")
    before = await ledger.commit(put("before"))
    writers()[0].kill()
    with pytest.raises(Unavailable, match="has ended"):
        await ledger.commit(put("lost"))
    assert await ledger.commit(put("after")) == before + 1
    (second,) = writers()
    await ledger.close()
    assert psutil.wait_procs([second], timeout=30)[1] == []


def test_the_time_for_which_the_disk_stalls_does_not_count_against_a_lease(tmp_path, monkeypatch):
    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now)
    for module in (sqlite_tables, sqlite_writer):
        monkeypatch.setattr(module, "time", clock)

    def leases_after(seconds, work=Tables.revision):
        clock.now += seconds
        writer.run([(work, 1e9)])
        return writer._tables._run("SELECT count(*) FROM leases").fetchone()[0]

    def stall(_):
        clock.now += 5

    with closing(sqlite_writer.Writer(tmp_path / "ledger")) as writer:
        leases_after(0, lambda tables: tables.grant(3))
        assert [leases_after(0.5, stall), leases_after(1), leases_after(1), leases_after(1)] == [1, 1, 1, 0]
