"""Seeded faults on five hosts under load, all within the limits that docs/promises.md states."""

import contextlib
import random
import threading
import time

from tests.drivers.programs import paused
from tests.independent.hosts import build, cut_power, programs_of
from tests.independent.judge import RECOVERY_S
from tests.independent.load import Line, Load, NoAnswer

PHASES = ("uploading", "merging", "published")


def wait_until_ready(urls, ca):
    deadline = time.monotonic() + RECOVERY_S
    for url in urls:
        while True:
            with contextlib.suppress(NoAnswer):
                Line(url, "", ca).ask("/ready")
                break
            if time.monotonic() > deadline:
                raise RuntimeError(f"{url} did not become ready")
            time.sleep(0.2)


def power(hosts, erased=()):
    cut_power(hosts)
    yield
    for host in hosts:
        if host in erased:
            host.disk.erase()
        host.boot()


def partition(deaf, others, both_ways):
    with contextlib.ExitStack() as cuts:
        for host in deaf:
            cuts.enter_context(host.deaf_to(others))
        for host in others if both_ways else []:
            cuts.enter_context(host.deaf_to(deaf))
        yield


def pause(hosts):
    with paused(programs_of(hosts)):
        yield


def kill(hosts):
    for host in hosts:
        host.kill()
    yield
    for host in hosts:
        host.start_all()


def kill_nodes(hosts):
    for host in hosts:
        host.kill_node()
    yield
    for host in hosts:
        host.start("node")


def plan(hosts, rng):
    """Each step is (name, phase, fault, seconds without a quorum). With 0 seconds, rounds must go on meanwhile."""
    members = [host for host in hosts if (host.settings / "ledger.toml").exists()]

    def one(name, fault, among=hosts, phase=None):
        victim = rng.choice(among)
        return f"{name} {victim.letter}", phase or rng.choice(PHASES), fault([victim]), 0

    def rest(victims):
        return [host for host in hosts if host not in victims]

    steps = [("power cut of all", phase, power(hosts), 1) for phase in PHASES]
    steps += [one("power cut of", power, phase=phase) for phase in PHASES]
    steps += [
        one("two-way partition of", lambda victims: partition(victims, rest(victims), True), members),
        one("one-way partition of", lambda victims: partition(victims, rest(victims), False)),
        one("pause of", pause, members),
        one("kill of", kill),
        ("pause of two ledger hosts", "uploading", pause(rng.sample(members, 2)), 4),
        ("kill of four nodes", "uploading", kill_nodes(rng.sample(hosts, 4)), 4),
    ]
    rng.shuffle(steps)
    # Far apart, since the promise is for one lost disk at a time.
    steps.insert(1, one("destruction of", lambda victims: power(victims, victims), members, "uploading"))
    victim = rng.choice(members)
    steps.insert(
        7, (f"power cut of all, and destruction of {victim.letter}", "half uploaded", power(hosts, [victim]), 1)
    )
    steps.append(one("destruction of", lambda victims: power(victims, victims), rest(members), "published"))
    return steps


def strike(load, name, phase, fault, outage_s):
    """Returns whether the cluster is still making rounds."""
    armed, struck = threading.Lock(), threading.Event()

    def on_phase(reached):
        # In the thread that has just had its answer, so that nothing has time to reach a disk by chance.
        if reached == phase and armed.acquire(blocking=False):
            next(fault)
            struck.set()

    load.on_phase = on_phase
    if not struck.wait(RECOVERY_S):
        load.stuck(f"no round reached the phase '{phase}'")
        return False
    began = load.now()
    time.sleep(outage_s or 0.2)
    version = load.newest
    going = bool(outage_s) or load.until(lambda: load.newest >= version + 2, RECOVERY_S)
    if not going:
        load.stuck(f"stuck during {name}")
    load.note("fault", name=f"{name} ({phase})", began=began, outage=bool(outage_s), tolerated=not outage_s)
    ended, version = load.now(), load.newest
    next(fault, None)
    going = going and load.until(lambda: load.newest > version, RECOVERY_S)
    times = f"held {ended - began:.1f} s, next version {load.now() - ended:.1f} s later"
    print(f"{began:6.1f} s  {name} ({phase}): {times}", flush=True)
    return going


def storm(folder, seed):
    hosts, cluster = build(folder, "abcde")
    for host in hosts:
        host.boot()
    urls, ca = [host.url for host in hosts], str(cluster / "ca.pem")
    wait_until_ready(urls, ca)
    load = Load(folder / "load", urls, (cluster / "admin-token").read_text().strip(), ca, seed=seed)
    load.start()
    load.until(lambda: load.newest >= 1, RECOVERY_S)
    for step in plan(hosts, random.Random(seed)):
        if not strike(load, *step):
            break
    events = load.finish()
    for host in hosts:
        for text in host.exits:
            print(f"note: {text}")
    return events
