"""The simulation's node. A process of its own keeps it, and so removes it even if the simulation is killed."""

import contextlib
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

import msgspec

from exactmerge.deploy import local
from exactmerge.errors import ExactMergeError


@contextlib.contextmanager
def own_node() -> Iterator[local.LocalCluster]:
    """Whatever is put beside the cluster's folder is removed with it."""
    command, pipe = [sys.executable, "-P", "-m", __name__], subprocess.PIPE
    with subprocess.Popen(command, stdin=pipe, stdout=pipe, start_new_session=True) as keeper:
        try:
            if not (keeper.stdout and (line := keeper.stdout.readline())):
                raise ExactMergeError("the simulation's node did not start; its error is above")
            yield msgspec.json.decode(line, type=local.LocalCluster)
        finally:
            keeper.communicate(b"\n")  # A forked child may hold the pipe open.


def _keep() -> None:
    with tempfile.TemporaryDirectory(prefix="exactmerge-simulate-", ignore_cleanup_errors=True) as folder:
        cluster = local.up(Path(folder, "cluster"), nodes=1)
        try:
            with contextlib.suppress(BrokenPipeError), open(sys.stdout.fileno(), "wb", 0, closefd=False) as parent:
                parent.write(msgspec.json.encode(cluster) + b"\n")
            sys.stdin.readline()
        finally:
            local.down(Path(cluster.dir))


if __name__ == "__main__":
    _keep()
