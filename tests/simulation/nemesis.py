"""The simulated faults. Each is a generator: up to its `yield` it injects, and after that it heals.

They stay within what the promises assume. Any number of processes and links may fail at once, and all machines may
lose power, but only one node's disk loses synced data until the cluster has repaired it.
"""

import errno
import random
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial

from tests.drivers.folded import STEPS as FOLD_STEPS
from tests.faults.cluster import is_whole_pack
from tests.faults.launcher import STEPS
from tests.faults.stewards import FAIR_REFUSALS, Steward
from tests.faults.workload import Workload
from tests.simulation.cluster import DATA, Cluster, Server
from tests.simulation.network import Socket
from tests.simulation.world import Machine

Fault = Iterator["str | Armed | None"]  # yields what it did or may yet do, or None if it found nothing to act on
BLOBS = DATA / "blobs"
OTHER_STEPS = [f"{side}_{step}" for step in ("exclude", "approve", "refuse") for side in ("before", "after")]
LIFT_S = 8.0  # Other faults may keep the admin out until they are healed too.


@dataclass
class Armed:
    """A fault that acts only once a node reaches a step, or a connection carries something."""

    text: str
    has_sprung: bool = False

    def __str__(self) -> str:
        return self.text


def has_acted(detail: str | Armed | None) -> bool:
    return detail.has_sprung if isinstance(detail, Armed) else detail is not None


def names(things: list) -> str:
    return " ".join(thing.name for thing in things)


class Nemesis:
    def __init__(self, cluster: Cluster, load: Workload, rng: random.Random, folds: bool = False) -> None:
        self.cluster, self.load, self.record, self.rng = cluster, load, load.record, rng
        self.nodes, self.network, self.ledger = cluster.nodes, cluster.network, cluster.ledger
        self.folds = folds
        self.harmed: Server | None = None
        self._harmed_blobs: set[str] = set()
        self._held_down: Counter[Server] = Counter()
        self._earlier: dict[Server, dict] = {}

    # Steps that the faults share.

    def some(self, things: list) -> list:
        """At least one, and not all."""
        return self.rng.sample(things, self.rng.randint(1, len(things) - 1))

    def steps(self, usual: list[str]) -> list[str]:
        return FOLD_STEPS if self.folds and self.rng.random() < 0.7 else usual

    def harm(self) -> Server:
        self.harmed = self.harmed or self.rng.choice(self.nodes)
        self._harmed_blobs.update(self.harmed.disk.folders.get(BLOBS, ()))
        return self.harmed

    def suspect_every_blob(self) -> None:
        self._harmed_blobs.update(map(str, self.ledger.view().blobs))

    def repaired(self) -> bool:
        """Judged from the disks, for the blobs that the ledger still names."""

        def copies(blob: str) -> int:
            files = (node.disk.folders.get(BLOBS, {}).get(blob) for node in self.nodes)
            return sum(is_whole_pack(bytes(file.data), blob) for file in files if file)

        listed = self._harmed_blobs.intersection(map(str, self.ledger.view().blobs))
        self._harmed_blobs = {blob for blob in listed if copies(blob) < 3}
        if not self._harmed_blobs:
            self.harmed = None
        return self.harmed is None

    def unrepaired(self) -> list[str]:
        return sorted(self._harmed_blobs)

    def remember_disks(self) -> None:
        self._earlier = {node: node.disk.copy() for node in self.nodes}

    def revive(self) -> None:
        for node in self.nodes:
            node.traps.clear()
            node.resume()
            if not node.running:
                node.start()

    @contextmanager
    def down(self, nodes: list[Server], loses_power: bool) -> Iterator[None]:
        for node in nodes:
            node.kill(loses_power)
        self._held_down.update(nodes)
        yield
        self._held_down.subtract(nodes)
        for node in nodes:
            if not self._held_down[node]:
                node.start()

    def cut(self, left: list[Machine], right: list[Machine], both_ways: bool = True) -> Fault:
        pairs = [(one, other) for one in left for other in right]
        pairs += [(other, one) for one, other in pairs] if both_ways else []
        self.network.cuts.update(pairs)
        yield f"{names(left)} | {names(right)}"
        self.network.cuts.subtract(pairs)

    def _break(self, chance: float, matches: Callable[[Socket], bool]) -> Fault:
        rng, detail = random.Random(self.rng.random()), Armed("")

        def breaks(socket: Socket) -> bool:
            detail.has_sprung |= (is_broken := matches(socket) and rng.random() < chance)
            return is_broken

        self.network.breakers.append(breaks)
        yield detail
        self.network.breakers.remove(breaks)

    def _trap(self, steps: list[str], spring: Callable[[Server], None], nodes: list[Server] | None = None) -> Fault:
        """It springs on the first of the nodes to reach the step. Without `nodes`, on each of some."""
        armed, step = nodes or self.some(self.nodes), self.rng.choice(steps)

        def disarm() -> None:
            for node in armed:
                node.traps.pop(step, None)

        def reach(node: Server) -> None:
            detail.has_sprung = True
            if nodes:
                disarm()
            spring(node)

        detail = Armed(f"{step} on {names(armed)}")
        for node in armed:
            node.traps[step] = partial(reach, node)
        yield detail
        disarm()
        for node in armed:
            node.resume()

    # Processes and machines.

    def _stop(self, nodes: list[Server], loses_power: bool) -> Fault:
        was_running = any(node.running for node in nodes)
        with self.down(nodes, loses_power):
            yield names(nodes) if was_running else None

    def kill_node(self) -> Fault:
        return self._stop([self.rng.choice(self.nodes)], loses_power=False)

    def cut_power(self) -> Fault:
        return self._stop(self.some(self.nodes), loses_power=True)

    def lose_many_nodes(self) -> Fault:
        """A third to two thirds, for long enough that their work moves and their blobs are copied."""
        nodes = self.rng.sample(self.nodes, self.rng.randint(len(self.nodes) // 3, 2 * len(self.nodes) // 3))
        with self.down(nodes, loses_power=self.rng.random() < 0.5):
            yield names(nodes)
            time.sleep(self.rng.uniform(0, 15))

    def cut_all_power(self) -> Fault:
        with self.down(self.nodes, loses_power=True):
            yield from self.lose_ledger_quorum()

    def crash_at_step(self) -> Fault:
        return self._trap(self.steps(STEPS + OTHER_STEPS), partial(Server.kill, loses_power=self.rng.random() < 0.5))

    def cut_all_power_at_step(self) -> Fault:
        def spring(_: Server) -> None:
            for node in self.nodes:
                node.kill(loses_power=True)

        return self._trap([step for step in self.steps(STEPS) if step.startswith("after")], spring)

    def freeze_at_step(self) -> Fault:
        steps = self.rng.choice([STEPS, ["before_exclude", "before_approve", "before_close", "before_refuse"]])
        return self._trap(self.steps(steps), partial(Server.pause, whole_machine=True), self.nodes)

    def freeze_under_an_upload(self) -> Fault:
        """A node freezes as it is about to accept. Its site is capped until just before the node thaws."""
        steward, capped = self._steward(), []

        def cap() -> None:
            capped.extend(steward.waiting_sites()[-1:])
            for site in capped:
                steward.cap(site, 1)

        def spring(node: Server) -> None:
            node.pause(whole_machine=True)
            capping.append(self.cluster.client("nemesis").start(cap))

        capping, trap = [], self._trap(["before_accept"], spring, self.nodes)
        yield next(trap)
        for thread in capping:
            thread.join()
        for site in capped:
            lifting = self.cluster.client("nemesis").start(partial(self._steward().cap, site, None, insists=True))
            lifting.join(LIFT_S)
        next(trap, None)

    def freeze_under_a_change(self) -> Fault:
        """A node freezes as it is about to set a cap, which is then set and lifted elsewhere."""
        steward, site = self._steward(), f"site{self.rng.randrange(self.load.shape.sites)}"
        trap = self._trap(["before_"], partial(Server.pause, whole_machine=True), self.nodes)  # That step has no name.
        self.cluster.client("nemesis").start(lambda: (steward.cap(site, 10**6), steward.cap(site, None, insists=True)))
        return trap

    def _steward(self) -> Steward:
        self.load.allow(FAIR_REFUSALS)
        return Steward(self.load, f"nemesis {self.rng.random()}")

    def _pause(self, node: Server, whole_machine: bool) -> Fault:
        node.pause(whole_machine)
        yield node.name if node.running else None
        node.resume()

    def pause_node(self) -> Fault:
        return self._pause(self.rng.choice(self.nodes), whole_machine=False)

    def freeze_node(self) -> Fault:
        """Requests reach its sockets for a while. After that nothing does, not even their callers' hang-ups."""
        node = self.rng.choice(self.nodes)
        node.pause()
        process = node.process
        self.cluster.after(self.rng.uniform(0, 2), lambda: process and process.is_frozen and node.pause(True))
        yield node.name if process else None
        node.resume()

    def slow_node(self) -> Fault:
        node, part = self.rng.choice(self.nodes), self.rng.choice(["link", "cores", "disk"])
        node.slow_down(**{part: 0.02 if part == "cores" else 1e-4})
        yield f"the {part} of {node.name}"
        node.slow_down()

    def lose_storage_quorum(self) -> Fault:
        with (
            self.down(nodes := self.rng.sample(self.nodes, len(self.nodes) - 1), loses_power=False),
            self.record.outage(),
        ):
            yield names(nodes)

    def skew_clock(self) -> Fault:
        for node in (nodes := self.some(self.nodes)):
            node.machine.skew_s = self.rng.choice([-1, 1]) * self.rng.choice([3, 3600, 400 * 86400])
        yield names(nodes)
        for node in nodes:
            node.machine.skew_s = 0.0

    # The ledger.

    def lose_ledger_quorum(self) -> Fault:
        self.ledger.lose_quorum()
        with self.record.outage():
            yield ""
        self.ledger.regain_quorum()

    def lose_ledger_replies(self) -> Fault:
        self.ledger.lost_replies = 0.15
        yield ""
        self.ledger.lost_replies = 0.0

    def lag_watches(self) -> Fault:
        for node in (nodes := self.some(self.nodes)):
            self.ledger.lag_s[node.machine] = self.rng.choice([0.05, 0.5, 2.0, 6.0])
        yield names(nodes)
        for node in nodes:
            self.ledger.lag_s.pop(node.machine, None)

    def compact_under_watch(self) -> Fault:
        yield from self.cut([self.rng.choice(self.nodes).machine], [self.ledger.machine])
        self.ledger.compact(self.ledger.revision)

    # Links.

    def _partition(self, both_ways: bool) -> Fault:
        machines = [node.machine for node in self.nodes]
        others = self.rng.choice([[], [self.ledger.machine], [self.ledger.machine], self.some(self.cluster.clients)])
        left = self.some(machines + others)
        return self.cut(left, [machine for machine in machines + others if machine not in left], both_ways)

    def partition(self) -> Fault:
        return self._partition(both_ways=True)

    def partition_one_way(self) -> Fault:
        return self._partition(both_ways=False)

    def lose_replies_to_sites(self) -> Fault:
        clients = self.cluster.clients
        return self._break(0.25, lambda socket: not socket.is_caller and socket.peer.machine in clients)

    def lose_replies_to_nodes(self) -> Fault:
        clients = self.cluster.clients
        return self._break(0.1, lambda socket: not socket.is_caller and socket.peer.machine not in clients)

    def cut_uploads(self) -> Fault:
        return self._break(0.15, lambda socket: socket.machine in self.cluster.clients)

    # Disks.

    def _replace_disk(self, node: Server, copy: dict) -> Fault:
        with self.down([node], loses_power=False):
            node.disk.replace(copy)
            yield node.name

    def empty_node_disk(self) -> Fault:
        return self._replace_disk(self.harm(), {})

    def lose_disk_at_step(self) -> Fault:
        def spring(node: Server) -> None:
            self.harmed = self.harmed or node
            self.harm().kill(loses_power=True)
            self.harmed.disk.replace(self._earlier.get(self.harmed, {}) if is_old else {})

        is_old = self.folds and self.rng.random() < 0.5
        steps = self.steps(["after_reply", "after_reply", "after_record", "after_publish"])
        return self._trap(steps, spring, self.nodes)

    def roll_back_node_disk(self) -> Fault:
        node = self.harm()
        return self._replace_disk(node, self._earlier.get(node, {}))

    def empty_running_disk(self) -> Fault:
        (node := self.harm()).disk.replace({})
        yield node.name

    def flip_bits(self) -> Fault:
        node = self.harm()
        files = [file for file in node.disk.folders.get(BLOBS, {}).values() if self.rng.random() < 0.5]
        for file in files:
            file.data[self.rng.randrange(len(file.data))] ^= 1 << self.rng.randrange(8)
        yield f"{len(files)} blobs of {node.name}" if files else None

    def _ail(self, nodes: list[Server], **ailments: int) -> Fault:
        """These pass, and lose nothing. So any number of disks may have them."""
        for node in nodes:
            vars(node.disk).update(ailments)
        yield f"{names(nodes)}: {ailments}"
        for node in nodes:
            vars(node.disk).update(dict.fromkeys(ailments, 0))

    def fill_disk(self) -> Fault:
        return self._ail(self.some(self.nodes), is_full=True)

    def fail_reads(self) -> Fault:
        return self._ail(self.rng.choice([self.nodes, self.some(self.nodes)]), read_error=errno.EIO)

    def fail_writes(self) -> Fault:
        return self._ail(self.some(self.nodes), write_error=self.rng.choice([errno.EIO, errno.EROFS]))

    def hang_disk(self) -> Fault:
        return self._ail(self.some(self.nodes), is_hung=True, hangs_reads=self.rng.random() < 0.5)

    def tolerable(self) -> dict[str, Callable[[], Fault]]:
        """Faults that rounds must go on under, however long they last."""
        node, *peers = self.rng.sample(self.nodes, len(self.nodes))
        here, others = [node.machine], [peer.machine for peer in peers]
        return {
            "a node dead": lambda: self._stop([node], loses_power=True),
            "a zone dead": lambda: self._stop([n for n in self.nodes if n.zone == node.zone], loses_power=True),
            "a node paused": lambda: self._pause(node, whole_machine=False),
            "a node cut off from the ledger": lambda: self.cut(here, [self.ledger.machine]),
            "a node cut off from its peers": lambda: self.cut(here, others),
            "a node that its peers do not hear": lambda: self.cut(here, others, both_ways=False),
            "a node with a full disk": lambda: self._ail([node], is_full=True),
            "a node whose disk hangs": lambda: self._ail([node], is_hung=True, hangs_reads=True),
            "a node whose disk cannot be read": lambda: self._ail([node], read_error=errno.EIO),
            "a node whose disk cannot be written": lambda: self._ail([node], write_error=errno.EROFS),
            "a slow node": self.slow_node,
        }


FAULTS = {
    fault.__name__: contextmanager(fault)
    for fault in (
        Nemesis.kill_node,
        Nemesis.cut_power,
        Nemesis.lose_many_nodes,
        Nemesis.cut_all_power,
        Nemesis.crash_at_step,
        Nemesis.cut_all_power_at_step,
        Nemesis.freeze_at_step,
        Nemesis.freeze_under_an_upload,
        Nemesis.freeze_under_a_change,
        Nemesis.pause_node,
        Nemesis.freeze_node,
        Nemesis.slow_node,
        Nemesis.lose_storage_quorum,
        Nemesis.skew_clock,
        Nemesis.lose_ledger_quorum,
        Nemesis.lose_ledger_replies,
        Nemesis.lag_watches,
        Nemesis.compact_under_watch,
        Nemesis.partition,
        Nemesis.partition_one_way,
        Nemesis.lose_replies_to_sites,
        Nemesis.lose_replies_to_nodes,
        Nemesis.cut_uploads,
        Nemesis.empty_node_disk,
        Nemesis.lose_disk_at_step,
        Nemesis.roll_back_node_disk,
        Nemesis.empty_running_disk,
        Nemesis.flip_bits,
        Nemesis.fill_disk,
        Nemesis.fail_reads,
        Nemesis.fail_writes,
        Nemesis.hang_disk,
    )
}
