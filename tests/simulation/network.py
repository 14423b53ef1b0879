"""Connections as TCP gives them, over links that flows share in turn. aiohttp runs on them unchanged."""

import asyncio
import errno
from collections import Counter, deque
from collections.abc import Callable

import aiohttp
from aiohttp import web

from exactmerge.wire.pumps import REPLY_S
from tests.simulation.weights import Weigher
from tests.simulation.world import Machine, Process, World

SEGMENT_S = 0.1  # A flow sends at once what its share of the links carries in this time,
LEAST_SEGMENT_BYTES, MOST_SEGMENT_BYTES = 1500, 2 << 20  # within these bounds.
SMALL_BYTES = 16 << 10  # Links queue fairly, so a message up to this size does not wait behind the flows.
WINDOW_BYTES = 6 << 20
SEND_BUFFER_S, SEND_BUFFER_BYTES = 0.2, 2 << 20
FIRST_RETRY_S, LONGEST_RETRY_S = 0.2, 3.2
HANDSHAKE_TRIPS = 2  # TCP and TLS 1.3
HANDSHAKE_S = 0.001  # of a core at each end, off the loop
SHEDDER_SHARE = (
    0.2  # of a new connection and its request is paid before the HTTP server has it; see journal/overload.md
)

METHODS = (b"GET /", b"PUT /", b"POST /", b"HEAD /", b"PATCH /", b"DELETE ")
END, RESET = "end", "reset"


def _charge(process: Process, core_s: float) -> None:
    """A machine whose callbacks are free, such as a site's, pays for nothing else on its loop either."""
    if process.machine.hardware.callback_s:
        process.spend(core_s)


class Network:
    def __init__(self, world: World) -> None:
        self.world, self.random = world, world.random_for("network")
        self.machines: dict[str, Machine] = {}  # those that have an address
        self.listeners: dict[Machine, tuple[Process, Callable[[], asyncio.Protocol]]] = {}
        self.backlogs: dict = {}  # by machine; see backlog.py. Without one, a connection is accepted at once.
        self.cuts: Counter[tuple[Machine, Machine]] = Counter()  # every packet from the first to the second is lost
        # Each is asked about every segment, given the sending end, and says whether its connection breaks there.
        self.breakers: list[Callable[[Socket], bool]] = []
        self.sockets: dict[Process, dict[Socket, None]] = {}

    def passes(self, sender: Machine, receiver: Machine) -> bool:
        return sender.is_on and receiver.is_on and not self.cuts.get((sender, receiver))

    def joins(self, one: Machine, other: Machine) -> bool:
        return self.passes(one, other) and self.passes(other, one)

    def delay_s(self, sender: Machine, receiver: Machine) -> float:
        return (sender.hardware.latency_s + receiver.hardware.latency_s) * (0.75 + self.random.random() / 2)

    def when_passing(self, sender: Machine, receiver: Machine, action: Callable[[], None], retry_s=FIRST_RETRY_S):
        """At once, or at the first retransmission that gets through."""
        if self.passes(sender, receiver):
            action()
        else:
            self.world.after(retry_s, self.when_passing, sender, receiver, action, min(2 * retry_s, LONGEST_RETRY_S))

    async def connect(self, process: Process, host: str, protocol: asyncio.Protocol) -> None:
        here, there, retry_s = process.machine, self.machines[host], 1.0
        here.connections += 1
        _charge(process, here.hardware.connection_s)
        backlog = self.backlogs.get(there)
        while not self.joins(here, there) or (backlog and backlog.is_full):
            await asyncio.sleep(retry_s)
            retry_s *= 2
        await asyncio.sleep(2 * HANDSHAKE_TRIPS * self.delay_s(here, there))
        if there not in self.listeners:
            raise ConnectionRefusedError(errno.ECONNREFUSED, "Connection refused")
        server, factory = self.listeners[there]
        ours, theirs = Socket(self, process, is_caller=True), Socket(self, server, is_caller=False)
        ours.peer, theirs.peer = theirs, ours
        ours.attach(protocol)
        for machine in (here, there):
            machine.handshakes_s += HANDSHAKE_S
        if backlog:
            theirs.enter_backlog()
            backlog.add(theirs)
            try:
                while backlog.uses_tls and theirs._is_in_backlog:  # The handshake needs the node.
                    await asyncio.sleep(0.05)
            except asyncio.CancelledError:
                ours.close()
                raise
        else:
            _charge(server, there.hardware.connection_s)
            server.tell(lambda: theirs.attach(factory()))

    def close_all(self, process: Process, is_silent: bool) -> None:
        """As the kernel does for a process that is killed. After a power cut, peers learn of it when they send."""
        if self.listeners.get(process.machine, (None,))[0] is process:
            del self.listeners[process.machine]
        for socket in list(self.sockets.get(process, ())):
            socket.abort(is_silent)


class Descriptor:
    """What a node does to a connection behind its transport's back."""

    family = None

    def __init__(self, socket: "Socket") -> None:
        self._socket = socket

    def shutdown(self, _: int) -> None:
        self._socket.abort()

    def setsockopt(self, *_: int) -> None:
        """Bytes are not gathered."""


class Socket(asyncio.Transport):
    def __init__(self, network: Network, process: Process, is_caller: bool) -> None:
        addresses = {"peername": ("simulated", 0), "sockname": (process.machine.name, 0)}
        super().__init__({**addresses, "socket": Descriptor(self)})
        self.network, self.world, self.process, self.machine = network, network.world, process, process.machine
        self.is_caller, self.peer = is_caller, self
        self._protocol: asyncio.Protocol | None = None
        self._weigher = Weigher(self.world.scale)
        self._unsent: deque[tuple[bytes, int]] = deque()  # with the weight of each byte
        self._unread: deque[tuple[bytes | str, int]] = deque()  # with the modelled size
        self._unsent_bytes = self._window_used = 0
        self._is_sending = self._is_held = self._is_paused = self._is_closed = self._is_ending = False
        self._last_arrival = self._sent_at = self._server_s = 0.0
        self._is_timed = self._is_in_backlog = False
        network.sockets.setdefault(process, {})[self] = None

    def attach(self, protocol: asyncio.Protocol) -> None:
        self._protocol = protocol
        protocol.connection_made(self)

    def set_protocol(self, protocol: asyncio.Protocol) -> None:
        self._protocol = protocol
        if isinstance(protocol, web.RequestHandler):
            _charge(self.process, self._server_s)

    def enter_backlog(self) -> None:
        self._protocol, self._is_paused, self._is_in_backlog = asyncio.Protocol(), True, True

    def leave_backlog(self, protocol: asyncio.Protocol) -> None:
        hardware, self._is_in_backlog = self.machine.hardware, False
        cost_s = hardware.connection_s + (hardware.request_s if self.peer._sent_at else 0)
        _charge(self.process, SHEDDER_SHARE * cost_s)
        self._server_s = (1 - SHEDDER_SHARE) * cost_s
        self.set_protocol(protocol)
        self.attach(protocol)
        self.resume_reading()

    @property
    def is_given_up(self) -> bool:
        return any(data in (END, RESET) for data, _ in self._unread)

    def is_closing(self) -> bool:
        return self._is_closed

    def get_write_buffer_size(self) -> int:
        return sum(len(data) for data, _ in self._unsent)

    def set_write_buffer_limits(self, high: int | None = None, low: int | None = None) -> None:
        """The buffers are sized by the link."""

    def write(self, data) -> None:
        if self._is_closed:
            return
        if self.is_caller and bytes(data[:7]).startswith(METHODS):
            self.machine.requests += 1
            for socket in (self,) if self.peer._is_in_backlog else (self, self.peer):
                _charge(socket.process, socket.machine.hardware.request_s)
        if not self._unsent:
            self._sent_at = self.world.now
        if not (self.is_caller or self._is_timed):
            self._is_timed = True
            self.world.after(REPLY_S, self._time_out)
        for run, weight in self._weigher.runs(bytes(data)):
            self._unsent.append((run, weight))
            self._unsent_bytes += len(run) * weight
        if not self._is_held and self._is_full():
            self._is_held = True
            self._protocol.pause_writing()
        self._wake()

    def _time_out(self) -> None:
        """As a `StallWatch` does, which a node has for each connection that it accepts."""
        self._is_timed = bool(self._unsent) and self.world.now < self._sent_at + REPLY_S
        if self._is_timed:
            self.world.at(self._sent_at + REPLY_S, self._time_out)
        elif self._unsent:
            self.abort(error=ConnectionError(errno.ETIMEDOUT, "Connection timed out"))

    def note_request(self, is_under_way: bool) -> None:
        """A simulated node never runs out of connections."""

    def note_token(self) -> None:
        """Likewise."""

    def after_sending(self, action: Callable[[], None]) -> None:
        self.process.call_later(self._unsent_bytes / self.machine.hardware.up, action)

    def close(self) -> None:
        if not self._is_closed:
            self._is_ending = True
            self._shut(None)
            self._wake()

    def abort(self, is_silent: bool = False, error: Exception | None = None) -> None:
        self._unsent.clear()
        self._unsent_bytes, self._is_ending = 0, False
        if not self._is_closed:
            self._shut(error)
            if not is_silent:
                self._signal(RESET)

    def pause_reading(self) -> None:
        self._is_paused = True

    def resume_reading(self) -> None:
        if self._is_paused:
            self._is_paused = False
            if self._unread:
                self.process.tell(self._read)

    def _is_full(self) -> bool:
        return self._unsent_bytes > min(SEND_BUFFER_BYTES, SEND_BUFFER_S * self.machine.hardware.up)

    def _shut(self, error: Exception | None) -> None:
        self._is_closed = True
        del self.network.sockets[self.process][self]
        self.process.tell(lambda: self._protocol.connection_lost(error))
        if self._unread:
            self._unread.clear()
            self._signal(RESET)

    def _wake(self) -> None:
        if not self._is_sending and (self._unsent or self._is_ending) and self._window_used < WINDOW_BYTES:
            self._is_sending = True
            self._count_flow(1)
            self.world.after(0, self._send)

    def _count_flow(self, change: int) -> None:
        self.machine.up.flows += change
        self.peer.machine.down.flows += change

    def _send(self) -> None:
        network, here, there, now = self.network, self.machine, self.peer.machine, self.world.now
        if not self._unsent or self._window_used >= WINDOW_BYTES:
            self._is_sending = False
            self._count_flow(-1)
            if self._is_ending and not self._unsent:
                self._is_ending = False
                self._signal(END)
        elif not network.passes(here, there):
            network.when_passing(here, there, self._send)
        elif any(breaks(self) for breaks in network.breakers):
            for socket in (self, self.peer):  # It goes dead, and each end finds out in its own time.
                self.world.after(network.random.expovariate(3), socket._arrive, RESET, 0)
            self._count_flow(-1)
        else:
            share = min(here.hardware.up / here.up.flows, there.hardware.down / there.down.flows)
            data, size = self._segment(min(MOST_SEGMENT_BYTES, max(LEAST_SEGMENT_BYTES, SEGMENT_S * share)))
            sent_at = max(here.up.take(now, size, here.hardware.up), there.down.take(now, size, there.hardware.down))
            if size <= SMALL_BYTES and not self._unsent:
                sent_at = min(sent_at, now + size / share)
            self._window_used, self._sent_at = self._window_used + size, now
            self._carry(sent_at, data, size)
            # Without acknowledgements, nothing more follows.
            self.world.at(sent_at, network.when_passing, there, here, self._send)
            if self._is_held and not self._is_full():
                self.process.tell(self._resume_writing)

    def _segment(self, most_bytes: float) -> tuple[bytes, int]:
        pieces, size = [], 0
        while self._unsent and size < most_bytes:
            data, weight = self._unsent.popleft()
            if len(data) > (length := int((most_bytes - size) / weight) + 1):
                self._unsent.appendleft((memoryview(data)[length:], weight))
                data = data[:length]
            pieces.append(data)
            size += len(data) * weight
        self._unsent_bytes -= size
        return b"".join(pieces), size

    def _resume_writing(self) -> None:
        if self._is_held and not self._is_closed and not self._is_full():
            self._is_held = False
            self._protocol.resume_writing()

    def _signal(self, what: str) -> None:
        self.network.when_passing(self.machine, self.peer.machine, lambda: self._carry(self.world.now, what, 0))

    def _carry(self, sent_at: float, data: bytes | str, size: int) -> None:
        self._last_arrival = max(self._last_arrival, sent_at + self.network.delay_s(self.machine, self.peer.machine))
        self.world.at(self._last_arrival, self.peer._arrive, data, size)

    def _arrive(self, data: bytes | str, size: int) -> None:
        if not self._is_closed:
            self._unread.append((data, size))
            if len(self._unread) == 1 and not self._is_paused:
                self.process.tell(self._read)
        elif size:
            self._signal(RESET)

    def _read(self) -> None:
        if not self._unread or self._is_paused:
            return
        data, size = self._unread.popleft()
        if self._unread:
            self.process.tell(self._read)
        if size:
            self.peer._window_used -= size
            self.peer._wake()
            self._protocol.data_received(data)
        elif data is RESET:
            self.abort(True, ConnectionResetError(errno.ECONNRESET, "Connection reset by peer"))
        elif not self._protocol.eof_received():
            self.close()


class Connector(aiohttp.BaseConnector):
    def __init__(self, network: Network, keepalive_timeout: float = 15.0, **_: object) -> None:
        super().__init__(limit=0, keepalive_timeout=keepalive_timeout)
        self._network = network

    async def _create_connection(self, req, traces, timeout):
        protocol = self._factory()
        try:
            async with asyncio.timeout(timeout.sock_connect):
                await self._network.connect(self._loop, req.url.host, protocol)
        except ConnectionRefusedError as error:
            raise aiohttp.ClientConnectorError(req.connection_key, error) from error
        return protocol
