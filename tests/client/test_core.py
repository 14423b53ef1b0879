"""Retries and downloads, against servers that misbehave in ways that a real node cannot be made to."""

import asyncio
import contextlib
import os
import random
import socket

import aiohttp
import pytest
from aiohttp import web

from exactmerge import limits
from exactmerge.client.http import download as downloading
from exactmerge.client.http import transport as transporting
from exactmerge.client.http.body import blocks
from exactmerge.client.http.download import Span, coalesce, download
from exactmerge.client.http.transport import Transport
from exactmerge.client.http.uploading import guarded_by, send_upload
from exactmerge.client.http.versions import get_document
from exactmerge.errors import ExactMergeError, Refused, Unavailable
from exactmerge.formats.api import NODES_HEADER, Latest, UploadState
from exactmerge.formats.documents import encode
from exactmerge.formats.manifest import Receipt
from exactmerge.formats.pack import digest
from tests.client.common.core import problem
from tests.client.common.core import serve as serve

FILE = random.Random(0).randbytes(24 << 20)
TCP_REPAIR = 19  # A socket in this mode closes without a packet.
RECEIPT = Receipt("m", "a", 1, "0", 1)

pytestmark = pytest.mark.usefixtures("steady_clock")


@pytest.fixture
def paused_url(monkeypatch):
    """The kernel takes connections for a process that never reads them."""
    monkeypatch.setattr(transporting, "QUIET_S", 0.5)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        yield f"http://127.0.0.1:{listener.getsockname()[1]}"


def in_turn(*answers):
    left = list(answers)

    async def handler(request):
        answer = left.pop(0) if len(left) > 1 else left[0]
        if answer == "cut":
            request.transport.abort()
            return web.Response()
        return problem(*answer) if isinstance(answer, tuple) else web.Response(status=answer, text="1")

    return handler


@pytest.mark.parametrize(
    "answers, outcome",
    [
        ([(401, "unauthorized")], Refused),
        ([(503, "busy"), (401, "unauthorized")], Refused),
        ([(503, "behind"), (401, "unauthorized")], ExactMergeError),
        (["cut", (409, "conflict")], Refused),
        (["cut", (401, "unauthorized")], ExactMergeError),
        ([(503, "no_quorum"), (409, "too_few_sites")], Unavailable),
        ([502, (403, "forbidden")], ExactMergeError),
        ([413], ExactMergeError),
        ([301], ExactMergeError),
        ([504], Unavailable),
        ([521], Unavailable),
        ([202], Unavailable),
        ([(503, "no_quorum")], Unavailable),
    ],
)
async def test_only_a_certain_outcome_is_a_refusal(serve, answers, outcome):
    async with Transport(await serve(in_turn(*answers)), "secret-token", patience_s=1) as transport:
        with pytest.raises(ExactMergeError) as caught:
            await transport.ask("POST", "/v1/x", int)
    assert type(caught.value) is outcome
    assert "secret-token" not in str(caught.value)


async def test_a_paused_node_is_left_and_then_avoided(serve, paused_url):
    well = await serve(in_turn(200))
    asked = []

    async def action(attempt):
        asked.append(attempt.url)
        return await attempt.read("GET", "/v1/x")

    async with Transport([paused_url, well], "token", first=0) as transport:
        assert [await transport.call(action, hold_s=600) for _ in range(2)] == [b"1", b"1"]
    assert asked == [paused_url, well, well]


async def test_a_staged_change_that_met_a_node_behind_its_own_write_is_not_called_refused(serve):
    last = in_turn((503, "behind"), (401, "unauthorized"))

    async def handler(request):
        if len(await request.read()) > 50_000:
            return web.Response(status=413)
        return web.Response(text="[]") if request.path.startswith("/v1/staged/") else await last(request)

    async with Transport(await serve(handler), "token") as transport:
        with pytest.raises(ExactMergeError, match="may have taken effect"):
            await transport.ask("POST", "/v1/x", int, "x" * 100_000)


async def test_a_busy_node_spares_the_client_those_that_are_down(serve, paused_url):
    async def busy(request):
        body = {"outcome": "unavailable", "code": "busy", "message": "full", "down": [paused_url, "http://unknown"]}
        return web.json_response(body, status=503)

    urls, asked = [await serve(busy), paused_url, await serve(in_turn(200))], []

    async def action(attempt):
        asked.append(attempt.url)
        return await attempt.read("GET", "/v1/x")

    async with Transport(urls, "token") as transport:
        transport.nodes.urls = urls
        assert await transport.call(action) == b"1"
    assert asked == [urls[0], urls[2]]


@pytest.mark.parametrize("direct, spare_status", [(True, 200), (False, 200), (True, (401, "unauthorized"))])
async def test_spares_stand_in_only_for_a_node_of_their_own_cluster(serve, direct, spare_status):
    spare, answers = await serve(in_turn(spare_status)), [503, 200, 200]

    async def handler(request):
        named = {NODES_HEADER: f"{url if direct else 'http://inside'},{spare}"}
        return web.Response(status=answers.pop() if answers else 503, text="0", headers=named)

    url = await serve(handler)
    async with Transport(url, "token", patience_s=0.2) as transport:
        assert [await transport.get("/v1/x", int) for _ in range(2)] == [0, 0]
        if direct and spare_status == 200:
            assert await transport.get("/v1/x", int) == 1
        else:
            with pytest.raises(Unavailable):
                await transport.get("/v1/x", int)


async def test_a_node_that_lives_may_take_its_time(serve, monkeypatch):
    monkeypatch.setattr(transporting, "QUIET_S", 0.5)
    paths = []

    async def handler(request):
        paths.append(request.path)
        await asyncio.sleep(0 if request.path == "/live" else 2)
        return web.Response(text="1")

    async with Transport(await serve(handler), "token") as transport:
        assert await transport.get("/v1/x", int) == 1
    assert paths.count("/v1/x") == 1 and "/live" in paths


async def test_a_call_gets_past_more_silent_nodes_than_its_patience_could_try_in_turn(serve, monkeypatch):
    monkeypatch.setattr(transporting, "QUIET_S", 0.5)
    urls = [*[await serve(Cluster().dead) for _ in range(9)], await serve(in_turn(200))]
    async with Transport(urls, "token", patience_s=20) as transport:
        transport.nodes.urls = urls
        assert await transport.get("/v1/x", int) == 1


class Cluster:
    """Its live nodes take any upload, and name the others as down. Those take an upload's bytes, and answer nothing."""

    def __init__(self):
        self.down, self.lost_bytes, self.resumed_at_dead = [], 0, 0

    async def live(self, request):
        if request.path.endswith("/latest"):
            return web.Response(body=encode(Latest(0, "", True, None, [], down=tuple(self.down))))
        return web.Response(body=encode(UploadState(RECEIPT, 0)))

    async def dead(self, request):
        self.resumed_at_dead += request.method == "GET" and "/uploads/" in request.path
        if request.method == "PUT":
            await request.writer.write(b"HTTP/1.1 100 Continue\r\n\r\n")
            async for chunk in request.content.iter_any():
                self.lost_bytes += len(chunk)
        await asyncio.Event().wait()


@pytest.mark.parametrize("lost", [1, 4])
async def test_an_upload_leaves_lost_nodes_on_the_clusters_word_while_buffers_still_take_its_bytes(serve, lost):
    async def trickle(*_):
        await asyncio.sleep(0.2)

    cluster, slow_link = Cluster(), aiohttp.TraceConfig()
    cluster.down = [await serve(cluster.dead) for _ in range(lost)]
    urls = [*cluster.down, await serve(cluster.live)]
    slow_link.on_request_chunk_sent.append(trickle)
    async with Transport(urls, "token") as transport:
        transport.nodes.urls, transport.traces = urls, [slow_link]
        assert await send_upload(transport, "m", 1, "0", [FILE]) == RECEIPT
    assert 0 < cluster.lost_bytes < len(FILE) and cluster.resumed_at_dead == 0


async def test_an_upload_that_has_ended_leaves_no_task_that_could_open_a_closed_client_again(serve, monkeypatch):
    monkeypatch.setattr(transporting, "QUIET_S", 1.0)
    is_doubted = asyncio.Event()

    async def node(request):
        if "/uploads/" in request.path and request.method == "PUT":
            request.transport.write(b"HTTP/1.1 100 Continue\r\n\r\n")
            await is_doubted.wait()
            return web.Response(body=encode(RECEIPT))
        if request.path.endswith("/latest"):
            is_doubted.set()
        await asyncio.Future()

    async with Transport([await serve(node), await serve(node)], "token") as transport:
        assert await send_upload(transport, "m", 1, "0", [b"small"]) == RECEIPT
        files = [task.get_coro().cr_code.co_filename for task in asyncio.all_tasks()]
        assert [file for file in files if "/client/http/" in file] == []


def spans_of(sizes):
    offsets = [sum(sizes[:item]) for item in range(len(sizes))]
    return [
        Span("base", item, "/file", offset, size, digest(FILE[offset : offset + size]))
        for item, (offset, size) in enumerate(zip(offsets, sizes, strict=True))
    ]


class FileServer:
    def __init__(self, flips=False, cuts_after=None, pause_s=0, flips_at=-1):
        self.flips, self.cuts_after, self.pause_s = flips, cuts_after, pause_s
        self.flips_at, self.sent = flips_at, 0

    async def __call__(self, request):
        if request.path == "/live":
            return web.Response()
        wanted = request.http_range
        data = bytearray(FILE[wanted])
        data[self.flips_at] ^= self.flips
        headers = {"Content-Range": f"bytes {wanted.start}-{wanted.stop - 1}/{len(FILE)}"}
        response = web.StreamResponse(status=206, headers=headers)
        response.content_length = len(data)
        await response.prepare(request)
        for offset in range(0, len(data), 1 << 16):
            if offset == self.cuts_after:
                await asyncio.sleep(0.05)
                request.transport.close()
                break
            await response.write(data[offset : offset + (1 << 16)])
            self.sent += len(data[offset : offset + (1 << 16)])
            await asyncio.sleep(self.pause_s)
        return response


async def fetched(urls, spans, **options):
    found = {}

    async def receive(span, buffers):
        assert span.item not in found
        found[span.item] = b"".join(buffers)

    async with Transport(urls, "token", first=0, **options) as transport:
        await download(transport, spans, receive)
    return b"".join(found[span.item] for span in spans)


SIZES = [0, 5, 1 << 20, 0, 9 << 20, 3 << 20, (3 << 20) - 5, 4 << 20, 4 << 20, 0]


async def test_damaged_pieces_come_from_another_node(serve):
    assert await fetched([await serve(FileServer(flips=True)), await serve(FileServer())], spans_of(SIZES)) == FILE


@pytest.mark.parametrize("whole", [False, True])
async def test_a_good_node_is_not_blamed_for_a_piece_that_a_bad_one_began(serve, whole):
    bad, good = FileServer(flips=True, flips_at=0, cuts_after=1 << 16), FileServer()
    urls, found = [await serve(bad), await serve(good)], []

    async def receive(_, buffers):
        found.extend(buffers)

    async with Transport(urls, "token", first=0, patience_s=1) as transport:
        await download(transport, spans_of([1 << 20]), receive, whole=whole)
    assert b"".join(found) == FILE[: 1 << 20]
    assert bad.sent == 1 << 16


async def test_fetching_a_damaged_piece_again_counts_as_progress(serve):
    """The second fetch is cut many times, and takes far longer than the client's patience."""
    flipping, cutting = FileServer(flips=True), FileServer(cuts_after=1 << 16)

    async def handler(request):
        return await (cutting if flipping.sent else flipping)(request)

    assert await fetched(await serve(handler), spans_of([1 << 20]), patience_s=0.3) == FILE[: 1 << 20]


async def test_damage_and_cuts_everywhere_end_in_an_error(serve):
    urls = [await serve(FileServer(flips=True, cuts_after=1 << 16)) for _ in range(2)]
    with pytest.raises(Unavailable, match="gave up"):
        await fetched(urls, spans_of([1 << 18]), patience_s=0.3)


async def test_damage_everywhere_ends_in_an_error(serve):
    with pytest.raises(Unavailable, match="does not match its hash"):
        await fetched(await serve(FileServer(flips=True)), spans_of([1000]), patience_s=0.3)


async def test_what_a_cache_holds_damaged_is_fetched_past_it(serve):
    async def cache(request):
        is_cached = request.query_string == "id=1"
        if request.path == "/manifest":
            return web.Response(body=b"bad" if is_cached else b"good")
        return await FileServer(flips=is_cached)(request)

    url, spans = await serve(cache), [span._replace(path="/file?id=1") for span in spans_of([1000])]
    assert await fetched(url, spans, patience_s=5) == FILE[:1000]
    async with Transport(url, "token", patience_s=5) as transport:
        assert await get_document(transport, "/manifest?id=1", digest(b"good")) == b"good"


@pytest.mark.skipif(os.geteuid() != 0, reason="ending a connection without a word takes root")
async def test_a_request_is_repeated_if_its_node_has_lost_power_and_is_back(serve):
    forgotten = []

    async def handler(request):
        if request.path != "/live" and not forgotten:
            forgotten.append(request)
            await asyncio.sleep(0.5)  # By now the request is acknowledged, so the client has nothing to send again.
            request.transport.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)
            request.transport.abort()
        return web.Response(text="1")

    async with Transport(await serve(handler), "token") as transport, asyncio.timeout(limits.IDLE_S - 1):
        assert await transport.get("/v1/x", int) == 1


async def test_a_cut_download_goes_on_from_its_last_byte(serve):
    server = FileServer(cuts_after=2 << 20)
    assert await fetched(await serve(server), spans_of(SIZES)) == FILE
    assert server.sent < 1.2 * len(FILE)


@pytest.mark.parametrize("servers", [[{"flips": True}, {}], [{"cuts_after": 2 << 20}]])
async def test_whole_pieces_come_as_one_buffer_through_damage_or_cuts(serve, servers):
    urls, found = [await serve(FileServer(**faults)) for faults in servers], {}

    async def receive(span, buffers):
        (found[span.item],) = buffers

    async with Transport(urls, "token") as transport:
        await download(transport, spans_of(SIZES), receive, whole=True)
    assert b"".join(found[item] for item in range(len(SIZES))) == FILE


async def test_a_trickling_node_loses_its_request_and_no_byte_is_sent_twice(serve, monkeypatch):
    monkeypatch.setattr(downloading, "REVIEW_S", 0.2)
    slow, quick = FileServer(pause_s=1), FileServer()
    assert await fetched([await serve(slow), await serve(quick)], spans_of(SIZES)) == FILE
    assert slow.sent < 1 << 20
    assert slow.sent + quick.sent < len(FILE) + (1 << 19)


async def test_a_lagging_lane_moves_to_a_node_that_is_not_in_use(serve, monkeypatch):
    monkeypatch.setattr(downloading, "coalesce", lambda spans: [[span] for span in spans])
    servers = [FileServer(pause_s=pause_s) for pause_s in (0.2, 0.02, 0.02, 0.02)]
    urls = [await serve(server) for server in servers]
    async with Transport(urls, "token") as transport:
        transport.nodes.urls = urls
        await download(transport, spans_of([1 << 17] * 192), lanes=2)
    assert servers[0].sent <= 2 << 17 and servers[2].sent + servers[3].sent > 0
    assert sum(server.sent for server in servers) == len(FILE)


async def test_a_download_gets_past_a_paused_node_with_a_small_window(serve, paused_url, monkeypatch):
    monkeypatch.setattr(downloading, "WINDOW_BYTES", 1 << 20)
    assert await fetched([paused_url, await serve(FileServer())], spans_of(SIZES)) == FILE


def test_only_neighbours_share_a_request():
    spans = spans_of([3, 3, 3, 20, 3, 3, 3])
    runs = coalesce([*spans[:5], spans[6]], run_bytes=7)
    assert [[span.item for span in run] for run in runs] == [[0, 1], [2], [3], [4], [6]]


def test_a_long_download_begins_with_long_requests_and_ends_with_short_ones():
    spans = [Span("patch", item, "/patch", item << 20, 1 << 20, "") for item in range(600)]
    runs = coalesce(spans)
    lengths = [len(run) for run in runs]
    assert [span for run in runs for span in run] == spans
    assert lengths == sorted(lengths, reverse=True)
    assert (lengths[0], lengths[-10]) == (16, 4)


@pytest.mark.parametrize("offset", [0, 1, 10, 11, 300_000, 700_017, 700_020])
def test_a_body_starts_at_any_offset(offset):
    buffers = [FILE[:10], b"", memoryview(FILE)[10:700_010], FILE[700_010:700_017], FILE[700_017:700_020]]
    assert b"".join(blocks(buffers, offset)) == FILE[offset:700_020]


@pytest.mark.parametrize("url", ["", "host:7400", "ftp://host", "http://", "http://host:port", "http://u:p@host"])
def test_a_bad_url_is_refused_at_once(url):
    with pytest.raises(Refused, match="URL"):
        Transport(url, "token")


@pytest.mark.parametrize("is_withdrawn", [False, True])
async def test_an_upload_that_waited_in_line_is_guarded_again_before_its_bytes_leave(serve, is_withdrawn):
    async def node(request):
        await asyncio.sleep(1.5)
        withdrawn.append(is_withdrawn)
        await request.writer.write(b"HTTP/1.1 100 Continue\r\n\r\n")
        arrived.append(await request.read())
        return web.Response(body=encode(RECEIPT))

    def allow():
        if withdrawn and withdrawn.pop():
            raise Refused("records were removed")

    withdrawn, arrived = [], []
    async with Transport(await serve(node), "token") as transport:
        with pytest.raises(Refused, match="removed") if is_withdrawn else contextlib.nullcontext(), guarded_by(allow):
            await send_upload(transport, "m", 1, "0", [b"small"])
    assert arrived == ([] if is_withdrawn else [b"small"])


@pytest.mark.parametrize("is_withdrawn", [False, True])
async def test_a_staged_upload_is_guarded_again_before_the_request_that_makes_it_count(serve, is_withdrawn):
    async def node(request):
        if request.content_length and request.content_length > 50_000:
            return web.Response(status=413)
        if request.path.startswith("/v1/staged/"):
            pieces.append(await request.read())
            return web.Response(text="[]")
        counted.append(request.path)
        return web.Response(body=encode(RECEIPT))

    def allow():
        if is_withdrawn and any(pieces):
            raise Refused("records were removed")

    pieces, counted = [], []
    async with Transport(await serve(node), "token") as transport:
        with pytest.raises(Refused, match="removed") if is_withdrawn else contextlib.nullcontext(), guarded_by(allow):
            await send_upload(transport, "m", 1, "0", [bytes(100_000)])
    assert (any(pieces), len(counted)) == (True, 0 if is_withdrawn else 1)
