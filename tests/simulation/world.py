"""Virtual time. Each process is an event loop of its own, each thread is a greenlet, and one queue orders them all."""

import asyncio
import heapq
import random
from collections import deque
from collections.abc import Callable
from contextvars import Context
from dataclasses import dataclass, replace
from itertools import count

from greenlet import getcurrent, greenlet

EPOCH_S = 1_800_000_000.0
COMPUTE_SLICE_S = 0.1  # after which a thread's share of the cores is worked out again
NETWORK_S_PER_BYTE = 1.5e-9  # of a core, each way: TLS, the kernel and a tunnel
TICK_S = 1e-7  # The least that a timer waits, so that no loop can spin without time passing.


class World:
    """`scale` is the number of modelled bytes that each real byte of a tensor stands for."""

    def __init__(self, seed: int, scale: int = 1) -> None:
        self.seed, self.scale, self.now = seed, scale, 1000.0
        self.random = self.random_for("world")
        self.running: Process | None = None
        self.processes: list[Process] = []  # The dead stay, since a task that is let go runs its `finally` blocks.
        self.errors: list[str] = []
        self.hub = getcurrent()
        self.numbers = count()
        self._events: list[tuple[float, int, Callable, tuple]] = []

    def random_for(self, purpose: str) -> random.Random:
        return random.Random(f"{self.seed} {purpose}")

    def at(self, when: float, action: Callable, *args: object) -> None:
        heapq.heappush(self._events, (when, next(self.numbers), action, args))

    def after(self, seconds: float, action: Callable, *args: object) -> None:
        self.at(self.now + seconds, action, *args)

    def run(self, main: Callable[[], object], limit_s: float):
        """Run `main` as a thread of a machine that never fails, and return what it returns."""
        thread, end = Process(Machine(self, "scenario", FREE)).start(main), self.now + limit_s
        while not thread.done.done():
            self.now, _, action, args = heapq.heappop(self._events)
            if self.now > end:
                raise TimeoutError(f"the scenario has not ended after {limit_s} s of virtual time")
            action(*args)
        return thread.done.result()

    def sleep(self, seconds: float) -> None:
        self.running.call_later(seconds, getcurrent().switch)
        self.hub.switch()

    def wait_for(self, job):
        """In a thread: run a coroutine on its process's loop, and block until it ends."""
        future = asyncio.ensure_future(job, loop=self.running)
        future.add_done_callback(getcurrent().switch)
        self.hub.switch()
        return future.result()

    def compute(self, core_s: float) -> None:
        """Charge the running thread, or else the running loop, for work that costs this much on a usual core."""
        if (thread := getcurrent()) is self.hub:
            self.running.spend(core_s)
        else:
            thread.owed_s += core_s


@dataclass(frozen=True)
class Hardware:
    """In modelled bytes and seconds. The defaults are those of the machines in docs/performance.md."""

    up: float = 710e6
    down: float = 522e6
    latency_s: float = 0.0005  # from here to the middle of the network
    cores: int = 4
    speed: float = 1.0  # of a core
    callback_s: float = 40e-6  # what Python costs for each callback of an event loop
    request_s: float = 200e-6  # more, at each end of a request: its headers, its handler and its timers
    connection_s: float = 500e-6  # more, at each end of a new connection: the socket, its transport and its protocol
    memory_bytes: int = 16 << 30
    disk: float = 2e9
    sync_s: float = 0.002
    disk_bytes: int = 1 << 40

    def with_slower_loop(self, times: float) -> "Hardware":
        costs = {name: times * getattr(self, name) for name in ("callback_s", "request_s", "connection_s")}
        return replace(self, **costs)


FREE = Hardware(up=1e15, down=1e15, callback_s=0.0)


class Lane:
    """Something that serves one request after another: one way of a link, or a disk."""

    def __init__(self) -> None:
        self.free_at, self.flows, self.bytes = 0.0, 0, 0.0

    def take(self, now: float, size: float, rate: float) -> float:
        """Returns when it is done."""
        self.bytes += size
        self.free_at = max(now, self.free_at) + size / rate
        return self.free_at


class Machine:
    """Its `hardware` may be replaced at any time."""

    def __init__(self, world: World, name: str, hardware: Hardware) -> None:
        self.world, self.name, self.hardware = world, name, hardware
        self.up, self.down = Lane(), Lane()
        self.is_on = True  # Otherwise not even its kernel answers.
        self.skew_s = 0.0
        self.computing, self.computed_s = 0, 0.0  # threads at work, and their core seconds so far
        self.loops_s = self.handshakes_s = 0.0
        self.connections = self.requests = 0  # that it has begun
        self._sample = (0.0, 0.0, 0.0)  # a time, `other_s` by then, and the cores that this took just before

    @property
    def other_s(self) -> float:
        """Core seconds so far of event loops and the network. They come before the threads."""
        network_s = self.handshakes_s + NETWORK_S_PER_BYTE * (self.up.bytes + self.down.bytes)
        return self.loops_s + network_s / self.hardware.speed

    def free_cores(self) -> float:
        at, other_s, taken = self._sample
        if self.world.now >= at + COMPUTE_SLICE_S:
            taken = (self.other_s - other_s) / (self.world.now - at)
            self._sample = (self.world.now, self.other_s, taken)
        return max(self.hardware.cores / 4, self.hardware.cores - taken)


class Task(asyncio.Task):
    """Sets of tasks have the same order in every run."""

    def __init__(self, coroutine, loop: "Process", name: str | None, context: Context | None) -> None:
        self._number = next(loop.world.numbers)
        super().__init__(coroutine, loop=loop, name=name, context=context)

    def __hash__(self) -> int:
        return self._number


class Process(asyncio.BaseEventLoop):
    def __init__(self, machine: Machine) -> None:
        super().__init__()
        self.world, self.machine = machine.world, machine
        self.is_dead = self.is_frozen = False
        self.spent_s = 0.0  # by the loop
        self.context = Context()  # of callbacks that come from outside
        self.threads: dict[Thread, None] = {}
        self._callbacks: deque[asyncio.Handle] = deque()
        self._is_due, self._free_at = False, 0.0
        self._missed_s, self._stopped_at = 0.0, None  # by its monotonic clock
        self.world.processes.append(self)

    def __del__(self) -> None:
        """There is nothing to close."""

    def beside(self) -> "Process":
        """Another loop of the same program, so with the same clock."""
        other = Process(self.machine)
        other._missed_s = self._missed_s
        return other

    def time(self) -> float:
        return self.world.now - self._missed_s

    def create_task(self, coro, *, name=None, context=None) -> Task:
        return Task(coro, self, name, context)

    def call_soon(self, callback, *args, context=None) -> asyncio.Handle:
        self._queue(handle := asyncio.Handle(callback, args, self, context))
        return handle

    call_soon_threadsafe = call_soon

    def call_at(self, when, callback, *args, context=None) -> asyncio.TimerHandle:
        handle = asyncio.TimerHandle(when, callback, args, self, context)
        self.world.at(max(when + self._missed_s, self.world.now + TICK_S), self._ring, handle)
        return handle

    def tell(self, callback: Callable, *args: object) -> None:
        """For the network and the ledger."""
        self.call_soon(callback, *args, context=self.context)

    def run_in_executor(self, executor, func, *args) -> asyncio.Future:
        return self.start(lambda: func(*args)).done

    def start(self, work: Callable[[], object], most_cores: int = 1) -> "Thread":
        thread = Thread(self, work, most_cores)
        self.tell(thread.switch)
        return thread

    def spend(self, core_s: float) -> None:
        seconds = core_s / self.machine.hardware.speed
        self.spent_s += seconds
        self.machine.loops_s += seconds
        self._free_at = max(self._free_at, self.world.now) + seconds

    def freeze(self, stops_clock: bool) -> None:
        if stops_clock and not self.is_frozen:
            self._stopped_at = self.world.now
        self.is_frozen = True

    def thaw(self) -> None:
        if self._stopped_at is not None:
            self._missed_s, self._stopped_at = self._missed_s + self.world.now - self._stopped_at, None
        if self.is_frozen:
            self.is_frozen = False
            if self._is_due:
                self.world.after(0, self._turn)

    def call_exception_handler(self, context: dict) -> None:
        if not self.is_dead and str(context.get("exception")) != "Cannot write to closing transport":
            super().call_exception_handler(context)

    def _queue(self, handle: asyncio.Handle) -> None:
        if not handle.cancelled():
            self._callbacks.append(handle)
            if not self._is_due:
                self._is_due = True
                self.world.at(max(self._free_at, self.world.now), self._turn)

    def _ring(self, timer: asyncio.TimerHandle) -> None:
        if timer.cancelled() or self.is_dead:
            return
        if self._stopped_at is not None:
            self.world.after(0.1, self._ring, timer)
        elif self._missed_s and timer.when() > self.time() + TICK_S:
            self.world.at(timer.when() + self._missed_s, self._ring, timer)
        elif self._is_due or self._free_at > self.world.now:
            self._queue(timer)
        else:
            self._callbacks.append(timer)
            self._is_due = True
            self._turn()

    def _turn(self) -> None:
        world, callbacks, ran = self.world, self._callbacks, 0
        if world.running is not self:
            world.running = self
            asyncio._set_running_loop(self)
        for _ in range(len(callbacks)):
            if self.is_dead or self.is_frozen:
                return
            if not (handle := callbacks.popleft()).cancelled():
                handle._run()
                ran += 1
        self.spend(ran * self.machine.hardware.callback_s)
        self._is_due = bool(callbacks)
        if callbacks:
            world.at(self._free_at, self._turn)


class Thread(greenlet):
    """It runs only while its process does. Its work takes no time, but for what is charged and waited for."""

    def __init__(self, process: Process, work: Callable[[], object], most_cores: int) -> None:
        super().__init__(parent=process.world.hub)
        self.process, self.owed_s, self.done = process, 0.0, process.create_future()
        self._work, self._most_cores = work, most_cores
        self.ended = Event(process.world)
        process.threads[self] = None

    def run(self) -> None:
        try:
            settle, outcome = self.done.set_result, self._work()
        except Exception as error:
            settle, outcome = self.done.set_exception, error
        self._work = None
        self.pay()
        if not self.done.cancelled():
            settle(outcome)
        self.ended.set()
        del self.process.threads[self]

    def pay(self) -> None:
        """Share the machine's cores with its other threads, until the work that was charged is done."""
        machine = self.process.machine
        machine.computing += 1
        machine.computed_s += self.owed_s
        while self.owed_s > TICK_S:
            rate = machine.hardware.speed * min(self._most_cores, machine.free_cores() / machine.computing)
            seconds = min(COMPUTE_SLICE_S, self.owed_s / rate)
            self.owed_s -= rate * seconds
            machine.world.sleep(seconds)
        machine.computing -= 1

    def join(self, timeout_s: float | None = None) -> None:
        self.ended.wait(timeout_s)


class Event:
    """Like `threading.Event`, for threads of any processes."""

    def __init__(self, world: World) -> None:
        self._world, self._is_set = world, False
        self._waiting: dict[Thread, asyncio.Handle | None] = {}

    def is_set(self) -> bool:
        return self._is_set

    def set(self) -> None:
        self._is_set = True
        for thread, timer in self._waiting.items():
            if timer:
                timer.cancel()
            thread.process.tell(thread.switch)
        self._waiting.clear()

    def wait(self, timeout: float | None = None) -> bool:
        if not self._is_set:
            thread = getcurrent()
            self._waiting[thread] = None if timeout is None else thread.process.call_later(timeout, thread.switch)
            self._world.hub.switch()
            self._waiting.pop(thread, None)
        return self._is_set


class Threads:
    """A node's pool. The mergers' threads spread their work over the cores that are idle."""

    def __init__(self, process: Process, count: int, name: str, niceness: int = 0) -> None:
        self.count, self._process, self._idle = count, process, count
        self._most_cores = count if name == "merge" else 1
        self._waiting: deque[Thread] = deque()
        self.another = lambda: Threads(process, count, name, niceness)

    def run(self, function: Callable, *args: object, **options: object) -> asyncio.Future:
        def work():
            try:
                return None if thread.done.cancelled() else function(*args, **options)
            finally:
                thread.pay()
                self._idle += 1
                self._begin()

        thread = Thread(self._process, work, self._most_cores)
        self._waiting.append(thread)
        self._begin()
        return thread.done

    def submit(self, function: Callable, *args: object) -> None:
        self.run(function, *args).add_done_callback(lambda done: done.exception())

    map = staticmethod(map)

    def _begin(self) -> None:
        if self._idle and self._waiting:
            self._idle -= 1
            self._process.tell(self._waiting.popleft().switch)
