"""The listener and the connector under aiohttp, on the event loop that a node uses."""

import asyncio
import random
import shutil
import socket
import subprocess
import sys
from contextlib import asynccontextmanager

import aiohttp
import pytest
from aiohttp import web

from exactmerge.errors import Refused
from exactmerge.wire.connector import Loop, connector
from exactmerge.wire.listener import MOST_A_TURN, Listener
from exactmerge.wire.pumps import HANDSHAKES_EACH, Pumps
from tests.wire.ends import PATIENCE_S, read_all, their_context

BODY = random.Random(0).randbytes(3 << 20)


def run(job):
    with asyncio.Runner(loop_factory=Loop) as runner:
        return runner.run(job)


async def echo(request):
    body, response = await request.content.read(), web.StreamResponse()
    await response.prepare(request)
    await response.write(body)
    return response


@asynccontextmanager
async def node(tls, address="127.0.0.1", idle_s=PATIENCE_S):
    """Gives its port, and a session that calls through its pumps."""
    pumps, server = Pumps(tls), web.Server(echo, keepalive_timeout=idle_s)
    listener = Listener(address, 0, pumps, server)
    try:
        async with asyncio.timeout(PATIENCE_S), aiohttp.ClientSession(connector=connector(pumps)) as session:
            yield listener._socket.getsockname()[1], session
    finally:
        listener.close()
        await server.shutdown(1)
        await pumps.close()


def url(tls, port, host="127.0.0.1"):
    return f"{'https' if tls else 'http'}://{host}:{port}/"


def has_ipv6():
    try:
        socket.create_server(("::1", 0), family=socket.AF_INET6).close()
    except OSError:
        return False
    return True


@pytest.mark.parametrize(("address", "host"), [("127.0.0.1",) * 2, ("127.0.0.1", "localhost"), ("::1", "[::1]")])
def test_nodes_and_ordinary_clients_are_served(tls, address, host):
    if address == "::1" and not has_ipv6():
        pytest.skip("this machine has no IPv6")

    async def call(session, port, size):
        async with session.put(url(tls, port, host), data=BODY[:size], expect100=False) as response:
            assert await response.read() == BODY[:size]

    async def main():
        ordinary = aiohttp.TCPConnector(ssl=their_context(tls, is_server=False) if tls else True)
        async with node(tls, address) as (port, ours), aiohttp.ClientSession(connector=ordinary) as theirs:
            for _ in range(2):  # The second time on kept connections.
                sizes = [*range(30), 1 << 20]  # More at once than the listener takes in a turn.
                await asyncio.gather(*(call(session, port, size) for size in sizes for session in (ours, theirs)))

    run(main())


@pytest.mark.skipif(not shutil.which("curl"), reason="needs curl")
@pytest.mark.parametrize("options", [[], ["--http1.0"], ["--tls-max", "1.2"]], ids=["default", "http 1.0", "tls 1.2"])
def test_curl_is_served(tls, options):
    async def main():
        async with node(tls) as (port, _):
            command = ["env", "-u", "LD_PRELOAD"]  # curl hangs under a sanitizer's runtime.
            command += ["curl", "-sS", "--noproxy", "*", "-H", "Expect:", "--data-binary", "@-", *options]
            command += [*(["--cacert", tls[0]] if tls else []), url(tls, port)]
            return await asyncio.to_thread(subprocess.check_output, command, input=BODY, timeout=PATIENCE_S)

    assert run(main()) == BODY


def test_a_url_of_the_other_kind_is_refused(tls):
    async def main():
        async with node(tls) as (port, session):
            with pytest.raises(aiohttp.ClientError, match="all the nodes of a cluster use TLS, or none"):
                await session.get(url(not tls, port))

    run(main())


def test_a_silent_client_is_dropped(tls):
    async def main():
        async with node(tls, idle_s=0.1) as (port, _):
            with socket.create_connection(("127.0.0.1", port), PATIENCE_S) as silent:
                return await asyncio.to_thread(read_all, silent)

    assert run(main()) == b""


def test_a_frozen_peer_does_not_keep_a_node_from_stopping(tls):
    async def main():
        with socket.create_server(("127.0.0.1", 0)) as frozen:
            async with node(tls) as (_, session):
                request = session.put(url(tls, frozen.getsockname()[1]), data=memoryview(BODY * 8))
                waiting = asyncio.ensure_future(request)
                await asyncio.sleep(0.2)
                await session.close()
                with pytest.raises(aiohttp.ClientError):
                    await waiting

    run(main())


async def test_a_backlog_is_taken_a_few_in_each_turn_and_silent_callers_hold_up_none(start_pumps, cleanup, tls):
    pumps = start_pumps(tls)
    listener = Listener("127.0.0.1", 0, pumps, asyncio.Protocol)
    cleanup.callback(listener.close)
    for _ in range(10 * MOST_A_TURN):
        cleanup.enter_context(socket.create_connection(listener._socket.getsockname()))
    async with asyncio.timeout(PATIENCE_S):
        while (before := pumps.accepted()) < 10 * MOST_A_TURN:
            await asyncio.sleep(0)
            assert pumps.accepted() <= before + MOST_A_TURN


async def test_a_long_line_for_handshakes_is_served_mostly_from_its_newest_end(start_pumps, cleanup, files):
    served = []

    class Noting(asyncio.Protocol):
        def connection_made(self, transport):
            served.append(ports.index(transport.get_extra_info("socket").getpeername()))

    listener = Listener("127.0.0.1", 0, start_pumps(files), Noting)
    cleanup.callback(listener.close)
    callers = [cleanup.enter_context(socket.create_connection(listener._socket.getsockname())) for _ in range(100)]
    ports = [caller.getsockname() for caller in callers]
    callers[1].close()
    listener._take_turn()
    assert served[:8] == [0, 99, 98, 97, 2, 96, 95, 94]


async def test_connections_stay_in_line_while_the_pumps_are_behind(start_pumps, cleanup, files, monkeypatch):
    owed = []
    monkeypatch.setattr("exactmerge.wire.transport.Transport.after_sending", lambda _, then: owed.append(then))
    pumps = start_pumps(files)
    listener, most = Listener("127.0.0.1", 0, pumps, asyncio.Protocol), HANDSHAKES_EACH * len(pumps._pumps)
    cleanup.callback(listener.close)
    for _ in range(2 * most):
        cleanup.enter_context(socket.create_connection(listener._socket.getsockname()))
        listener._take_turn()
    assert pumps.accepted() == most
    owed.pop()()
    listener._take_turn()
    assert pumps.accepted() == most + 1


async def test_a_port_in_use_is_named(start_pumps):
    with socket.create_server(("127.0.0.1", 0)) as taken:
        port = taken.getsockname()[1]
        with pytest.raises(Refused, match=f"port {port}: .*in use"):
            Listener("127.0.0.1", port, start_pumps(None), asyncio.Protocol)


def run_without_the_module(*arguments):
    program = (
        "import runpy, sys; sys.modules['exactmerge.wire._pump'] = None\n"
        "from exactmerge import Admin, Site\n"
        "runpy.run_module('exactmerge', run_name='__main__')"
    )
    return subprocess.run([sys.executable, "-c", program, *arguments], capture_output=True, text=True)


def test_without_the_module_a_node_says_what_to_install(tmp_path):
    result = run_without_the_module("node", "--config", tmp_path / "node.toml")
    assert result.returncode
    assert "libssl-dev" in result.stderr
    assert "Traceback" not in result.stderr


def test_without_the_module_the_client_still_loads():
    assert run_without_the_module("--help").returncode == 0
