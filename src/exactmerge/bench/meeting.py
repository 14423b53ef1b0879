"""How the processes of one benchmark keep in step, on one machine or on many.

Every member runs the same script, and one chair runs the other side of it. Only records cross: each side names
the type that it expects next, and anything else is an error. A member that fails or vanishes ends the run for all.
"""

import asyncio
import hmac
import secrets
import socket
import struct
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from typing import NamedTuple, TypeVar

import msgspec
from msgspec import Struct

from exactmerge.errors import ExactMergeError, Refused
from exactmerge.limits import MIB

T = TypeVar("T")

FRAME = struct.Struct("<?I")  # whether it is an error's text, and its size
MESSAGE_BYTES = 64 * MIB
HELLO_BYTES = 1024
GATHER_S = 300.0  # How long the members may take to turn up.


class Address(NamedTuple):
    host: str
    port: int


class Hello(Struct, frozen=True):
    member: int
    proof: bytes


class Link:
    """One side of the line between a member and the chair."""

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, peer: str) -> None:
        self._reader, self._writer, self.peer = reader, writer, peer

    def send(self, record: object, failed: bool = False) -> None:
        data = msgspec.msgpack.encode(record)
        if not self._writer.is_closing():
            self._writer.write(FRAME.pack(failed, len(data)) + data)

    async def receive(self, kind: type[T], limit: int = MESSAGE_BYTES) -> T:
        try:
            failed, size = FRAME.unpack(await self._reader.readexactly(FRAME.size))
            if size > limit:
                raise ExactMergeError(f"{self.peer} sent a record of {size} bytes; the limit is {limit}")
            data = await self._reader.readexactly(size)
            if failed:
                raise ExactMergeError(f"{self.peer} stopped: {msgspec.msgpack.decode(data, type=str)}")
            return msgspec.msgpack.decode(data, type=kind)
        except (asyncio.IncompleteReadError, ConnectionError) as error:
            raise ExactMergeError(f"{self.peer} has gone") from error
        except msgspec.DecodeError as error:
            raise ExactMergeError(f"{self.peer} is out of step: {error}") from error

    async def close(self, error: BaseException | None = None) -> None:
        if error is not None:
            self.send(str(error) or type(error).__name__, failed=True)
        self._writer.close()
        with suppress(OSError):
            await self._writer.wait_closed()


def _proof(key: bytes, challenge: bytes) -> bytes:
    return hmac.digest(key, challenge, "sha256")


class Group(NamedTuple):
    """The chair's lines to some members."""

    links: list[Link]

    def announce(self, record: object) -> None:
        for link in self.links:
            link.send(record)

    async def collect(self, kind: type[T]) -> list[T]:
        """The next record of every member, in their order."""
        tasks = [asyncio.ensure_future(link.receive(kind)) for link in self.links]
        try:
            return await asyncio.gather(*tasks)
        finally:
            for task in tasks:
                task.cancel()


class _Arrivals:
    def __init__(self, members: int, key: bytes) -> None:
        self._members, self._key = members, key
        self._links: dict[int, Link] = {}
        self._complete = asyncio.Event()

    @property
    def links(self) -> list[Link]:
        return [self._links[member] for member in sorted(self._links)]

    async def admit(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        link, challenge = Link(reader, writer, "a caller"), secrets.token_bytes(16)
        link.send(challenge)
        try:
            hello = await asyncio.wait_for(link.receive(Hello, HELLO_BYTES), GATHER_S)
            if not hmac.compare_digest(hello.proof, _proof(self._key, challenge)):
                raise Refused("this part's options (--processes among them) or token differ from those of part 0")
            if hello.member not in range(self._members) or hello.member in self._links:
                raise Refused("another machine has the same --part")
        except (ExactMergeError, TimeoutError) as error:
            await link.close(error)
            return
        link.peer = f"load process {hello.member}"
        self._links[hello.member] = link
        if len(self._links) == self._members:
            self._complete.set()

    async def gather(self) -> None:
        try:
            await asyncio.wait_for(self._complete.wait(), GATHER_S)
        except TimeoutError:
            missing = sorted(set(range(self._members)) - set(self._links))
            raise ExactMergeError(f"load processes {missing} did not come within {GATHER_S:.0f} s") from None


@asynccontextmanager
async def chair(listener: socket.socket, members: int, key: bytes) -> AsyncIterator[Group]:
    """Wait for all members. Each must show that it holds `key`, which never crosses the wire."""
    arrivals, failure = _Arrivals(members, key), None
    server = await asyncio.start_server(arrivals.admit, sock=listener, backlog=4096)
    try:
        await arrivals.gather()
        server.close()
        yield Group(arrivals.links)
    except BaseException as error:
        failure = error
        raise
    finally:
        server.close()
        await asyncio.gather(*(link.close(failure) for link in arrivals.links))


async def _connect(address: Address) -> Link:
    deadline = time.monotonic() + GATHER_S
    while True:
        try:
            return Link(*await asyncio.open_connection(*address), "part 0")
        except OSError as error:
            if time.monotonic() > deadline:
                raise ExactMergeError(f"part 0 does not answer at {address.host}:{address.port}: {error}") from error
            await asyncio.sleep(0.1)


@asynccontextmanager
async def attend(address: Address, member: int, key: bytes) -> AsyncIterator[Link]:
    link, failure = await _connect(address), None
    try:
        link.send(Hello(member, _proof(key, await link.receive(bytes, HELLO_BYTES))))
        yield link
    except BaseException as error:
        failure = error
        raise
    finally:
        await link.close(failure)


async def sleep_until(unix_time: float) -> None:
    await asyncio.sleep(max(0.0, unix_time - time.time()))
