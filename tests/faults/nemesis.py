"""The faults. Each is a context manager: entering injects it and leaving heals it.

They stay within what the promises assume. Any number of processes and links may fail at once, but only one node's
disk and one member's disk may lose data until the cluster has repaired them.
"""

import random
import shutil
import threading
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager

from tests.drivers import disks, programs
from tests.faults import network
from tests.faults.cluster import Cluster, Server, fetch, is_whole
from tests.faults.launcher import STEPS
from tests.faults.network import CLIENTS, Endpoint, Network
from tests.faults.record import Record

Fault = Iterator[str | None]  # yields what it did, or None if another fault had left it nothing to do


@contextmanager
def repeating(action: Callable[[], None], every_s: float) -> Iterator[None]:
    over = threading.Event()

    def repeat() -> None:
        while not over.wait(every_s):
            action()

    thread = threading.Thread(target=repeat, daemon=True)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()
        action()


def names(servers: list[Server]) -> str:
    return " ".join(server.name for server in servers)


def ends(servers: list[Server]) -> list[Endpoint]:
    return [server.endpoint for server in servers]


class Nemesis:
    def __init__(self, cluster: Cluster, links: Network, record: Record, rng: random.Random) -> None:
        self.cluster, self.links, self.record, self.rng = cluster, links, record, rng
        self.harmed_node: Server | None = None
        self.harmed_member: Server | None = None
        self.harmed_blobs: set[str] = set()
        self._held_down: Counter[Server] = Counter()
        self._resizing = threading.Lock()

    # Steps that the faults share.

    @contextmanager
    def down(self, servers: list[Server]) -> Iterator[None]:
        self.note_exits()
        programs.kill(servers)
        self._held_down.update(servers)
        yield
        self._held_down.subtract(servers)
        for server in servers:
            if not self._held_down[server]:
                server.start()

    def note_exits(self) -> None:
        for server in self.cluster.servers:
            if server.process and not server.running and not server.sprung:
                self.record.complain(server.name, f"exited by itself with status {server.process.returncode}")
                server.process = None

    def some(self, servers: list[Server]) -> list[Server]:
        """At least one, and not all."""
        return self.rng.sample(servers, self.rng.randint(1, len(servers) - 1))

    def harm_node(self) -> Server:
        drawn = self.rng.choice(self.cluster.nodes)
        self.harmed_node = self.harmed_node or drawn
        return self.harmed_node

    def harm_member(self) -> Server:
        drawn = self.rng.choice(self.cluster.members)
        self.harmed_member = self.harmed_member or drawn
        return self.harmed_member

    def suspect_every_blob(self) -> None:
        self.harmed_blobs |= self.cluster.blob_names() | (self.cluster.listed_blobs() or set())

    def repaired(self) -> bool:
        """Judged from the disks and from etcd, not from what the nodes say. Each blob that it lists needs 3 copies."""
        if (
            listed := self.cluster.listed_blobs()
        ) is not None:  # The others were collected, or their creation given up.
            self.harmed_blobs &= listed
        self.harmed_blobs = {blob for blob in self.harmed_blobs if self.cluster.whole_copies(blob) < 3}
        if not self.harmed_blobs:
            self.harmed_node = None
        if self.harmed_member and self.cluster.ledger_is_whole():
            self.harmed_member = None
        return not (self.harmed_node or self.harmed_member)

    def remember_disk(self, server: Server) -> None:
        """Keep the disk as a crash would leave it now, to roll back to later."""
        with programs.paused([server]):
            shutil.rmtree(server.folder / "earlier", ignore_errors=True)
            if server.data.exists():
                programs.run("cp", "-a", "--sparse=always", server.data, server.folder / "earlier")

    def _replace_disk(self, server: Server, roll_back: bool) -> Fault:
        with self.down([server]):
            self.harmed_blobs.update(blob.name for blob in server.blobs())
            shutil.rmtree(server.data, ignore_errors=True)
            if roll_back and (server.folder / "earlier").exists():
                with self._resizing:
                    if server in self.cluster.nodes:  # A disk that is being kept full must first hold its old files.
                        disks.resize(server.data.parent)
                    programs.run("cp", "-a", "--sparse=always", server.folder / "earlier", server.data)
            yield server.name

    def _pause(self, server: Server) -> Fault:
        with programs.paused([server]) as stopped:
            yield names(stopped) or None

    def frozen(self, node: Server):
        return self.links.frozen([node], [f"tcp dport {port}" for port in node.endpoint.ports])

    def _cut(self, left: list[Server], right: list[Server], cut: Callable[..., list[str]]) -> Fault:
        with self.links.rules(cut(ends(left), ends(right))):
            yield f"{names(left)} | {names(right)}"

    def _doom(self, matches: list[str], percent: int, callees: list[Server]) -> Fault:
        def reset() -> None:
            for callee in callees:
                self.links.reset_connections(callee.endpoint)

        with repeating(reset, 0.4), self.links.rules(network.doom(matches, percent)):
            yield f"at {names(callees)}"

    # Processes.

    def _kill(self, server: Server) -> Fault:
        victim = server.name if server.running else None
        with self.down([server]):
            yield victim

    def kill_node(self) -> Fault:
        return self._kill(self.rng.choice(self.cluster.nodes))

    def kill_member(self) -> Fault:
        return self._kill(self.rng.choice(self.cluster.members))

    def kill_everything(self) -> Fault:
        with self.down(self.cluster.servers):
            yield ""

    def crash_at_step(self) -> Fault:
        nodes, step = self.some(self.cluster.nodes), self.rng.choice(STEPS)
        for node in nodes:
            node.order("trap", f"{step} {self.rng.randint(1, 2)} kill")
        yield f"{step} on {names(nodes)}"
        for node in nodes:
            node.order("trap", None)

    def pause_node(self) -> Fault:
        return self._pause(self.rng.choice(self.cluster.nodes))

    def freeze_node(self) -> Fault:
        with self.frozen(self.rng.choice(self.cluster.nodes)) as stopped:
            yield names(stopped) or None

    def pause_member(self) -> Fault:
        return self._pause(self.rng.choice(self.cluster.members))

    def lose_ledger_quorum(self) -> Fault:
        with self.down(members := self.rng.sample(self.cluster.members, 2)), self.record.outage():
            yield names(members)

    def lose_storage_quorum(self) -> Fault:
        nodes = self.rng.sample(self.cluster.nodes, len(self.cluster.nodes) - 1)
        with self.down(nodes), self.record.outage():
            yield names(nodes)

    def skew_clock(self) -> Fault:
        nodes = self.some(self.cluster.nodes)
        offsets = [self.rng.choice([-1, 1]) * self.rng.choice([3, 3600, 400 * 86400]) for _ in nodes]
        for node, offset in zip(nodes, offsets, strict=True):
            node.order("skew", str(offset))
        yield f"{names(nodes)} by {offsets}"
        for node in nodes:
            node.order("skew", None)

    # Links. Sites reach every node throughout, so a node that is cut off is still asked.

    def _partition(self, cut: Callable[..., list[str]]) -> Fault:
        nodes, members = self.cluster.nodes, self.cluster.members
        left, among = self.rng.choice(
            [
                (self.some(nodes), nodes),
                (self.some(members), members),
                (nodes_cut := self.some(nodes), nodes_cut + members),
                (members_cut := self.some(members), members_cut + nodes),
                (self.some(nodes) + self.some(members), nodes + members),
            ]
        )
        return self._cut(left, [server for server in among if server not in left], cut)

    def partition(self) -> Fault:
        return self._partition(network.two_way)

    def partition_one_way(self) -> Fault:
        return self._partition(network.one_way)

    def lose_replies_to_sites(self) -> Fault:
        nodes = self.some(self.cluster.nodes)
        return self._doom([match for node in nodes for match in network.replies(CLIENTS, node.endpoint)], 25, nodes)

    def lose_replies_to_nodes(self) -> Fault:
        callees = self.rng.choice([self.cluster.members, self.some(self.cluster.nodes)])
        matches = [match for a in ends(self.cluster.nodes) for b in ends(callees) for match in network.replies(a, b)]
        return self._doom(matches, 10, callees)

    def cut_uploads(self) -> Fault:
        nodes = self.cluster.nodes
        return self._doom([match for node in nodes for match in network.calls(CLIENTS, node.endpoint)], 15, nodes)

    def compact_under_watch(self) -> Fault:
        """The node's watch is stuck while the others move on, and what it missed is gone when it comes back."""
        node = self.rng.choice(self.cluster.nodes)
        with self.links.rules(network.two_way([node.endpoint], ends(self.cluster.members))):
            yield node.name
            for member in self.cluster.members:
                if member.running and (revision := self.cluster.ledger_revision(member)):
                    fetch(f"{member.url}/v3/kv/compaction", {"revision": revision, "physical": True})
                    break

    # Disks.

    def empty_node_disk(self) -> Fault:
        return self._replace_disk(self.harm_node(), roll_back=False)

    def empty_running_disk(self) -> Fault:
        node = self.harm_node()
        with programs.paused([node]):
            self.harmed_blobs.update(blob.name for blob in node.blobs())
            for path in list(node.data.glob("*")):
                shutil.rmtree(path) if path.is_dir() else path.unlink()
        yield node.name

    def roll_back_node_disk(self) -> Fault:
        return self._replace_disk(self.harm_node(), roll_back=True)

    def empty_member_disk(self) -> Fault:
        return self._replace_disk(self.harm_member(), roll_back=False)

    def roll_back_member_disk(self) -> Fault:
        return self._replace_disk(self.harm_member(), roll_back=True)

    def flip_bits(self) -> Fault:
        node, rng = self.harm_node(), random.Random(self.rng.random())  # The number of draws depends on timing.
        flipped = [blob for blob in node.blobs() if rng.random() < 0.5 and is_whole(blob)]
        for blob in flipped:
            disks.flip_bit(blob, rng)
        self.harmed_blobs.update(blob.name for blob in flipped)
        yield f"{len(flipped)} blobs of {node.name}" if flipped else None

    def _ail(self, nodes: list[Server], ailment: str) -> Fault:
        """It passes, and loses nothing. So any number of disks may have it."""
        for node in nodes:
            node.order("ailment", ailment)
        yield names(nodes)
        for node in nodes:
            node.order("ailment", None)

    def fail_reads(self) -> Fault:
        return self._ail(self.rng.choice([self.cluster.nodes, self.some(self.cluster.nodes)]), "unreadable")

    def hang_disk(self) -> Fault:
        return self._ail(self.some(self.cluster.nodes), "hung")

    def fill_disk(self) -> Fault:
        return self._fill(self.some(self.cluster.nodes))

    def _fill(self, nodes: list[Server]) -> Fault:
        def resize(size_of: Callable[[Server], int]) -> None:
            with self._resizing:
                for node in nodes:
                    disks.resize(node.data.parent, size_of(node))

        with ExitStack() as stack:
            stack.callback(resize, lambda _: disks.MEMORY_DISK_BYTES)
            stack.enter_context(repeating(lambda: resize(lambda node: shutil.disk_usage(node.data.parent).used), 0.2))
            yield names(nodes)

    def tolerable(self) -> dict[str, Callable[[], Fault]]:
        """Faults that rounds must go on under, however long they last."""
        nodes, members, leader = self.cluster.nodes, self.cluster.members, self.cluster.leader
        node, *peers = self.rng.sample(nodes, len(nodes))

        def slow_link() -> Fault:
            callers = [CLIENTS, *ends(peers)]
            matches = [m for a in callers for way in (network.calls, network.replies) for m in way(a, node.endpoint)]
            matches += [
                m for b in ends(peers) for way in (network.calls, network.replies) for m in way(node.endpoint, b)
            ]
            with self.links.rules(network.throttle(matches, 8000)):
                yield node.name

        def kill_machine() -> Fault:
            with self.down(both := [node, leader()]):
                yield names(both)

        def cut_leader() -> Fault:
            cut = leader()
            return self._cut([cut], [member for member in members if member is not cut], network.two_way)

        return {
            "a node and the ledger's leader dead": kill_machine,
            "a node paused": lambda: self._pause(node),
            "the ledger's leader paused": lambda: self._pause(leader()),
            "the ledger's leader cut off from the members": cut_leader,
            "a node cut off from the ledger": lambda: self._cut([node], members, network.two_way),
            "a node cut off from its peers": lambda: self._cut([node], peers, network.two_way),
            "a node that its peers do not hear": lambda: self._cut([node], peers, network.one_way),
            "a node with a slow link": slow_link,
            "a node with a full disk": lambda: self._fill([node]),
            "a node whose disk hangs": lambda: self._ail([node], "hung"),
            "a node whose disk cannot be read": lambda: self._ail([node], "unreadable"),
        }

    def second_faults(self, joiner: Server) -> dict[str, Callable[[], Fault]]:
        """For while a member that has lost its data is on its way back."""
        others = [member for member in self.cluster.members if member is not joiner]
        return {
            "it is killed": lambda: self._kill(joiner),
            "it is cut off": lambda: self._cut([joiner], others, network.two_way),
            "another member is killed": lambda: self._kill(self.rng.choice(others)),
            "another member is paused": lambda: self._pause(self.rng.choice(others)),
            "everything is killed": self.kill_everything,
        }


FAULTS = {
    fault.__name__: contextmanager(fault)
    for fault in (
        Nemesis.kill_node,
        Nemesis.kill_member,
        Nemesis.kill_everything,
        Nemesis.crash_at_step,
        Nemesis.pause_node,
        Nemesis.freeze_node,
        Nemesis.pause_member,
        Nemesis.lose_ledger_quorum,
        Nemesis.lose_storage_quorum,
        Nemesis.skew_clock,
        Nemesis.partition,
        Nemesis.partition_one_way,
        Nemesis.lose_replies_to_sites,
        Nemesis.lose_replies_to_nodes,
        Nemesis.cut_uploads,
        Nemesis.compact_under_watch,
        Nemesis.empty_node_disk,
        Nemesis.empty_running_disk,
        Nemesis.roll_back_node_disk,
        Nemesis.empty_member_disk,
        Nemesis.roll_back_member_disk,
        Nemesis.flip_bits,
        Nemesis.fill_disk,
        Nemesis.fail_reads,
        Nemesis.hang_disk,
    )
}
