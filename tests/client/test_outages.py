"""A site neither hangs, dies nor skips a round over a fault on the way, on its disk or in its own process."""

import json
import multiprocessing
import os
import signal
import subprocess
import sys
import time
from argparse import Namespace
from functools import partial
from pathlib import Path

import pytest

from exactmerge import Refused, Unavailable
from exactmerge.cli.common import connection, login_file
from exactmerge.cli.main import run
from exactmerge.client import files
from exactmerge.client.admin.backup import back_up
from exactmerge.client.http.transport import QUIET_S
from exactmerge.client.site import watching
from exactmerge.client.site.pull.rebuilding import Rebuilder
from tests.client.federation import Federation
from tests.client.roles import auditor
from tests.ops.common.backup import replace_with_backup

FORK = multiprocessing.get_context("fork")


def test_a_pull_asks_for_nothing_once_the_folder_has_switched(federation, link, capsys):
    federation.admin.set_policy(federation.model, settings={"rank": 4})
    relay, work = link(federation.urls[0]), federation.site().workspace
    relay.rule = lambda _, data: None if work.base.exists() else data
    options = ["--url", relay.url, "--token", federation.tokens["a"], "--patience", "1s"]
    assert not run(["pull", "--rank", "4", "--out", str(work.folder), "--json", *options])
    assert json.loads(capsys.readouterr().out)["settings"] == {"rank": 4}


def test_the_ca_that_was_saved_for_a_url_is_used_with_any_token():
    login_file().parent.mkdir(parents=True)
    login_file().write_text(json.dumps({"url": "https://one", "token": "saved", "ca": "/ca.pem"}))
    assert connection(Namespace(url="https://one", token="given", ca=None)) == ("https://one", "given", "/ca.pem")
    assert connection(Namespace(url="https://other", token="given", ca=None)).ca is None
    login_file().write_text("damaged")
    assert connection(Namespace(url="https://one", token="given", ca=None)).ca is None


def test_a_wait_that_begins_in_an_outage_outlasts_it_unless_the_folder_is_new(federation, link, caplog):
    relay = link(federation.urls[0])
    site = federation.site(urls=relay.url, patience_s=0.2)
    site.pull(rank=4)
    federation.advance()
    relay.rule = lambda _, data: data if "still waiting" in caplog.text else None
    with pytest.raises(Unavailable):
        federation.site(urls=relay.url, folder="new", patience_s=0.2).wait()
    assert site.wait(timeout=120) == 1


def test_a_stalled_read_moves_to_another_node_though_the_first_answers_probes(federation, link):
    relays, asked = [link(url) for url in federation.urls[:2]], []

    def stall_the_first(relay, _, data):
        if b"/latest" in data:
            asked.append(relay)
            time.sleep(4 * QUIET_S if len(asked) == 1 else 0)
        return data

    for relay in relays:
        relay.rule = partial(stall_the_first, relay)
    site = federation.site(urls=[relay.url for relay in relays])
    site.latest()
    assert asked[-1] is not asked[0]


def test_a_version_that_expires_as_it_is_named_gives_way_to_the_next(cluster, tmp_path, monkeypatch):
    federation = Federation(cluster, tmp_path, keep_versions=1, keep_uploads=0)
    federation.advance()
    answers, get_latest = [federation.admin.latest(federation.model)], watching.get_latest
    while 1 in federation.admin.latest(federation.model).kept:
        federation.advance()

    async def late(*arguments):
        return answers.pop() if answers else await get_latest(*arguments)

    monkeypatch.setattr(watching, "get_latest", late)
    assert federation.site().pull(rank=4).version > 1


def test_a_waiting_site_is_told_of_a_restore(start_cluster, tmp_path, monkeypatch):
    federation = Federation(start_cluster(nodes=1), tmp_path)
    site, wait_for_version = federation.site(), watching.wait_for_version
    federation.advance()
    back_up(auditor(federation.admin), tmp_path / "backup")
    federation.advance()
    site.pull(rank=4)

    def restored_meanwhile(*arguments):
        replace_with_backup(federation, tmp_path / "backup")
        federation.advance()
        monkeypatch.undo()
        return wait_for_version(*arguments)

    monkeypatch.setattr(watching, "wait_for_version", restored_meanwhile)
    monkeypatch.setattr("exactmerge.client.http.versions.POLL_S", 0.1)
    deadline = time.monotonic() + 120
    with pytest.raises(Refused) as refusal:
        site.wait(timeout=120)
    assert refusal.value.code == "restored" and time.monotonic() < deadline


def test_no_piece_or_upload_is_mapped(cluster, tmp_path):
    """A bad sector under a map is SIGBUS, which ends the whole process."""
    federation = Federation(cluster, tmp_path, width=1024)
    site = federation.site()
    receipt, version = site.push(federation.train(site.pull(rank=4)), examples=1), site.fetch()
    (base,) = Rebuilder(site.workspace.pieces, version.layout, version.published).bases(version.layout.shards[0])
    upload = site.workspace.outbox.read(1, receipt.upload)
    assert str(site.workspace.folder) not in Path("/proc/self/maps").read_text()
    assert base.nbytes > 1 << 20 and len(upload)


OUTLIVING = """
import sys, threading
from exactmerge import Site

def take_part():
    threading.main_thread().join()
    site = Site(*sys.argv[1:])
    print(site.push(site.pull(rank=4).adapter, 1, assume_start=True).round)

threading.Thread(target=take_part).start()
"""


def test_a_thread_takes_part_after_the_main_one_has_ended(federation):
    folder = federation.site().workspace.folder
    command = [sys.executable, "-c", OUTLIVING, federation.urls[0], federation.tokens["a"], folder]
    done = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert done.stdout == "1\n", done.stderr


def fork_under_a_lock_and_die(path, children):
    with files.locked(path):
        if not os.fork():
            children.send(os.getpid())
            time.sleep(600)
        os.kill(os.getpid(), signal.SIGKILL)


def test_a_forked_worker_does_not_keep_the_lock_of_its_killed_parent(tmp_path):
    ours, theirs = FORK.Pipe()
    parent = FORK.Process(target=fork_under_a_lock_and_die, args=(tmp_path / "lock", theirs))
    parent.start()
    orphan = ours.recv()
    try:
        os.waitpid(parent.pid, 0)
        with files.locked(tmp_path / "lock", wait=False):
            os.kill(orphan, 0)
    finally:
        os.kill(orphan, signal.SIGKILL)


def test_a_forked_child_has_its_parents_spare_nodes(federation):
    site, (ours, theirs) = federation.site(urls=federation.urls[0]), FORK.Pipe()
    site.latest()
    child = FORK.Process(target=lambda: theirs.send(site.transport.nodes.spares))
    child.start()
    assert sorted(ours.recv()) == sorted(federation.urls[1:])
    child.join()


@pytest.mark.parametrize("limit", [300_000, 20_000])
def test_a_push_gets_through_a_proxy_that_resets_large_bodies(cluster, tmp_path, link, limit):
    federation = Federation(cluster, tmp_path, width=1024, max_rank=64)
    trained, relay = federation.train(federation.site().pull(rank=64), step=1e-4), link(federation.urls[0])

    def reset_if_large(direction, data):
        length = data.partition(b"Content-Length: ")[2].partition(b"\r\n")[0] if data.startswith(b"PUT /") else b""
        return None if length and int(length) > limit else data

    relay.rule = reset_if_large
    assert federation.site(urls=relay.url, patience_s=10).push(trained, examples=1).round == 1
    assert federation.close().sites == 1


LATE_CALLBACK = """
import asyncio, atexit, ctypes, sys
atexit.register(lambda: print(admin.whoami().role))  # It runs after every handler of the package.
from exactmerge import Admin

libc = ctypes.CDLL(None)
libc["__cxa_atexit"](libc.sleep, ctypes.c_void_p(2), None)  # The process outlives its interpreter.

async def tick():
    asyncio.get_running_loop().call_later(0.5, lambda: asyncio.ensure_future(tick()))

admin = Admin(*sys.argv[1:])
admin.run(tick())
"""


def test_a_callback_that_comes_after_the_interpreter_has_ended_does_not_crash_the_program(cluster):
    command = [sys.executable, "-c", LATE_CALLBACK, cluster.url, cluster.admin_token]
    done = subprocess.run(command, capture_output=True, text=True)
    assert (done.returncode, done.stdout, done.stderr) == (0, "admin\n", "")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="libuv joins the parent's threads when a process exits")
def test_a_forked_child_can_end_as_a_program_does(cluster):
    script = (
        "import os, sys; from exactmerge import Admin; Admin(*sys.argv[1:]).whoami()\n"
        "sys.exit(os.wait()[1] if os.fork() else 0)"
    )
    url = cluster.url.replace("127.0.0.1", "localhost")  # Those threads look up names.
    done = subprocess.run([sys.executable, "-c", script, url, cluster.admin_token])
    if done.returncode not in (0, signal.SIGSEGV):
        pytest.fail("the parent has failed")
    assert done.returncode == 0
