"""Serves the baseline under as much of exactmerge's HTTP API as the benchmark uses, so that one load drives both.

One event loop reads the requests. Bodies move in threads that block in recv or sendfile, which spreads the copying
over all cores. An HTTP library would keep it on the loop's one core, and make the baseline an easy mark.
"""

import asyncio
import os
import resource
import signal
import socket
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import parse_qsl

import numpy as np
import psutil
from threadpoolctl import threadpool_limits

from exactmerge import limits
from exactmerge.bench.baseline import Baseline
from exactmerge.bench.floors import cores
from exactmerge.formats import api
from exactmerge.formats.documents import decode, encode
from exactmerge.formats.pack import Buffer

MOVERS_A_CORE = 2


@dataclass
class Request:
    connection: socket.socket
    method: str
    path: list[str]  # after /v1/, and without the model's name
    query: dict[str, str]
    headers: dict[str, str]
    early: bytes  # the start of the body

    @property
    def size(self) -> int:
        return int(self.headers.get("Content-Length", 0))

    @property
    def range(self) -> range:
        first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
        return range(first, last + 1)

    def read_into(self, room: memoryview) -> None:
        if "Expect" in self.headers:
            self.connection.sendall(b"HTTP/1.1 100 Continue\r\n\r\n")
        room[: len(self.early)] = self.early
        rest = room[len(self.early) :]
        if self.connection.recv_into(rest, 0, socket.MSG_WAITALL) < len(rest):
            raise ConnectionError("the body was cut short")

    def lead(self, size: int) -> bytes:
        status = "200 OK"
        if "Range" in self.headers:
            status = f"206 Partial Content\r\nContent-Range: bytes {self.range[0]}-{self.range[-1]}/*"
        return f"HTTP/1.1 {status}\r\nContent-Length: {size}\r\n\r\n".encode()

    def send_file(self, path: Path) -> None:
        rest = self.range
        with path.open("rb", buffering=0) as file:
            self.connection.sendall(self.lead(len(rest)))
            while rest and (sent := os.sendfile(self.connection.fileno(), file.fileno(), rest.start, len(rest))):
                rest = rest[sent:]


async def _read_request(connection: socket.socket) -> Request:
    data = b""
    while b"\r\n\r\n" not in data:
        if not (more := await asyncio.get_running_loop().sock_recv(connection, limits.HTTP_LINE_BYTES)):
            raise ConnectionError("the client has gone")
        data += more
    head, _, early = data.partition(b"\r\n\r\n")
    first, *lines = head.decode().split("\r\n")
    method, target, _ = first.split()
    path, _, query = target.partition("?")
    segments, headers = path.split("/")[2:], dict(line.split(": ", 1) for line in lines)
    return Request(connection, method, segments[:1] + segments[2:], dict(parse_qsl(query)), headers, early)


class Server:
    def __init__(self, folder: Path) -> None:
        self._folder, self._loop = folder, asyncio.get_running_loop()
        self._movers = ThreadPoolExecutor(MOVERS_A_CORE * cores())
        self._model: Baseline
        self._received_bytes = self._sent_bytes = 0

    async def attend(self, connection: socket.socket) -> None:
        with connection, suppress(ConnectionError):
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while True:
                request = await _read_request(connection)
                self._received_bytes += request.size
                if (body := await self._answer(request)) is not None:
                    self._sent_bytes += len(body)
                    await self._loop.sock_sendall(connection, request.lead(len(body)) + body)

    async def _move(self, request: Request, job: Callable[[], None]) -> None:
        request.connection.setblocking(True)
        await self._loop.run_in_executor(self._movers, job)
        request.connection.setblocking(False)

    async def _body(self, request: Request, room: memoryview | None = None) -> memoryview:
        body = room or memoryview(bytearray(request.size))
        if body:
            await self._move(request, lambda: request.read_into(body))
        return body

    async def _answer(self, request: Request) -> Buffer | None:
        match request.path:
            case ["models", "rounds", _, "uploads", name] if request.method == "PUT":
                room = self._model.room(request.headers["Authorization"], request.size)
                return encode(self._model.accept(name, await self._body(request, room)))
            case ["models", "rounds", _, "uploads", name]:
                return encode(api.UploadState(self._model.receipts.get(name), 0))
            case ["models", "latest"]:
                return encode(await self._latest(int(request.query.get("after", -1)), request.query.get("wait", 0)))
            case ["models", "versions", number, "head" | "base" as kind]:
                await self._move(request, lambda: request.send_file(self._model.path(int(number), kind)))
                self._sent_bytes += len(request.range)
                return None
            case ["models", "versions", number, "residual"]:
                residuals = [np.asarray(residual) for residual in self._model.residuals[int(number)]]
                matrix, offset = divmod(request.range.start, residuals[0].nbytes)
                return residuals[matrix].reshape(-1).view(np.uint8).data[offset : offset + len(request.range)]
            case ["models", "versions", number, kind]:
                return self._model.documents[int(number), kind]
        return encode(self._administer(request, await self._body(request)))

    async def _latest(self, after: int, wait_s: str | float) -> api.Latest:
        if len(self._model.versions) - 1 <= after:
            with suppress(TimeoutError):
                await asyncio.wait_for(self._model.published.wait(), float(wait_s))
        newest = self._model.versions[-1]
        return api.Latest(newest.version, newest.manifest, True, None, [newest.version])

    def _administer(self, request: Request, body: Buffer) -> object:
        match request.path:
            case ["me"]:
                return api.Identity("admin", None, None, time.time())
            case ["status"]:
                return self._cluster_status()
            case ["models"] if request.method == "POST":
                self._model = Baseline(decode(body, api.NewModel, "the model"), self._folder)
                return api.Draft("draft", [])
            case ["models"]:
                return self._model_status()
            case ["models", "chunks", number]:
                self._model.add_chunk(int(number), body)
            case ["models", "ready"]:
                self._model.begin()
                return self._model_status()
            case ["models", "sites"]:
                return []
            case ["models", "rounds", number, "close"]:
                self._model.close(int(number))
                return api.Closed(int(number), None, False)
        return None

    def _model_status(self) -> api.ModelStatus:
        model, number = self._model, len(self._model.versions) - 1
        name, policy, is_open = model.request.name, model.request.policy, model.closed_round <= number
        return api.ModelStatus(name, number, number + 1, is_open, None, policy, 0, 0, 0, 0, [], "", model.versions[-2:])

    def _cluster_status(self) -> api.ClusterStatus:
        peak_bytes = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * (1 if sys.platform == "darwin" else 1024)
        memory = psutil.Process().memory_info().rss, peak_bytes
        usage = api.Usage(*memory, time.process_time(), 0, 0, self._received_bytes, self._sent_bytes, 0)
        node = api.NodeStatus("baseline", "", "", "up", 0, usage)
        return api.ClusterStatus("baseline", None, 0, [node], [], 0, 0, 0, 0, 0, 0)


def serve(listener: socket.socket, folder: Path) -> None:
    async def accept() -> None:
        server, loop = Server(folder), asyncio.get_running_loop()
        async with asyncio.TaskGroup() as connections:
            while True:
                connection, _ = await loop.sock_accept(listener)
                connections.create_task(server.attend(connection))

    signal.signal(signal.SIGINT, signal.SIG_IGN)  # The benchmark ends this process.
    threadpool_limits(1)  # Each core takes a matrix of its own.
    listener.setblocking(False)
    asyncio.run(accept())
