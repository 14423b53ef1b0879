"""Many rounds, with sites that come and go and processes that crash, watching for anything that grows."""

import json
import random
from collections import Counter
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import numpy as np
import psutil

from exactmerge.rounds.state.books import LOOSE_ROWS
from tests.drivers.programs import wait_until
from tests.faults import checker
from tests.faults.cluster import Cluster, fetch, is_whole
from tests.faults.launcher import STEPS
from tests.faults.record import Record
from tests.faults.workload import DEADLINE_S, Shape, Target, Workload

ROUNDS_BETWEEN_CRASHES = 12
MB = 1e6
MOST_GROWTH = {"memory": 1.1, "disk": 1.2, "ledger": 1.2}
SETTLED_ROUNDS = 400  # In a shorter run, bounded things such as the dashboard's history are still filling.


class Sample(NamedTuple):
    round: int
    memory: float  # of the one node that is never killed and of its workers, so that no restart hides a leak
    disk: float  # of all nodes
    ledger: float  # keys and values, apart from the last rows of the log and of other books
    log: float  # It gains a line for each close by command, up to a fixed number of lines.
    etcd: float  # the part of a member's database that is in use, history included


def run(folder: Path, seed: int, rounds: int, shards: bool) -> tuple[Record, list[Sample], int]:
    rng, samples, crashes = random.Random(seed), [], 0
    shape = Shape(seed, layers=1, think_s=0.05, last_round=rounds)
    shape, cluster = shape.in_shards() if shards else shape, Cluster(folder, nodes=4)
    with cluster, Workload(Target(cluster.urls, cluster.token), folder / "clients", shape) as load:
        survivor, *mortal = cluster.nodes

        def advance(to: int) -> bool:
            while (version := load.newest) < min(to, rounds):
                if not wait_until(lambda: load.newest > version, DEADLINE_S):
                    return False
                ledger, log = cluster.ledger_sizes(), cluster.ledger_sizes("log/")
                log = log and [*log, *(cluster.ledger_sizes("row/") or ())]
                member = fetch(f"{rng.choice(cluster.members).url}/v3/maintenance/status", {})
                if ledger and log and member:
                    memory = _memory(psutil.Process(survivor.process.pid))
                    in_use = int(json.loads(member)["dbSizeInUse"])
                    samples.append(
                        Sample(load.newest, memory, _disk(cluster), sum(ledger) - sum(log), sum(log), in_use)
                    )
            return True

        while advance(load.newest + ROUNDS_BETWEEN_CRASHES) and load.newest < rounds:
            victim = rng.choice(2 * mortal + cluster.members)
            if victim in mortal:
                victim.order("trap", f"{rng.choice(STEPS)} 1 kill")
                wait_until(lambda victim=victim: victim.sprung, 2.0)
                victim.order("trap", None)
            victim.kill()
            victim.start()
            crashes += 1
        load.finish()
        _compare_replicas(cluster, load.record)
        _check_books(cluster, load.record)
    for name, most in MOST_GROWTH.items():
        if rounds >= SETTLED_ROUNDS and growth(samples)[name] > most:
            load.record.complain("growth", f"{name} grew {growth(samples)[name]} times")
    return load.record, samples, crashes


def _memory(node: psutil.Process) -> int:
    """A worker counts with the pages that it alone has. The rest are the node's too, or those of libraries."""
    return node.memory_info().rss + sum(worker.memory_full_info().uss for worker in node.children(recursive=True))


def _disk(cluster: Cluster) -> int:
    total = 0
    for path in (path for node in cluster.nodes for path in _files(node.data)):
        with suppress(FileNotFoundError):
            total += path.stat().st_size
    return total


def _files(folder: Path) -> list[Path]:
    return [path for path in folder.rglob("*") if path.is_file()]


def _compare_replicas(cluster: Cluster, record: Record) -> None:
    """Every copy on every disk matches its hash, and the last version has all three."""
    needed = {result.blob for result in record.versions[-1].manifest.shards}

    def faults() -> list[str]:
        copies = [blob for node in cluster.nodes for blob in node.blobs()]
        damaged = [f"{blob} is damaged" for blob in copies if not is_whole(blob) and blob.exists()]
        hashes = [blob.suffix[1:] for blob in copies]
        return damaged + [f"{blob} has {hashes.count(blob)} copies" for blob in needed if hashes.count(blob) < 3]

    wait_until(lambda: not faults(), DEADLINE_S, 0.5)
    for fault in faults():
        record.complain("replicas", fault)


def _check_books(cluster: Cluster, record: Record) -> None:
    """Their rows are left out of the ledger's growth, so they must keep to their own bound."""

    def are_bounded() -> bool:
        log, rows = cluster.ledger_entries("log/"), cluster.ledger_entries("row/")
        if log is None or rows is None:
            return False
        return max([len(log), *Counter(tuple(key.split(b"/")[3:5]) for key in rows).values()]) <= LOOSE_ROWS

    if not wait_until(are_bounded, DEADLINE_S, 0.5):
        record.complain("growth", f"a book keeps more than {LOOSE_ROWS} rows in the ledger")


def growth(samples: list[Sample]) -> dict[str, float]:
    """The median of the last quarter of the run over that of the second, by which retention has set in."""
    _, second, _, last = (np.median(part, axis=0) for part in np.array_split(np.array(samples), 4))
    return {name: round(last[i] / second[i], 3) for i, name in enumerate(Sample._fields) if i}


def plot(record: Record, samples: list[Sample], path: Path) -> None:
    from matplotlib.figure import Figure  # only this command needs it

    exact = checker.exact_versions(record)
    figure = Figure(figsize=(12, 6), layout="constrained")
    merge, start, memory, disk, ledger, etcd = figure.subplots(2, 3, sharex=True).flat
    merge.plot([checker.merge_error(v.weights, e) for v, e in zip(record.versions, exact, strict=True)])
    merge.set(title="Merge error / allowed (promise 4)", yscale="log", ylim=(1e-3, 2))
    worst = np.full(len(exact), np.nan)
    for pulled in (pulled for pulled in record.starts if pulled.version < len(exact)):
        error = checker.start_error(pulled.weights, exact[pulled.version])
        worst[pulled.version] = np.fmax(worst[pulled.version], error)
    start.plot(worst)
    start.set(title="Start error in bfloat16 units (promise 6)", ylim=(0, 1.1))
    for axes in (merge, start):
        axes.axhline(1, color="firebrick", linestyle="--", linewidth=1)
    sampled = Sample(*np.array(samples).T)
    for axes, title, values in (
        (memory, "Memory of a node and its workers", sampled.memory),
        (disk, "Disk, all nodes", sampled.disk),
        (ledger, "Ledger keys and values", sampled.ledger),
        (etcd, "etcd database in use", sampled.etcd),
    ):
        axes.plot(sampled.round, values / MB, label="without the admin log")
        axes.set(title=title, ylabel="MB")
    ledger.plot(sampled.round, sampled.log / MB, label="log and history, 200 rows each")
    ledger.legend(loc="upper left")
    for axes in (memory, disk, ledger, etcd):
        axes.set_ylim(0, 1.2 * axes.get_ylim()[1])
    figure.supxlabel("round")
    figure.savefig(path, dpi=90)
