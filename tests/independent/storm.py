"""Seeded faults on five hosts under load, all within the limits that docs/promises.md states."""

import contextlib
import random
import shutil
import threading
import time
from functools import partial

import psutil

from tests.drivers.programs import paused, run
from tests.independent.evidence import RECOVERY_S
from tests.independent.folded import Folded
from tests.independent.governed import Governed
from tests.independent.hosts import build, cut_power, programs_of
from tests.independent.large import Large
from tests.independent.line import Line, NoAnswer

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


def kill_programs(hosts, name):
    for host in hosts:
        host.kill_program(name)
    yield
    for host in hosts:
        host.start(name)


def kill_workers(hosts):
    for host in hosts:
        workers = psutil.Process(host.programs["node"].process.pid).children()
        if not workers:
            raise RuntimeError(f"{host.name} has no worker process to kill")
        for worker in workers:
            worker.kill()
    yield


def freeze(hosts, load):
    """The host that the admin is about to send changes to. It wakes with them in hand, and believes them wanted."""
    host = next(host for host in hosts if host.url == load.aimed_at)
    with host.firewall.frozen(programs_of([host]), ["ip saddr 192.0.2.0/24"]):
        yield


def slow(hosts):
    for host in hosts:
        host.pace("500kbit")
    yield
    for host in hosts:
        host.pace()


def empty_folder(hosts):
    """Under a node that keeps running."""
    for host in hosts:
        for path in (host.disk.mount / "node").iterdir():
            shutil.rmtree(path, ignore_errors=True) if path.is_dir() else path.unlink(missing_ok=True)
    yield


def roll_back_member(hosts):
    """Its data goes back to a copy that is two rounds old."""
    (host,) = hosts
    data, copy = host.disk.mount / "ledger", host.disk.mount / "ledger-copy"
    host.kill_program("ledger")
    shutil.copytree(data, copy)
    host.start("ledger")
    yield
    host.kill_program("ledger")
    shutil.rmtree(data)
    copy.rename(data)
    run("sync", "-f", data)
    host.start("ledger")


def plan(hosts, load, rng):
    """Each step is (name, phase, fault, seconds without a quorum). With 0 seconds, rounds must go on meanwhile."""
    members = [host for host in hosts if (host.settings / "ledger.toml").exists()]

    def one(name, fault, among=hosts, phase=None):
        victim = rng.choice(among)
        return f"{name} {victim.letter}", phase or rng.choice(PHASES), fault([victim]), 0

    def rest(victims):
        return [host for host in hosts if host not in victims]

    def cut_off(victims, both_ways=True):
        return partition(victims, rest(victims), both_ways)

    def destroy(victims):
        return power(victims, victims)

    victim = rng.choice(members)
    worst = f"power cut of all, and destruction of {victim.letter}", "half uploaded", power(hosts, [victim]), 1
    if isinstance(load, Governed):
        steps = [("power cut of all", phase, power(hosts), 1) for phase in ("held", "excluded", "changed", "merging")]
        steps += [("freeze of the admin's host", "about to change", freeze(hosts, load), 0) for _ in range(2)]
        steps += [
            one("two-way partition of", cut_off, members, "excluded"),
            one("kill of", kill, phase="held"),
            one("slow link of", slow),
            ("kill of four nodes", "about to approve", kill_programs(rng.sample(hosts, 4), "node"), 4),
            ("kill of all ledger members", "uploading", kill_programs(members, "ledger"), 4),
        ]
        losses = [
            one("emptied folder of", empty_folder, phase="held"),
            one("rolled-back ledger member of", roll_back_member, members),
            worst,
        ]
    elif isinstance(load, Folded):
        steps = [("power cut of all", "folding", power(hosts), 1) for _ in range(2)]
        kinds = {"power cut of": power, "kill of": kill, "pause of": pause, "two-way partition of": cut_off}
        steps += [one(name, fault, phase="folding") for name, fault in kinds.items()]
        steps.append(("kill of all ledger members", "folding", kill_programs(members, "ledger"), 4))
        losses = [(worst[0], "folding", *worst[2:]), one("emptied folder of", empty_folder, phase="folding")]
    elif isinstance(load, Large):
        steps = [("power cut of all", phase, power(hosts), 1) for phase in ("sending", "uploading", "merging")]
        steps += [
            one("power cut of", power, phase="sending"),
            one("pause of", pause, phase="sending"),
            one("two-way partition of", cut_off, phase="sending"),
            *(("kill of all workers", phase, kill_workers(hosts), 0) for phase in ("sending", "uploading", "merging")),
        ]
        losses = [worst]
    else:
        steps = [("power cut of all", phase, power(hosts), 1) for phase in PHASES]
        steps += [one("power cut of", power, phase=phase) for phase in PHASES]
        steps += [
            one("two-way partition of", cut_off, members),
            one("one-way partition of", partial(cut_off, both_ways=False)),
            one("pause of", pause, members),
            one("kill of", kill),
            one("slow link of", slow),
            ("pause of two ledger hosts", "uploading", pause(rng.sample(members, 2)), 4),
            ("kill of four nodes", "uploading", kill_programs(rng.sample(hosts, 4), "node"), 4),
            ("power cut of four", "merging", power(rng.sample(hosts, 4)), 30),
        ]
        losses = [
            one("destruction of", destroy, members, "uploading"),
            worst,
            one("emptied folder of", empty_folder, phase="half uploaded"),
            one("destruction of", destroy, rest(members), "published"),
        ]
    rng.shuffle(steps)
    # Far apart, since the promise is for one lost disk at a time.
    for number, loss in enumerate(losses):
        steps.insert(1 + 5 * number, loss)
    return steps


def at_phase(load, phase, action):
    """Returns whether a round has reached that phase."""
    armed, struck = threading.Lock(), threading.Event()

    def on_phase(reached):
        # In the thread that has just had its answer, so that nothing has time to reach a disk by chance.
        if reached == phase and armed.acquire(blocking=False):
            action()
            struck.set()

    load.on_phase, load.awaited = on_phase, lambda: None if struck.is_set() else phase
    if not struck.wait(RECOVERY_S):
        load.stuck(f"no round reached the phase '{phase}'")
    return struck.is_set()


def strike(load, name, phase, fault, outage_s):
    """Returns whether the cluster is still making rounds."""
    if not at_phase(load, phase, partial(next, fault)):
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
    print(f"{began:6.1f} s  {load.model}: {name} ({phase}): {times}", flush=True)
    return going


def storm(folder, kind, seed):
    hosts, cluster = build(folder, "abcde")
    for host in hosts:
        host.boot()
    hosts[0].found()
    urls, ca = [host.url for host in hosts], str(cluster / "ca.pem")
    wait_until_ready(urls, ca)
    load = kind(folder / "load", urls, (cluster / "admin-token").read_text().strip(), ca, seed=seed)
    load.start()
    load.until(lambda: load.newest >= 1, RECOVERY_S)
    for step in plan(hosts, load, random.Random(seed)):
        if not strike(load, *step):
            break
        # Until then the ledger is one member short, and the next fault would be a second failure.
        if not load.until(lambda: not any(host.is_rejoining() for host in hosts), RECOVERY_S):
            load.stuck(f"a ledger member did not vote again after {step[0]}")
            break
    events = load.finish()
    for host in hosts:
        for text in host.exits:
            print(f"note: {text}")
    return events
