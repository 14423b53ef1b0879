"""Real clusters on loopback, for any test."""

import asyncio
import gc
import os
import sys
import tempfile
import time
import zlib
from contextlib import ExitStack
from itertools import islice
from pathlib import Path

import pytest

from exactmerge.deploy.local import down, up
from exactmerge.deploy.local_plan import read_plan

WITH_PROOFS = {"bench", "train", "verify"}  # The tests of the other folders push adapters that no trainer made.


def pytest_terminal_summary(terminalreporter):
    if os.geteuid():
        terminalreporter.write_sep("!", "not root: the fault tests that need it were skipped", yellow=True, bold=True)


def pytest_collection_modifyitems(items):
    """Each worker is dealt an equal run of the tests. The long ones go to their fronts, so none is left to last."""
    workers = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 1))
    long = [item for item in items if item.get_closest_marker("long")]
    short, dealt = (item for item in items if not item.get_closest_marker("long")), []
    for worker in range(workers):
        share, first = (len(items) - len(dealt)) // (workers - worker), long[worker::workers]
        dealt += [*first, *islice(short, max(0, share - len(first)))]
    items[:] = [*dealt, *short]


def pytest_collection_finish():
    """A full garbage collection of what the tests have imported stalls a worker for half a second or more."""
    gc.collect()
    gc.freeze()


def _seed_torch(name):
    """Or the tests that a worker happened to run before would choose a test's adapters, batches and dropout."""
    if torch := sys.modules.get("torch"):
        torch.manual_seed(zlib.crc32(name.encode()))


def pytest_runtest_setup(item):
    _seed_torch(f"fixtures of {item.nodeid}")


def pytest_runtest_call(item):
    _seed_torch(item.nodeid)


def _stop(folder):
    if read_plan(folder):
        down(folder)


@pytest.fixture(autouse=True, scope="session")
def own_state_folder(tmp_path_factory):
    """Private training keeps a count there."""
    with pytest.MonkeyPatch.context() as patched:
        patched.setenv("XDG_STATE_HOME", str(tmp_path_factory.mktemp("state")))
        yield


@pytest.fixture(autouse=True, scope="module")
def start_policy(request):
    """Models have the real default, and so refuse a push without proof, unless the module makes its adapters up."""
    with pytest.MonkeyPatch.context() as patched:
        patched.delenv("EXACTMERGE_ALLOW_UNVERIFIED", raising=False)
        if request.path.parent.name not in WITH_PROOFS or request.node.get_closest_marker("made_up_adapters"):
            patched.setenv("EXACTMERGE_ALLOW_UNVERIFIED", "1")
        yield


@pytest.fixture
def real_default(monkeypatch):
    """Gives one test of such a module the real default."""
    monkeypatch.delenv("EXACTMERGE_ALLOW_UNVERIFIED")


@pytest.fixture
async def steady_clock(monkeypatch):
    """For tests whose parties share one event loop. Its clock counts the waits that it asks for, and no stall."""
    loop, now_s = asyncio.get_running_loop(), time.monotonic()
    select = loop._selector.select

    def counted(timeout_s):
        nonlocal now_s
        began_s, events = time.monotonic(), select(timeout_s)
        waited_s = time.monotonic() - began_s
        now_s += waited_s if timeout_s is None else min(waited_s, timeout_s + 0.001)
        return events

    monkeypatch.setattr(loop._selector, "select", counted)
    monkeypatch.setattr(loop, "time", lambda: now_s)
    monkeypatch.setattr("exactmerge.server.host.now", loop.time)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Three nodes on SQLite, shared by a module's tests, so each test names its own model."""
    folder = tmp_path_factory.mktemp("cluster")
    try:
        yield up(folder, nodes=3)
    finally:
        _stop(folder)


@pytest.fixture
def start_cluster(tmp_path):
    """Takes the arguments of `up`. Each call makes a new cluster, unless `dir=` names one to restart."""
    with ExitStack() as started:

        def start(dir=None, **up_arguments):
            folder = Path(dir or tempfile.mkdtemp(prefix="cluster", dir=tmp_path))
            started.callback(_stop, folder)
            return up(folder, **up_arguments)

        yield start
