"""Timed rounds at the full size. Matrices and ranks are smaller by the root of the scale, and each byte weighs more."""

import json
import math
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

import ml_dtypes
import numpy as np
from safetensors.numpy import save_file

from exactmerge import Site, Unavailable
from exactmerge.arithmetic.types import Factors, Head
from exactmerge.bench.load.workload import RANKS, REFERENCE_RESIDUAL, ROW_MOVE
from exactmerge.client.http.download import download
from exactmerge.client.http.versions import get_version, wait_for_version
from tests.simulation.cluster import Cluster
from tests.simulation.world import Hardware, Process

MBIT = 1e6 / 8
PAYLOAD = 0.95  # of a link, after TCP's and TLS's headers
FULL_WIDTH, FULL_RANK = 4096, 64


def link(down_mbit: float, up_mbit: float, round_trip_s: float = 0.05) -> Hardware:
    return Hardware(PAYLOAD * up_mbit * MBIT, PAYLOAD * down_mbit * MBIT, round_trip_s / 2, callback_s=0.0)


CLINIC = [link(100, 20)]
MIXED = [link(*mbit) for mbit in [(100, 20)] * 5 + [(300, 100)] * 3 + [(1000, 1000), (25, 5)]]
RUSH = [link(10_000, 10_000, 0.001)]


@dataclass
class Member:
    """One site. Its times are seconds since the round began."""

    client: Site
    process: Process
    rank: int  # at the full size
    trained_s: float = 0.0
    acknowledged_s: float = math.nan
    holds_s: float = math.nan


@dataclass(frozen=True)
class Timing:
    """Seconds from when the last site finished training, and modelled bytes."""

    turnaround_s: float  # p99
    acknowledged_s: float  # the last
    closed_s: float
    published_s: float
    up_floor_s: float  # what the slowest site's link, or all the nodes' links, need for the uploads
    down_floor_s: float
    upload_bytes: float  # a site's, on average
    download_bytes: float
    ledger_writes: int
    node_in_bytes: list[float] = field(repr=False)
    node_out_bytes: list[float] = field(repr=False)
    node_loop_s: list[float] = field(repr=False)
    node_threads_s: list[float] = field(repr=False)

    def __str__(self) -> str:
        return (
            f"turnaround {self.turnaround_s:.1f} s (floor {self.up_floor_s:.1f} + {self.down_floor_s:.1f}); "
            f"acknowledged {self.acknowledged_s:.1f}, closed {self.closed_s:.1f}, published {self.published_s:.1f}; "
            f"{self.upload_bytes / 1e6:.0f} MB up, {self.download_bytes / 1e6:.0f} MB down; {self.ledger_writes} "
            f"ledger writes; busiest loop {max(self.node_loop_s):.1f} s, threads {max(self.node_threads_s):.1f} s"
        )


class Federation:
    """A model and its sites. `links` and `ranks` repeat over the sites, and `urls` are the nodes that they know.

    With `hosts`, sites share such machines instead of having links of their own, as in a benchmark's rush.
    """

    def __init__(
        self,
        cluster: Cluster,
        sites: int,
        matrices: int,
        links: Sequence[Hardware] = CLINIC,
        ranks: Sequence[int] = RANKS,
        urls: list[str] | None = None,
        name: str = "model",
        width: int = FULL_WIDTH,
        hosts: Sequence[Hardware] = (),
        **policy: object,
    ) -> None:
        self.cluster, self.world, self.name = cluster, cluster.world, name
        self._shrink = math.isqrt(self.world.scale)
        self._numbers = np.random.default_rng(self.world.seed)
        self._write_base(base := cluster.folder / f"{name}-base", matrices, width // self._shrink)
        self.admin = cluster.admin()
        policy = {"close_at": sites, "min_sites": 1, "keep_uploads": 0, "group_weights": 0} | policy
        self.id = self.admin.create_model(name, base, max_rank=FULL_RANK // self._shrink, **policy).id
        tokens = self.admin.add_sites(name, [f"site{n}" for n in range(sites)]).values()
        # They share one folder, so the pieces that an upload is made from are kept once.
        clients = [Site(urls or cluster.urls, token, cluster.folder / name, progress=False) for token in tokens]
        self._reader = Site(cluster.urls, clients[0].transport.token, cluster.folder / name, progress=False)
        own = hosts or [links[n % len(links)] for n in range(sites)]
        processes = [cluster.client(f"host{n}", hardware) for n, hardware in enumerate(own)]
        self.members = [
            Member(client, processes[n * len(own) // sites], ranks[n % len(ranks)]) for n, client in enumerate(clients)
        ]

    def round(
        self,
        spread_s: float = 0.0,
        at_start: Callable[[], object] | None = None,
        at_close: Callable[[], object] | None = None,
        rest_s: float = 15.0,
    ) -> Timing:
        """Sites finish training within `spread_s`. The two hooks run as threads of their own, and may sleep."""
        version = self._reader.fetch()
        heads = [version.head(matrix) for matrix in range(len(version.layout.matrices))]
        time.sleep(rest_s)
        began, before = self.world.now, self._counters()
        for machine in self.cluster.clients:
            machine.up.bytes = machine.down.bytes = 0.0
        for member in self.members:
            member.trained_s = spread_s * self._numbers.random()
        threads = [
            member.process.start(lambda member=member: self._take_part(member, version, heads, began))
            for member in self.members
        ]
        if at_start:
            self.cluster.after(0, at_start)
        closed_at = self._until(lambda model: model.version > version.version or not model.round.open)
        if at_close:
            self.cluster.after(0, at_close)
        published_at = self._until(lambda model: model.version > version.version)
        for thread in threads:
            thread.join()
            thread.done.result()
        if self.world.errors:
            raise AssertionError(self.world.errors[0])
        return self._timing(closed_at - began, published_at - began, self._counters() - before)

    def _write_base(self, folder, matrices: int, width: int) -> None:
        folder.mkdir()
        (folder / "config.json").write_text(json.dumps({"dtype": "bfloat16"}))
        values = (0.02 * self._numbers.standard_normal((matrices, width, width))).astype(ml_dtypes.bfloat16)
        save_file({f"model.layers.{n}.q_proj.weight": v for n, v in enumerate(values)}, folder / "model.safetensors")

    def _until(self, condition: Callable) -> float:
        view = self.cluster.ledger.view
        while not condition(view().models[self.name]):
            time.sleep(0.01)
        return self.world.now

    def _train(self, heads: list[Head], full_rank: int) -> list[Factors | None]:
        """A rank that would be below 1 trains that share of the matrices."""
        rank, every = max(1, full_rank // self._shrink), max(1, self._shrink // full_rank)
        # What the head cannot take up is the mean product of the two factors' noise.
        step_rms = REFERENCE_RESIDUAL * math.sqrt(len(self.members)) / ROW_MOVE
        records: list[Factors | None] = [None] * len(heads)
        for matrix in range(self._numbers.integers(min(every, len(heads))), len(heads), every):
            b, a = heads[matrix].b[:, :rank].astype(np.float32), heads[matrix].a[:rank].astype(np.float32)
            b += step_rms * math.sqrt(a.shape[1] / rank) * self._numbers.standard_normal(b.shape, np.float32)
            a += ROW_MOVE / math.sqrt(a.shape[1]) * self._numbers.standard_normal(a.shape, np.float32)
            records[matrix] = Factors(np.ascontiguousarray(b), a, 1.0, rank)
        return records

    def _take_part(self, member: Member, version, heads: list[Head], began: float) -> None:
        client = member.client
        time.sleep(member.trained_s)
        records = self._train(heads, member.rank)
        stamp = version.stamp(max(1, member.rank // self._shrink))
        _insist(lambda: client.push_factors(records, 1000, stamp))
        member.acknowledged_s = self.world.now - began

        async def fetch_next() -> bool:
            latest = await wait_for_version(client.transport, self.name, version.version, version.version)
            if latest.version > version.version:
                newest = await get_version(client.transport, self.name, latest.version, latest.manifest)
                await download(client.transport, newest.update_spans())
            return latest.version > version.version

        while not _insist(lambda: client.run(fetch_next())):  # The cluster has lost the upload.
            _insist(client.latest)
            time.sleep(1)
        member.holds_s = self.world.now - began

    def _counters(self) -> np.ndarray:
        writes, machines = self.cluster.ledger.revision, [node.machine for node in self.cluster.nodes]
        return np.array([(m.down.bytes, m.up.bytes, m.loops_s, m.computed_s, writes) for m in machines]).T

    def _timing(self, closed_s: float, published_s: float, used: np.ndarray) -> Timing:
        members, nodes = self.members, [node.machine.hardware for node in self.cluster.nodes]
        last_s = max(member.trained_s for member in members)
        began = {m.process.machine: m.trained_s for m in sorted(members, key=lambda member: -member.trained_s)}
        sent, received = sum(host.up.bytes for host in began), sum(host.down.bytes for host in began)
        own_up_s = max(began_s + host.up.bytes / host.hardware.up for host, began_s in began.items())
        own_down_s = np.percentile([host.down.bytes / host.hardware.down for host in began], 99)
        # Each byte reaches a gateway, a second holder and a merger, which may be one of those two.
        inward = (3 - 2 / len(nodes) if len(nodes) > 1 else 1) * sent / sum(node.down for node in nodes)
        return Timing(
            float(np.percentile([member.holds_s for member in members], 99)) - last_s,
            max(member.acknowledged_s for member in members) - last_s,
            closed_s - last_s,
            published_s - last_s,
            max(own_up_s, inward) - last_s,
            max(float(own_down_s), received / sum(node.up for node in nodes)),
            sent / len(members),
            received / len(members),
            int(used[4, 0]),
            *used[:4].tolist(),
        )


def _insist(call: Callable):
    while True:
        try:
            return call()
        except Unavailable:
            time.sleep(0.2)
