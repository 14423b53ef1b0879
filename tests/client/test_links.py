"""Transfers that are slow, and things on the way that cut them short."""

import asyncio
import contextlib
import json
import socket
import threading
import time
from types import SimpleNamespace

import pytest
from aiohttp import web

from exactmerge import limits
from exactmerge.cli.common import login_file
from exactmerge.cli.main import run
from exactmerge.client.http import transport as transports
from exactmerge.client.http.body import Body
from exactmerge.client.http.download import LANES, Span, download
from exactmerge.client.http.outflow import Outflow
from exactmerge.client.http.transport import Transport
from exactmerge.client.http.versions import get_document, wait_for_version
from exactmerge.errors import ExactMergeError, Unavailable
from exactmerge.formats.pack import digest
from exactmerge.formats.staging import STAGED_HEADER, gaps
from tests.client.common.core import serve  # noqa: F401

pytestmark = pytest.mark.usefixtures("steady_clock")


@pytest.fixture
def short_limits(monkeypatch):
    monkeypatch.setattr(limits, "IDLE_S", 3.0)
    monkeypatch.setattr(transports, "QUIET_S", 0.5)


@pytest.mark.parametrize("cut", [b"", b"   ", b'  {"version": 1', b"[1.", b'{"name": "\xc3'])
async def test_an_answer_whose_cut_a_proxy_hides_is_asked_for_again(serve, cut):  # noqa: F811
    answers = iter([cut, b"[1]"])

    async def handler(request):
        return web.Response(body=next(answers))

    async with Transport(await serve(handler), "token") as transport:
        assert await transport.get("/v1/x", object) == [1]


@pytest.mark.parametrize(("status", "kind"), [(408, Unavailable), (429, Unavailable), (403, ExactMergeError)])
async def test_a_web_proxy_that_says_later_is_an_outage(monkeypatch, status, kind):
    async def refuse(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        writer.write(b"HTTP/1.1 %d No\r\nContent-Length: 0\r\n\r\n" % status)
        writer.close()

    async with await asyncio.start_server(refuse, "127.0.0.1", 0) as proxy:
        address = "{}:{}".format(*proxy.sockets[0].getsockname())
        monkeypatch.setenv("https_proxy", address)
        monkeypatch.setenv("no_proxy", "")
        async with Transport(f"https://{address}", "token", patience_s=0.2) as transport:
            with pytest.raises(ExactMergeError, match=f"HTTP {status}") as caught:
                await transport.get("/v1/x", int)
    assert type(caught.value) is kind


@pytest.mark.parametrize("status", [200, 302, 404])
async def test_a_proxys_page_in_place_of_a_cluster_that_has_answered_is_an_outage_for_a_wait(serve, status):  # noqa: F811
    async def handler(request):
        return web.Response(text="1") if request.path == "/v1/x" else web.Response(status=status, text="<p>Back soon")

    async with Transport(await serve(handler), "token") as transport:
        with pytest.raises(ExactMergeError, match="URL") as wrong_url:
            await wait_for_version(transport, "notes", 0)
        assert not isinstance(wrong_url.value, Unavailable)
        await transport.get("/v1/x", int)
        with pytest.raises(Unavailable):
            await wait_for_version(transport, "notes", 0)


@pytest.mark.parametrize("is_silent", [False, True])
@pytest.mark.parametrize("is_document", [False, True])
async def test_a_short_copy_in_a_cache_is_passed(serve, short_limits, is_silent, is_document):  # noqa: F811
    data, done = bytes(range(200)), asyncio.Event()

    async def cache(request):
        if request.path == "/live":
            return web.Response()
        start = request.http_range.start or 0
        response = web.StreamResponse(status=206, headers={"Content-Range": f"bytes {start}-199/200"})
        response.content_length = 200 - start
        response.force_close()
        await response.prepare(request)
        await response.write(data[start : 200 if "fresh" in request.query else 100])
        if is_silent and "fresh" not in request.query:
            await done.wait()
        return response

    async with Transport(await serve(cache), "token", patience_s=limits.IDLE_S) as transport:
        try:
            if is_document:
                assert await get_document(transport, "/v1/file", digest(data)) == data
            else:
                await download(transport, [Span("base", 0, "/v1/file", 0, 200, digest(data))])
        finally:
            done.set()


async def test_a_proxy_that_drops_ranges_is_not_asked_for_the_whole_file_again_and_again(serve):  # noqa: F811
    data, wholes = bytes(range(250)), []

    async def proxy(request):
        if "range" not in request.query:
            wholes.append(request)
        first, last = map(int, request.query.get("range", "0-249").split("-"))
        return web.Response(body=data[first : last + 1])

    spans = [Span("base", at, "/v1/file", at, 5, digest(data[at : at + 5])) for at in range(10, 250, 10)]
    async with Transport(await serve(proxy), "token") as transport:
        await download(transport, spans)
    assert len(wholes) <= LANES


@contextlib.contextmanager
def slow_reader(size, answers_probes):
    """Takes bodies at 50 kB/s through a small window. Yields its URL, and a list with an item for each body begun."""
    begun = []

    def take(connection):
        with connection, connection.makefile("rb") as stream, contextlib.suppress(OSError):
            if is_body := stream.readline().startswith(b"PUT"):
                begun.append(connection)
            while stream.readline().strip():
                pass
            for _ in range(is_body * size // 1000):
                time.sleep(len(stream.read(1000)) / 50_000)
            if is_body or answers_probes:
                connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 1\r\nConnection: close\r\n\r\n1")
            stream.read()

    def accept():
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=take, args=listener.accept()[:1], daemon=True).start()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
        threading.Thread(target=accept, daemon=True).start()
        yield f"http://127.0.0.1:{listener.getsockname()[1]}", begun
        listener.shutdown(socket.SHUT_RDWR)


@pytest.mark.parametrize("answers_probes", [True, False])
async def test_a_body_that_keeps_leaving_the_buffers_is_not_cut(monkeypatch, answers_probes):
    """On a link that is full, probes are late too."""
    monkeypatch.setattr(limits, "IDLE_S", 6.0)
    with slow_reader(size := 500_000, answers_probes) as (url, begun):
        async with Transport(url, "token", patience_s=0) as transport:
            monkeypatch.setattr("exactmerge.client.http.body.BLOCK_BYTES", size)
            body = Body([bytes(size)])
            assert await transport.call(lambda attempt: body.send(attempt, "PUT", "/v1/x", {})) == b"1"
    assert len(begun) == 1


async def test_a_site_leaves_a_node_that_has_hung_up_though_its_window_stays_shut(monkeypatch):
    monkeypatch.setattr(transports, "QUIET_S", 0.5)
    connections, body = [], Body([bytes(50_000_000)])

    class HangsUp(asyncio.Protocol):
        def connection_made(self, transport):
            connections.append(transport)
            self.transport = transport

        def data_received(self, data):
            if data.startswith(b"GET /live"):
                return self.transport.write(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
            self.transport.pause_reading()
            asyncio.get_running_loop().call_later(0.2, self.transport.write_eof)

    async with await asyncio.get_running_loop().create_server(HangsUp, "127.0.0.1") as server:
        async with Transport(f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}", "token", patience_s=0) as site:
            with pytest.raises(Unavailable, match="the connection was cut"):
                await site.call(lambda attempt: body.send(attempt, "PUT", "/v1/x", {}))
        for connection in connections:
            connection.abort()


async def test_a_call_that_gives_up_tells_what_a_node_said_though_a_dead_one_was_tried_last(serve):  # noqa: F811
    async def handler(_):
        return web.json_response({"outcome": "unavailable", "code": "clock", "message": "its own words"}, status=503)

    with socket.socket() as dead:
        dead.bind(("127.0.0.1", 0))
        urls = [await serve(handler), f"http://127.0.0.1:{dead.getsockname()[1]}"]
        async with Transport(urls, "token", patience_s=1e-6, first=0) as transport:
            with pytest.raises(Unavailable, match=r"its own words.*cannot connect"):
                await transport.get("/v1/x", int)


def test_nor_is_one_whose_kernel_buffer_is_filled_to_the_same_level_at_each_look(monkeypatch):
    monkeypatch.setattr("exactmerge.client.http.outflow.unsent_bytes", lambda _: 50_000)
    held = iter([400_000, 275_000, 275_000])
    outflow = Outflow(SimpleNamespace(is_closing=bool, get_write_buffer_size=lambda: next(held)))
    assert [outflow.has_moved() for _ in range(3)] == [False, True, False]


async def test_a_body_that_vanishes_into_a_proxys_buffers_goes_in_pieces_that_are_answered_in_time(
    serve,  # noqa: F811
    short_limits,
):
    pieces, done, body = [], asyncio.Event(), Body([bytes(500_000)])

    async def far_end(request):
        if (size := len(await request.read())) > 100_000:
            await done.wait()
        elif size:
            pieces.append((offset := int(request.query["offset"]), offset + size))
        return web.json_response(gaps(pieces, 0, body.size) if STAGED_HEADER in request.headers else pieces)

    async with Transport(await serve(far_end), "token", patience_s=limits.IDLE_S) as transport:
        try:
            assert await transport.call(lambda attempt: body.send(attempt, "PUT", "/v1/x", {})) == b"[]"
        finally:
            done.set()


def test_login_follows_a_ca_file_that_is_a_link_to_its_next_target(start_cluster, tmp_path):
    cluster, link = start_cluster(nodes=1, tls=True), tmp_path / "ca.pem"
    link.symlink_to(cluster.ca)
    assert run(["login", "--url", cluster.url, "--token", cluster.admin_token, "--ca", str(link)]) == 0
    assert json.loads(login_file().read_text())["ca"] == str(link)
