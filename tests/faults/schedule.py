"""Runs of faults under load. They need the namespaces that `network.isolated` gives."""

import random
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from tests.drivers.disks import mount_in_memory
from tests.drivers.programs import wait_until
from tests.faults.cluster import Cluster
from tests.faults.launcher import PATCH_SERVED, UPLOAD_RESUMED
from tests.faults.nemesis import FAULTS, Nemesis
from tests.faults.network import Network
from tests.faults.record import Record
from tests.faults.workload import DEADLINE_S, Shape, Target, Workload

PAST_THE_LEASE_S = 7.0
LONG_FAULTS = {"pause_node", "freeze_node", "pause_member", "compact_under_watch", "hang_disk"}
# These count only if they find something to act on, which another fault may have taken away.
CONDITIONAL = ("crash_at_step", "flip_bits", "kill_node", "kill_member", "pause_node", "freeze_node", "pause_member")
CHANGES = {"cap", "min_sites", "token", "restores", "exclude", "hold", "approve"}  # that admins make

Outcome = tuple[Record, dict[str, object]]  # with counts of the faults that took effect and the transfers they met


def say(text: object) -> None:
    print(f"{time.strftime('%H:%M:%S')} {time.monotonic():.1f} {text}", flush=True)


def episodes(seed: int, faults: int) -> Iterator[list[str]]:
    """Groups of one to four faults. They are dealt from a shuffled deck, so a short run has no kind twice."""
    rng = random.Random(f"{seed} episodes")
    dealt = []
    while len(dealt) < faults:
        dealt += rng.sample(list(FAULTS), len(FAULTS))
    del dealt[faults:]
    while dealt:
        size = rng.choice([1, 2, 3, 3, 4, 4])
        yield dealt[:size]
        del dealt[:size]


def combined(folder: Path, seed: int, faults: int, long_side: int, admins: tuple[str, ...], shards: bool) -> Outcome:
    """Several faults at once, often more than a round can go on under. It must go on once they are healed."""
    rng = random.Random(seed)
    injected: Counter[str] = Counter()
    with _under_load(folder, seed, rng, long_side, admins, shards) as (load, nemesis):
        well = load.expect_round()
        for server in nemesis.cluster.servers:
            nemesis.remember_disk(server)
        for kinds in episodes(seed, faults):
            if not well:
                break
            with load.record.storm():
                injected.update(_episode(nemesis, kinds, rng))
            if rng.random() < 0.75:  # Otherwise the next faults strike a cluster that is still recovering.
                well = load.expect_round() and _repair(nemesis)
                say(f"{'recovered' if well else 'NOT RECOVERED'} at version {load.newest}")
                nemesis.remember_disk(rng.choice(nemesis.cluster.servers))
        if admins and well and _unmade(load.record):
            well = _repair(nemesis) and _make_up(load, nemesis)
        _end(load, nemesis, well and _repair(nemesis))
    return _outcome(nemesis, injected)


def _unmade(record: Record) -> set[str]:
    done = {change.subject[0] for change in record.changes if change.outcome == "done"}
    return (CHANGES - done) | (set() if record.restores else {"a backup's restore"})


def _make_up(load: Workload, nemesis: Nemesis) -> bool:
    """Admins act only during episodes, most of which leave no quorum, so a kind of change may never have had a chance.

    They get one here, under a fault that they must be able to work under.
    """
    with contextmanager(nemesis.tolerable()["a node and the ledger's leader dead"])() as detail:
        say(f"{detail} are dead until these are done: {sorted(_unmade(load.record))}")
        if not wait_until(lambda: not _unmade(load.record), 3 * DEADLINE_S, 0.25):
            load.record.complain("admins", f"never done: {sorted(_unmade(load.record))}")
    nemesis.cluster.wait_until_ready()
    return load.expect_round()


def alone(folder: Path, seed: int, long_side: int, shards: bool) -> Outcome:
    """Each conditional fault on a whole cluster, where it must find something to act on."""
    injected: Counter[str] = Counter()
    with _under_load(folder, seed, random.Random(seed), long_side, shards=shards) as (load, nemesis):
        cluster, well = nemesis.cluster, load.expect_round()
        for kind in CONDITIONAL:
            if not well:
                break
            with FAULTS[kind](nemesis) as detail:
                say(f"{kind} {detail}")
                if kind == "crash_at_step":
                    detail = wait_until(lambda: any(node.sprung for node in cluster.nodes), DEADLINE_S)
                time.sleep(1)
            injected.update([kind] if detail else [])
            nemesis.note_exits()
            cluster.revive()
            cluster.wait_until_ready()
            well = load.expect_round() and _repair(nemesis)
        _end(load, nemesis, well)
    return _outcome(nemesis, injected)


def lasting(folder: Path, seed: int, long_side: int, shards: bool) -> Outcome:
    """One machine fails at a time, and is healed only once a whole round has been made in spite of it."""
    injected: Counter[str] = Counter()
    with _under_load(folder, seed, random.Random(seed), long_side, shards=shards) as (load, nemesis):
        well = load.expect_round()
        for kind, fault in nemesis.tolerable().items():
            if not well:
                break
            with contextmanager(fault)() as detail:
                say(f"{kind}: {detail}")
                well = load.expect_round(every_site=True)
                say(f"{'went on' if well else 'STOPPED'} at version {load.newest}")
            injected[kind] += 1
            nemesis.cluster.wait_until_ready()
            well = well and wait_until(nemesis.cluster.ledger_is_whole, DEADLINE_S)
        _end(load, nemesis, well)
    return _outcome(nemesis, injected)


def rejoining(folder: Path, seed: int, long_side: int, shards: bool) -> Outcome:
    """A member loses its data, and a second fault strikes before it votes again."""
    rng, injected = random.Random(seed), Counter[str]()
    with _under_load(folder, seed, rng, long_side, shards=shards) as (load, nemesis):
        cluster, well, joiner = nemesis.cluster, load.expect_round(), nemesis.harm_member()
        for kind, fault in nemesis.second_faults(joiner).items():
            if not well:
                break
            nemesis.harmed_member = joiner
            nemesis.remember_disk(joiner)
            well = load.expect_round()
            with FAULTS[loss := rng.choice(["empty_member_disk", "roll_back_member_disk"])](nemesis):
                pass
            # Either as it asks the others what to do, or once they have taken it in.
            is_learner = wait_until(partial(cluster.is_learner, joiner), rng.choice([rng.uniform(0, 2), 15, 15]), 0.01)
            with contextmanager(fault)() as detail:
                say(f"{loss} {joiner.name}, and {'as a learner ' * is_learner}{kind}: {detail}")
                time.sleep(rng.uniform(1, PAST_THE_LEASE_S))
            injected[kind] += 1
            nemesis.note_exits()
            well = well and load.expect_round() and _repair(nemesis)
            say(f"{'recovered' if well else 'NOT RECOVERED'} at version {load.newest}")
        _end(load, nemesis, well)
    return _outcome(nemesis, injected)


@contextmanager
def _under_load(
    folder: Path, seed: int, rng: random.Random, long_side: int, admins: tuple[str, ...] = (), shards: bool = False
) -> Iterator[tuple[Workload, Nemesis]]:
    cluster = Cluster(folder, nodes=rng.choice([3, 4, 5]), own_groups=True)
    links = Network(server.endpoint.group for server in cluster.servers)
    for node in cluster.nodes:
        mount_in_memory(node.data.parent)
    # Rounds close by command, by count and by deadline, whichever comes first.
    policy = {"close_at": 6, "round_every_s": 4.0}
    shape = Shape(seed, resend=rng.random() < 0.5, long_side=long_side, think_s=0.5, policy=policy, admins=admins)
    shape = shape.in_shards() if shards else shape
    with cluster, Workload(Target(cluster.urls, cluster.token), folder / "clients", shape) as load:
        nemesis = Nemesis(cluster, links, load.record, rng)
        yield load, nemesis
        nemesis.note_exits()


def _episode(nemesis: Nemesis, kinds: list[str], rng: random.Random) -> list[str]:
    active, idle = [], set()
    for kind in kinds:
        time.sleep(rng.uniform(0, 0.8))
        active.append(fault := FAULTS[kind](nemesis))
        say(f"{kind} {(detail := fault.__enter__())}")
        if detail is None:
            idle.add(kind)
    time.sleep(rng.uniform(PAST_THE_LEASE_S, 9) if LONG_FAULTS.intersection(kinds) else rng.uniform(1, 5))
    if not any(node.sprung for node in nemesis.cluster.nodes):
        idle.add("crash_at_step")
    for fault in rng.sample(active, len(active)):
        fault.__exit__(None, None, None)
        time.sleep(rng.uniform(0, 0.5))
    nemesis.note_exits()
    nemesis.cluster.revive()
    say("healed")
    return [kind for kind in kinds if kind not in idle]


def _repair(nemesis: Nemesis) -> bool:
    if wait_until(nemesis.repaired, DEADLINE_S, 0.25):
        return True
    member = nemesis.harmed_member and nemesis.harmed_member.name
    nemesis.record.complain("repair", f"not done in time: member {member}, blobs {sorted(nemesis.harmed_blobs)[:5]}")
    return False


def _end(load: Workload, nemesis: Nemesis, well: bool) -> None:
    if well:
        load.finish()
        nemesis.suspect_every_blob()
        _repair(nemesis)
        load.read_kept_versions()  # only now, since a read has a bad copy repaired
    else:
        load.record.complain("schedule", f"ended early: {load.call('operator', 'status', load.admin().status)[1]}")


def _outcome(nemesis: Nemesis, injected: Counter[str]) -> Outcome:
    cluster = nemesis.cluster
    for line in cluster.logged("Traceback"):  # A client takes a node's own error as a reason to try another node.
        nemesis.record.complain("log", line)
    counts = {"patches": len(cluster.logged(PATCH_SERVED)), "resumed": len(cluster.logged(UPLOAD_RESUMED))}
    counts["changes"] = Counter(change.subject[0] for change in nemesis.record.changes if change.outcome == "done")
    counts |= {"backups": len(nemesis.record.backups), "restores": len(nemesis.record.restores)}
    return nemesis.record, {"faults": injected, "nodes": len(cluster.nodes), **counts}
