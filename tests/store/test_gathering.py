"""Large bodies are read in few steps, and nobody waits for that."""

import asyncio
import socket
import time
from contextlib import asynccontextmanager

import pytest
from aiohttp import web

from exactmerge.server.store import gathering, intake
from exactmerge.wire.listener import Listener
from exactmerge.wire.pumps import Pumps
from tests.wire.ends import HOSTS, PATIENCE_S, issue, their_context

IDLE_S = 2.0


async def count(request):
    sizes = []
    try:
        async for chunk in intake.body_chunks(request, IDLE_S):
            sizes.append(len(chunk))
    except intake.Cut:
        return web.Response(text=f"cut after {sum(sizes)}.")
    return web.Response(text=f"{sum(sizes)} in {len(sizes)}.")


@pytest.fixture(params=["plain", "tls"])
def connection(request, tmp_path):
    tls = issue(issue(), HOSTS).save(tmp_path) if request.param == "tls" else None

    @asynccontextmanager
    async def connect():
        pumps, server = Pumps(tls), web.Server(count, lingering_time=0)
        listener = Listener("127.0.0.1", 0, pumps, server)
        theirs = socket.create_connection(listener._socket.getsockname(), PATIENCE_S)
        theirs.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if tls:
            theirs = await asyncio.to_thread(their_context(tls, False).wrap_socket, theirs, server_hostname="localhost")
        try:
            yield lambda *arguments: asyncio.to_thread(put, theirs, *arguments)
        finally:
            theirs.close()
            listener.close()
            await server.shutdown(1)
            await pumps.close()

    return connect


def put(theirs, length, sizes, pause_s=0.001):
    theirs.sendall(b"PUT / HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n\r\n" % length)
    for size in sizes:
        time.sleep(pause_s)
        theirs.sendall(bytes(size))
    answer = b""
    while not answer.endswith(b".") and (more := theirs.recv(4096)):
        answer += more
    return answer.rpartition(b"\n")[2].decode().removesuffix(".").split()


async def test_packets_are_gathered_and_neither_the_last_byte_nor_the_next_request_waits(connection, monkeypatch):
    monkeypatch.setattr(gathering, "GATHER_S", 10 * PATIENCE_S)
    async with connection() as send:
        size, _, steps = await send(3_000_000, [10_000] * 300)
        assert (size, int(steps) < 30) == ("3000000", True), steps
        for sizes in ([1], [20_000, 1], [gathering.GATHER_BYTES + gathering.UNSEEN_BYTES], [1], [16_000] * 30 + [1]):
            assert (await send(sum(sizes), sizes))[0] == str(sum(sizes))


async def test_a_slow_sender_is_heard_until_it_stops(connection):
    async with connection() as send:
        assert await send(3_000_000, [5000] * 6, IDLE_S / 4) == ["cut", "after", "30000"]
