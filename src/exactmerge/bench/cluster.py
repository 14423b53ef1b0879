"""A cluster that a benchmark starts on its own machine: in zones, held to its cores, and with nodes to lose."""

import logging
import shutil
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

import psutil

from exactmerge.bench.cores import Seating, held_to, pin
from exactmerge.bench.plan import Access
from exactmerge.deploy import local
from exactmerge.deploy.files import update_settings
from exactmerge.deploy.local_plan import LedgerKind
from exactmerge.server.node.config import load_config

log = logging.getLogger(__name__)


@dataclass(frozen=True)
class Hardware:
    nodes: int
    ledger: LedgerKind = "sqlite"
    tls: bool = False
    zones: int = 0  # Each of these three is 0 for what `exactmerge up` would choose.
    cores: int = 0
    memory_bytes: int = 0

    def __str__(self) -> str:
        held = f" of {self.cores} cores" * bool(self.cores) + f" in {self.zones} zones" * bool(self.zones)
        return f"{self.nodes} node{'s' * (self.nodes > 1)}{held}, {self.ledger}{', TLS' * self.tls}"


class OwnCluster:
    def __init__(self, folder: Path, hardware: Hardware, seating: Seating) -> None:
        self._folder, self._hardware, self._seating = folder, hardware, seating
        self._losses = 0
        self._start()

    @property
    def access(self) -> Access:
        return Access(",".join(node.url for node in self._running.nodes), self._running.admin_token, self._running.ca)

    def _start(self) -> None:
        hardware, seating = self._hardware, self._seating
        limits = {"threads": hardware.cores, "memory_bytes": hardware.memory_bytes}
        settings = {name: limit for name, limit in limits.items() if limit}
        with held_to(seating.nodes[0]):  # A node sizes its pools by the cores that it sees as it starts.
            self._running = local.up(self._folder, hardware.nodes, hardware.ledger, hardware.tls, settings)
        self._nodes = [psutil.Process(node.pid) for node in self._running.nodes]
        for node, cores in zip(self._nodes, seating.nodes, strict=True):
            for process in (node, *node.children(recursive=True)):
                pin(process, cores)
        for member in self._running.ledger:
            etcd = psutil.Process(member.pid)
            for process in (etcd, etcd.parent()):
                pin(process, seating.ledger)

    def _config(self, node: int) -> Path:
        return Path(self._running.nodes[node].dir, "node.toml")

    def deal_zones(self) -> None:
        """`up` makes each node a zone of its own."""
        if 0 < self._hardware.zones < self._hardware.nodes:
            local.down(self._folder)
            for node in range(self._hardware.nodes):
                update_settings(self._config(node), {}, {"zone": f"zone{node % self._hardware.zones}"})
            self._start()

    def lose_node(self) -> None:
        with suppress(psutil.NoSuchProcess):
            self._nodes[self._losses % len(self._nodes)].kill()

    def replace_node(self) -> None:
        """The lost node's data is gone for good, and an empty one takes its place. The next loss is another node."""
        node = self._losses % len(self._nodes)
        shutil.rmtree(load_config(self._config(node)).dir)
        self._losses += 1
        self._start()


@contextmanager
def own_cluster(folder: Path, hardware: Hardware, seating: Seating) -> Iterator[OwnCluster]:
    log.info("starting a cluster in %s", folder)
    cluster = OwnCluster(folder, hardware, seating)
    try:
        cluster.deal_zones()
        yield cluster
    finally:
        local.down(folder)
