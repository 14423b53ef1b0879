"""Forks a running simulation, so that many faults share the history before them and it is computed once."""

import os
import pickle
import shutil
from collections.abc import Hashable
from pathlib import Path

from tests.simulation.cluster import Cluster


class Branches:
    """Make it before any client. Their files are named by the working directory, so each branch can have a copy."""

    def __init__(self, cluster: Cluster, processes: int) -> None:
        self._root, self._processes = cluster.folder, processes
        self._folders: dict[Hashable, Path] = {}
        self._running: set[int] = set()
        self._own: Path | None = None
        (trunk := self._root / "trunk").mkdir()
        os.chdir(trunk)
        cluster.folder, process = Path("/proc/self/cwd"), os.getpid()
        os.getpid = lambda: process  # A client that saw the fork would start afresh, and forget which nodes are down.

    def fork(self, name: Hashable) -> bool:
        """Returns twice, with True in the new branch. A branch forks no further."""
        if self._own:
            return False
        self._wait_until(self._processes - 1)
        folder = self._folders[name] = self._root / f"branch{len(self._folders)}"
        shutil.copytree(".", folder, symlinks=True)
        if child := os.fork():
            self._running.add(child)
            return False
        os.chdir(folder)
        self._own = folder
        return True

    def gather(self, outcome: object) -> dict:
        """Ends a branch. In the trunk, returns each branch's outcome by its name, and its own under None."""
        if self._own:
            shutil.rmtree(self._own)
            self._own.with_suffix(".pickle").write_bytes(pickle.dumps(outcome))
            os._exit(0)
        self._wait_until(0)
        files = {name: folder.with_suffix(".pickle") for name, folder in self._folders.items()}
        return {None: outcome} | {name: pickle.loads(file.read_bytes()) for name, file in files.items()}

    def _wait_until(self, running: int) -> None:
        while len(self._running) > running:
            self._running.discard(os.wait()[0])
