"""Real nodes on simulated machines, and real clients for them."""

import contextvars
import logging
import secrets
import time
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

from exactmerge import Admin, failpoints
from exactmerge.errors import Refused
from exactmerge.formats.names import token_hash
from exactmerge.server.host import Ambient, Host
from exactmerge.server.node.config import NodeConfig
from exactmerge.server.node.node import Node
from tests.simulation.disk import Disk
from tests.simulation.ledger import Connection, Ledger
from tests.simulation.network import Connector, Network
from tests.simulation.substitutes import CORE_FLOPS, substitute
from tests.simulation.world import FREE, Hardware, Machine, Process, Thread, Threads, World

DATA = Path("/data")
START_S = 0.5  # for Python to start

log = logging.getLogger(__name__)


class Server:
    """A machine with a disk, and the node that runs on it."""

    def __init__(self, cluster: "Cluster", name: str, hardware: Hardware, settings: dict) -> None:
        self.cluster, self.name, self.url, self._settings = cluster, name, f"http://{name}:7000", settings
        self.machine = cluster.network.machines[name] = Machine(cluster.world, name, hardware)
        self.disk, self.zone = Disk(self.machine), settings.get("zone", name)
        self.process: Process | None = None
        self._loops: list[Process] = []  # that one, and those beside it
        self.node: Node | None = None
        self.traps: dict[str, Callable[[], None]] = {}  # by the step of `failpoints` at which each springs, once
        self._as_built, self._hidden_share = hardware, 1.0

    @property
    def running(self) -> bool:
        return self.process is not None

    def start(self) -> None:
        self.machine.is_on, self.machine.computing = True, 0
        self.process = process = Process(self.machine)
        self._loops = [process]
        process.call_later(START_S, lambda: process.create_task(self._serve(process)), context=contextvars.Context())

    def stop(self) -> None:
        """As SIGTERM does. Returns once the node has ended."""
        self.process.call_soon_threadsafe(self._stop.set_result, None)
        while self.process:
            time.sleep(0.05)

    def kill(self, loses_power: bool = False) -> None:
        if self.process:
            for loop in self._loops:
                loop.is_dead = True
            self.cluster.network.close_all(self.process, is_silent=loses_power)
        self.process, self.node, self.machine.is_on = None, None, not loses_power
        if loses_power:
            self.disk.lose_power()

    def pause(self, whole_machine: bool = False) -> None:
        """As SIGSTOP does; or as a paused VM, which hears nothing meanwhile, not even that a caller has gone.

        Most VMs' clocks stand still too, so that no timeout has passed when they wake.
        """
        if self.process:
            stops_clock = whole_machine and self.cluster.world.random.random() < 0.75
            for loop in self._loops:
                loop.freeze(stops_clock)
            self.machine.is_on = not whole_machine

    def resume(self) -> None:
        if self.process:
            self.machine.is_on = True
            for loop in self._loops:
                loop.thaw()

    def slow_down(self, link: float = 1.0, cores: float = 1.0, disk: float = 1.0) -> None:
        """To these shares of the machine as it was built."""
        built, self._hidden_share = self._as_built, 1.0
        self.machine.hardware = replace(
            built, up=link * built.up, down=link * built.down, speed=cores * built.speed, disk=disk * built.disk
        )

    def throttle(self, share: float) -> None:
        """Its threads are let run for this share of the time, which their own clocks do not show."""
        self.slow_down(cores=share)
        self._hidden_share = share

    def _start_aside(self, work: Callable) -> None:
        self._loops.append(loop := self.process.beside())
        loop.create_task(work(Connection(self.cluster.ledger, loop)))

    async def _serve(self, process: Process) -> None:
        cluster, world, machine = self.cluster, self.cluster.world, self.machine
        host = Host(
            ledger=Connection(cluster.ledger, process),
            aside=self._start_aside,
            connector=Connector(cluster.network),
            files=self.disk,
            cores=machine.hardware.cores,
            memory_bytes=machine.hardware.memory_bytes // world.scale,
            threads=lambda *pool: Threads(process, *pool),
            core_flops=lambda: CORE_FLOPS * machine.hardware.speed / self._hidden_share,
            cpu_s=lambda: machine.computed_s + process.spent_s,
            ambient=Ambient(time.monotonic, time.time, world.random_for(f"{self.name} {world.now}")),
        )
        config = NodeConfig(
            name=self.name,
            port=7000,
            url=self.url,
            dir=DATA,
            admin_token_hash=token_hash(cluster.token),
            peer_secret=cluster.peer_secret,
            **self._settings,
        )
        try:
            self.node = node = Node(config, host)
            process.context = contextvars.copy_context()
            cluster.network.listeners[machine] = (process, await node.start())
            self._stop = process.create_future()
            await node.run(self._stop, lambda: cluster.network.listeners.pop(machine))
            self.kill()
        except (
            Refused
        ) as refusal:  # A write of its last life can land late and take its name. A supervisor restarts it.
            log.warning("the node has stopped: %s", refusal)
            self.kill()
            self.start()
        except Exception:
            log.exception("the node has stopped")
            self.kill()


class Cluster:
    """What a scenario is given. Its code is a thread, so it may sleep and use the blocking clients."""

    def __init__(self, world: World, folder: Path) -> None:
        self.world, self.folder, self.network = world, folder, Network(world)
        substitute(world, self.network)
        self.ledger = Ledger(self.network)
        self.token, self.peer_secret = secrets.token_hex(16), secrets.token_hex(16)
        self.nodes: list[Server] = []
        self.clients: list[Machine] = []
        failpoints.hooks.append(self._reach)

    @property
    def urls(self) -> list[str]:
        return [node.url for node in self.nodes]

    def add_nodes(self, count: int, hardware: Hardware | None = None, **settings: object) -> list[Server]:
        """Start nodes and wait until they have joined. `settings` are those of node.toml."""
        first = len(self.nodes)
        added = [Server(self, f"node{first + n}", hardware or Hardware(), settings) for n in range(count)]
        self.nodes += added
        for node in added:
            node.start()
        while not all(f"alive/{node.name}" in self.ledger.entries for node in added):
            time.sleep(0.05)
        return added

    def admin(self, **options: object) -> Admin:
        return Admin(self.urls, self.token, progress=False, **options)

    def client(self, name: str, hardware: Hardware = FREE) -> Process:
        self.clients.append(Machine(self.world, name, hardware))
        return Process(self.clients[-1])

    def after(self, seconds: float, action: Callable[[], object]) -> Thread:
        """Do something beside the calling thread."""
        return self.world.running.start(lambda: (time.sleep(seconds), action()))

    def _reach(self, step: str) -> None:
        for node in self.nodes:
            if node.traps and node.process is self.world.running and (spring := node.traps.pop(step, None)):
                spring()
