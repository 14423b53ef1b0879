"""One seed: the fault harness's clients and checker, around simulated nodes and faults."""

import asyncio
import os
import random
import time
from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, replace
from functools import partial

import aiohttp
from blake3 import blake3

from exactmerge import Unavailable
from exactmerge.codec import finishing
from exactmerge.server.merger import deferring, results
from tests.drivers.programs import wait_until
from tests.faults import checker, patches
from tests.faults.record import Violation
from tests.faults.workload import ADMINS, DEADLINE_S, PATIENCE_S, Shape, Target, Workload
from tests.simulation.cluster import Cluster
from tests.simulation.nemesis import FAULTS, Nemesis, has_acted
from tests.simulation.network import Connector
from tests.simulation.world import Event, Hardware, Thread

SITE = Hardware(up=2e6, down=10e6, latency_s=0.01, callback_s=0.0)
LEAST = checker.Traffic(versions=2, acknowledged=2, starts=2, downloads=0)
PAST_THE_LEASE_S = 5.0
ARMED_S = 10.0  # for which a trap is waited for
AT_STEPS = ("crash_at_step", "cut_all_power_at_step", "freeze_at_step", "lose_disk_at_step")
LARGE_SHARE = 0.125  # of the seeds have 9 to 12 nodes, and lose many of them in each episode


@dataclass(frozen=True)
class Outcome:
    seed: int
    violations: list[Violation]
    history: str  # a hash of every call and every write to the ledger, with their times
    counts: Counter[str]


class SimulatedWorkload(Workload):
    def __init__(self, cluster: Cluster, shape: Shape) -> None:
        self._cluster, self._sessions = cluster, {}
        super().__init__(Target(cluster.urls, cluster.token), cluster.folder, shape)

    def event(self) -> Event:
        return Event(self._cluster.world)

    def thread(self, name: str, work: Callable[[], object]) -> Thread:
        return self._cluster.client(name, SITE).start(work)

    def fetch(self, url: str, token: str) -> tuple[int, bytes]:
        async def get() -> tuple[int, bytes]:
            if (loop := asyncio.get_running_loop()) not in self._sessions:
                self._sessions[loop] = aiohttp.ClientSession(connector=Connector(self._cluster.network))
            request = self._sessions[loop].get(url, headers={"Authorization": f"Bearer {token}"})
            async with asyncio.timeout(PATIENCE_S), request as response:
                return response.status, await response.read()

        try:
            return self._cluster.world.wait_for(get())
        except (aiohttp.ClientError, OSError) as error:
            raise Unavailable(f"{url}: {type(error).__name__}") from None


def say(text: str) -> None:
    if os.environ.get("SIMULATION_LOG"):
        print(f"{time.monotonic():.3f} nemesis: {text}", flush=True)


def draw_shape(rng: random.Random, seed: int, admins: Sequence[str]) -> Shape:
    """Each seed has only some of the admins, since one that is left out cannot hide what another would show."""
    return Shape(
        seed,
        sites=rng.choice([3, 3, 4]),
        layers=0,
        width=16,
        long_side=rng.choice([32, 32, 32, 400]),
        think_s=rng.choice([2.0, 4.0]),
        resend=rng.random() < 0.3,
        policy=rng.choice([{}, {"close_at": 3}, {"round_every_s": 4.0}]),
        admins=tuple(admins or rng.sample(ADMINS, rng.choice([0, 1, 1, 2, 2, 3]))),
        pause_s=3.0,
        has_twin=rng.random() < 0.35,
        readers=1,
    )


def with_folds(cluster: Cluster, shape: Shape, rng: random.Random) -> Shape:
    """Matrices are wide enough for spills, and the next round may overtake a fold.

    In some seeds, tiles fail their check, and folds make new steps or no grid. Two folds of a shard then differ.
    """
    fold, defer_tile, for_later = results.fold, deferring.defer_tile, finishing.for_later
    seconds, odd_share = rng.choice([0.0, 0.5, 2.0]), rng.choice([0.0, 0.25])
    luck = cluster.world.random_for("folds")

    def is_odd() -> bool:
        return luck.random() < odd_share

    def odd_grid(original, residual, head, last, *args):
        grid = for_later(original, residual, head, None if is_odd() else last, *args)
        return None if is_odd() else grid

    def slow_fold(*args):
        cluster.world.sleep(seconds)
        return fold(*args)

    patches.fold_small_matrices()
    results.fold, finishing.for_later = slow_fold, odd_grid
    deferring.defer_tile = lambda *args: None if is_odd() else defer_tile(*args)
    return replace(shape, width=40, long_side=max(64, shape.long_side), policy=shape.policy | {"keep_uploads": 0})


def add_nodes(cluster: Cluster, rng: random.Random, is_large: bool) -> None:
    hardware = Hardware(sync_s=rng.choice([0.002, 0.03]))
    if is_large and rng.random() < 0.5:
        for zone in "abc":
            cluster.add_nodes(rng.randint(3, 4), hardware, zone=zone)
    else:
        cluster.add_nodes(rng.randint(9, 12) if is_large else rng.choice([3, 3, 3, 3, 4, 4, 5]), hardware)


def combined(
    cluster: Cluster,
    bug: str | None = None,
    faults: Sequence[str] = (),
    admins: Sequence[str] = (),
    shards: bool = False,
    folds: bool = False,
) -> Outcome:
    """One or two episodes of two to four faults at once, and sometimes one that lasts. Then rounds must go on.

    `bug` is a function of tests/faults/patches.py. `faults` and `admins` take the place of those that the seed draws.
    """
    rng, injected = cluster.world.random_for("schedule"), Counter()
    if bug:
        getattr(patches, bug)()
    is_large = rng.random() < LARGE_SHARE
    add_nodes(cluster, rng, is_large)
    shape = draw_shape(rng, cluster.world.seed, admins)
    shape = with_folds(cluster, shape, rng) if folds else shape
    say(str(shape := shape.in_shards() if shards else shape))
    with SimulatedWorkload(cluster, shape) as load:
        nemesis = Nemesis(cluster, load, rng, folds)
        load.until(lambda: load.newest, rng.uniform(0, 4))
        nemesis.remember_disks()
        load.record.calm_until = time.monotonic()
        if rng.random() < (0.3 if is_large else 0.1):
            kind, fault = rng.choice(list(nemesis.tolerable().items()))
            with contextmanager(fault)() as detail:
                say(f"{kind}: {detail}")
                load.expect_round(every_site=True)
            injected[kind] += 1
        for _ in range(rng.choice([1, 1, 1, 2])):
            time.sleep(rng.uniform(0, 2))
            load.closing = rng.random() < 0.6  # What a frozen node holds matters most while its round stays open.
            drawn = [*rng.sample(list(FAULTS), rng.randint(2, 4)), *["lose_many_nodes"] * is_large]
            drawn = [rng.choice(AT_STEPS), *drawn[1:]] if folds else drawn
            with load.record.storm():
                injected.update(episode(nemesis, faults or drawn, rng))
        time.sleep(rng.uniform(0, 2))
        load.closing = True
        load.finish(rounds=2)
    return conclude(nemesis, injected)


def conclude(nemesis: Nemesis, injected: Counter[str]) -> Outcome:
    cluster, load = nemesis.cluster, nemesis.load
    nemesis.suspect_every_blob()
    is_repaired = wait_until(nemesis.repaired, DEADLINE_S, 1.0)
    load.read_kept_versions()  # only now, since a read has a bad copy repaired
    outcome = judge(cluster, load, injected)
    if not is_repaired:
        outcome.violations.append(Violation("copies lost", f"{nemesis.unrepaired()[:5]} are still short of copies"))
    return outcome


def episode(nemesis: Nemesis, kinds: Sequence[str], rng: random.Random) -> list[str]:
    active, details = [], []
    for kind in kinds:
        time.sleep(rng.uniform(0, 0.8))
        active.append(fault := FAULTS[kind](nemesis))
        say(f"{kind} {(detail := fault.__enter__())}")
        details.append(detail)
        if nemesis.folds and kinds[0] == kind in AT_STEPS:  # The others would keep most rounds from their folds.
            is_closing, nemesis.load.closing = nemesis.load.closing, True
            wait_until(partial(has_acted, detail), ARMED_S)
            nemesis.load.closing = is_closing
    if any(kind.startswith("freeze") for kind in kinds):
        time.sleep(rng.uniform(PAST_THE_LEASE_S, 20))  # for callers to give up on the node, and change their minds
    else:
        time.sleep(rng.choice([rng.uniform(0.2, 3), rng.uniform(PAST_THE_LEASE_S, 9)]))
    for fault in rng.sample(active, len(active)):
        fault.__exit__(None, None, None)
        time.sleep(rng.uniform(0, 0.5))
    nemesis.revive()
    say("healed")
    return [kind for kind, detail in zip(kinds, details, strict=True) if has_acted(detail)]


def judge(cluster: Cluster, load: Workload, injected: Counter[str]) -> Outcome:
    record = load.record
    for line in cluster.world.errors:
        record.complain("log", line)
    for call in record.calls:
        say(f"{call.start:.3f} to {call.end:.3f} {call.client} {call.action} {call.outcome} {call.detail}")
    calls = [(call.client, call.action, call.start, call.end, call.outcome) for call in record.calls]
    counts = injected + Counter(vars(checker.traffic(record)) | checker.folds(record))
    counts.update(f"{change.subject[0]} {change.outcome}" for change in record.changes)
    counts.update(f"push {push.code or 'done'}" for push in record.pushes)
    counts.update(backups=len(record.backups), restores=len(record.restores), seconds=round(time.monotonic() - 1000))
    counts.update(cpu_ms=round(1000 * sum(os.times()[:2])))
    history = blake3(repr((calls, cluster.ledger.history)).encode()).hexdigest()[:16]
    return Outcome(cluster.world.seed, checker.check(record, LEAST), history, counts)
