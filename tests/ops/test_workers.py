"""The worker processes of a real node."""

import os
import signal
import subprocess
import sys
import sysconfig
from contextlib import suppress

import psutil
import pytest

from exactmerge.deploy.local import down
from tests.client.federation import Federation
from tests.ops.tools import logs_of, until

pytestmark = pytest.mark.skipif(
    bool(sysconfig.get_config_var("Py_GIL_DISABLED")) or len(os.sched_getaffinity(0)) == 1, reason="no workers here"
)


def workers_of(node):
    """Its other child writes the ledger."""
    return [child for child in node.children() if child.cmdline() == node.cmdline()]


def is_running(process):
    with suppress(psutil.NoSuchProcess):
        return process.status() != psutil.STATUS_ZOMBIE
    return False


def test_rounds_go_on_when_the_workers_are_killed(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1)
    federation = Federation(cluster, tmp_path)
    federation.advance()
    for worker in workers_of(psutil.Process(cluster.nodes[0].pid)):
        worker.kill()
    federation.advance()
    assert federation.admin.latest(federation.model).version == 2
    assert "and will be replaced" in logs_of(cluster)


def test_workers_end_with_a_node_that_is_killed(start_cluster):
    node = psutil.Process(start_cluster(nodes=1).nodes[0].pid)
    workers = workers_of(node)
    workers[0].suspend()  # It cannot see that its link has ended.
    node.send_signal(signal.SIGKILL)
    try:
        until(lambda: not any(map(is_running, workers)), "the workers to end")
    finally:
        for worker in filter(is_running, workers):
            worker.kill()


def test_status_outlives_a_worker_of_a_node_whose_parent_ignores_its_children(start_cluster, tmp_path):
    up = [sys.executable, "-m", "exactmerge", "up", "--dir", tmp_path / "c", "--nodes", "1"]
    subprocess.run(["env", "--ignore-signal=CHLD", *up], check=True, capture_output=True)
    federation = Federation(cluster := start_cluster(tmp_path / "c"), tmp_path)
    (worker := workers_of(psutil.Process(cluster.nodes[0].pid))[0]).kill()
    until(lambda: not is_running(worker), "the worker to end")
    assert federation.admin.status().nodes[0].usage.memory_bytes > 0


CTRL_C_AT_THE_FORK = """
import os, pathlib, signal, sys
from exactmerge.server.node.main import run

os.register_at_fork(after_in_parent=lambda: signal.raise_signal(signal.SIGINT))
run(pathlib.Path(sys.argv[1]))
"""


def test_ctrl_c_ends_a_node_that_is_forking_its_workers(start_cluster, tmp_path):
    start_cluster(tmp_path, nodes=1)
    down(tmp_path)
    command = [sys.executable, "-c", CTRL_C_AT_THE_FORK, tmp_path / "node0" / "node.toml"]
    assert subprocess.run(command, capture_output=True, timeout=30).returncode == -signal.SIGINT


@pytest.mark.parametrize("settings", [{}, {"memory_bytes": 7 << 30, "threads": 2}])
def test_a_node_with_little_address_space_takes_uploads(start_cluster, tmp_path, settings):
    """Twice 7 GiB could be mapped for the heads, and too little would be left for the work."""
    up = f"from exactmerge.deploy.local import up; up({str(tmp_path / 'c')!r}, nodes=1, settings={settings})"
    subprocess.run(["prlimit", f"--as={16 << 30}", sys.executable, "-c", up], check=True, capture_output=True)
    federation = Federation(cluster := start_cluster(tmp_path / "c"), tmp_path)
    assert (16 << 30) - psutil.Process(cluster.nodes[0].pid).memory_info().vms > settings.get("memory_bytes", 0)
    federation.advance()
    assert federation.admin.latest(federation.model).version == 1
