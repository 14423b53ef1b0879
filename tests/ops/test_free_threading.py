"""A node on a free-threaded Python."""

import subprocess
import sys
import sysconfig
from pathlib import Path

import pytest

from exactmerge import Admin
from exactmerge.deploy.local import down
from exactmerge.limits import MIB

MEMORY_BYTES = 620 * MIB  # about the least that merges a matrix of 2560 x 2560


@pytest.mark.skipif(not sysconfig.get_config_var("Py_GIL_DISABLED"), reason="this Python has the lock")
def test_a_node_keeps_to_its_memory(start_cluster, tmp_path):
    folder = tmp_path / "cluster"
    config = Path(start_cluster(folder, nodes=1).nodes[0].dir, "node.toml")
    down(folder)
    others = [line for line in config.read_text().splitlines() if not line.startswith(("memory_bytes", "threads"))]
    config.write_text("\n".join([f"memory_bytes = {MEMORY_BYTES}", "threads = 8", *others]))
    cluster = start_cluster(folder)
    work = "--sites 30 --matrices 12 --width 2560 --rounds 3 --upload-tolerance 0.1 --processes 2 --pulls 1"
    where = ["--url", cluster.url, "--token", cluster.admin_token, "--dir", tmp_path]
    subprocess.run([sys.executable, "-m", "exactmerge", "bench", *work.split(), *where], check=True)
    assert Admin(cluster.url, cluster.admin_token).status().nodes[0].usage.peak_memory_bytes <= MEMORY_BYTES


LEAVES_GARBAGE = """
import gc, threading, weakref
import numpy as np
from exactmerge.server.node import tuning

tuning.IS_FREE_THREADED = True
tuning.tune_process()
gc.disable()
freed = threading.Event()
for _ in range(30):
    cycle = [np.ones(32 << 20, np.uint8)]
    cycle.append(cycle)
    weakref.finalize(cycle[0], freed.set)
    del cycle
    if freed.wait(1):
        break
assert freed.is_set()
"""


def test_what_only_a_collection_frees_is_freed_once_the_process_grows():
    """On any Python, with cycles in place of the arrays that wait for an idle thread."""
    subprocess.run([sys.executable, "-c", LEAVES_GARBAGE], check=True)
