"""Bytes arrive whole and in order, memory stays bounded, and every connection comes to an end."""

import asyncio
import ctypes
import gc
import random
import select
import socket
import ssl
import sys
import threading
import time
from contextlib import suppress

import psutil
import pytest

from exactmerge.limits import MIB
from exactmerge.loops import new_loop
from exactmerge.wire import pumps as pumping
from exactmerge.wire import transport
from exactmerge.wire.pumps import Pumps
from tests.wire.ends import PATIENCE_S, Recorder, read_all, reset, socket_pair, their_context, until

BULK = random.Random(0).randbytes(6 * MIB)
SIZES = (0, 1, 100, 16383, 16384, 16385, 128 << 10, 512 << 10, MIB + 1)
EITHER_SIDE = pytest.mark.parametrize("host", [None, "localhost"], ids=["server", "client"])


def cut(chance, size):
    pieces, at = [], chance.randrange(MIB)
    while sum(map(len, pieces)) < size:
        pieces.append(BULK[at : (at := at + chance.choice(SIZES))])
    return pieces


async def exchange(chance, ours, reader, writer):
    sent, answered = cut(chance, 2 * MIB), cut(chance, 2 * MIB)

    async def we_send():
        for piece in sent:
            ours.transport.write(chance.choice([bytes, bytearray, memoryview])(piece))
            if chance.random() < 0.5:
                await until(lambda: ours.has_room)

    async def they_send():
        for piece in answered:
            writer.write(piece)
            await writer.drain()

    async def we_read():
        while len(ours.received) < sum(map(len, answered)):
            chance.choice([ours.pause, ours.resume])()
            await asyncio.sleep(chance.choice([0, 0, 0.001]))

    read, *_ = await asyncio.gather(reader.readexactly(sum(map(len, sent))), we_send(), they_send(), we_read())
    assert read == b"".join(sent)
    assert ours.received == b"".join(answered)
    ours.resume()
    writer.close()
    assert await ours.outcome() is None


@pytest.mark.parametrize("seed", range(3))
async def test_random_traffic_arrives_byte_for_byte(tls, start_pumps, serve, seed):
    pumps, loop = start_pumps(tls), asyncio.get_running_loop()

    async def converse(number):
        host = [None, "localhost"][number % 2]
        ours, theirs = serve(pumps, host)
        context = tls and their_context(tls, is_server=bool(host))
        if context and number >= 4:
            context.maximum_version = ssl.TLSVersion.TLSv1_2
        if host:
            streams = loop.create_future()
            protocol = asyncio.StreamReaderProtocol(asyncio.StreamReader(), lambda *both: streams.set_result(both))
            await loop.connect_accepted_socket(lambda: protocol, theirs, ssl=context)
        else:
            streams = asyncio.open_connection(sock=theirs, ssl=context, server_hostname=tls and "localhost")
        await exchange(random.Random(f"{seed} {number}"), ours, *await streams)

    await asyncio.wait_for(asyncio.gather(*map(converse, range(6))), 3 * PATIENCE_S)


async def test_no_wake_up_is_lost_in_many_short_exchanges(connect):
    class Echo(Recorder):
        def data_received(self, data):
            self.transport.write(data)

    def ask(theirs):
        for number in range(1000):
            theirs.sendall(bytes([number % 256]))
            assert theirs.recv(10) == bytes([number % 256])

    await asyncio.gather(*[asyncio.to_thread(ask, (await connect(kind=Echo))[1]) for _ in range(3)])


async def test_a_write_longer_than_a_turn_goes_on_without_news_from_the_socket(connect):
    ours, theirs = await connect()
    for end in (ours.transport.get_extra_info("socket"), theirs):
        end.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 8 * MIB)
        end.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8 * MIB)
    ours.transport.write(BULK)
    ours.transport.close()
    assert await asyncio.to_thread(read_all, theirs) == BULK


@EITHER_SIDE
async def test_a_slow_reader_holds_back_its_own_writer_only(connect, host):
    ours, theirs = await connect(host)
    ours.transport.write(BULK)
    for other, its in [await connect(host) for _ in range(4)]:  # One of them shares the thread.
        other.transport.write(b"x")
        assert await asyncio.to_thread(its.recv, 10) == b"x"
    assert not ours.has_room
    assert ours.transport.get_write_buffer_size() == len(BULK)
    with theirs.makefile("rb") as stream:
        assert await asyncio.to_thread(stream.read, len(BULK)) == BULK
    await until(lambda: ours.has_room)
    assert ours.transport.get_write_buffer_size() == 0


async def test_a_pause_holds_back_the_sender_and_loses_nothing(connect):
    ours, theirs = await connect()
    ours.pause()
    sending = asyncio.ensure_future(asyncio.to_thread(theirs.sendall, BULK))
    await asyncio.sleep(0.2)
    assert not sending.done()
    assert not ours.received
    ours.resume()
    await sending
    await until(lambda: len(ours.received) == len(BULK))
    assert ours.received == BULK


async def test_waiting_connections_use_no_processor_time(connect):
    (_idle, _), (blocked, _), (closing, _), (paused, sender), (ended, leaver) = [await connect() for _ in range(5)]
    blocked.transport.write(BULK)
    closing.transport.write(BULK)
    closing.transport.close()
    paused.pause()
    sender.sendall(b"unread")
    ended.pause()
    leaver.close()
    await asyncio.sleep(0.1)
    threads = [thread for thread in threading.enumerate() if thread.name in ("pump", threading.current_thread().name)]
    clocks = [time.pthread_getcpuclockid(thread.ident) for thread in threads]
    before_s = sum(map(time.clock_gettime, clocks))
    await asyncio.sleep(0.3)
    assert sum(map(time.clock_gettime, clocks)) - before_s < 0.05


async def test_the_end_of_the_stream_waits_behind_a_pause(connect):
    ours, theirs = await connect()
    ours.pause()
    theirs.sendall(b"last words")
    theirs.close()
    await asyncio.sleep(0.05)
    assert not ours.lost.done()
    ours.resume()
    assert await ours.outcome() is None
    assert ours.received == b"last words"


@EITHER_SIDE
async def test_close_sends_what_was_written_and_nothing_later(connect, host, monkeypatch):
    monkeypatch.setattr(transport, "REQUEST_S", PATIENCE_S)
    ours, theirs = await connect(host)
    ours.transport.write(b"first")
    with theirs.makefile("rb", buffering=0) as stream:
        assert await asyncio.to_thread(stream.read, 5) == b"first"
    await asyncio.sleep(0.05)  # A client must have read its session tickets, or its close is a reset.
    ours.transport.write(BULK)
    ours.transport.close()
    ours.transport.write(b"too late")
    assert await asyncio.to_thread(read_all, theirs) == BULK
    assert await ours.outcome() is None


async def test_a_client_that_has_finished_sending_gets_what_was_written(connect):
    ours, theirs = await connect()
    ours.transport.write(BULK)
    socket.socket.shutdown(theirs, socket.SHUT_WR)
    await until(ours.transport.is_closing)
    assert await asyncio.to_thread(read_all, theirs) == BULK


async def test_our_reply_survives_a_client_that_goes_on_sending(connect):
    ours, theirs = await connect()
    ours.transport.write(b"refused")
    ours.transport.close()
    await asyncio.to_thread(theirs.sendall, BULK)
    assert await asyncio.to_thread(read_all, theirs) == b"refused"


async def test_their_reply_survives_our_write_after_their_reset(connect):
    class Slow(Recorder):
        def data_received(self, data):
            """The write is tried while no read is under way."""
            super().data_received(data)
            if data == b"first":
                theirs.sendall(b", refused")
                reset(theirs)
                select.select([self.transport.get_extra_info("socket")], [], [], PATIENCE_S)
                self.transport.write(BULK)
                time.sleep(0.05)

    ours, theirs = await connect("localhost", Slow)
    theirs.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    theirs.sendall(b"first")
    assert isinstance(await ours.outcome(), ConnectionError)
    assert ours.received == b"first, refused"


@EITHER_SIDE
async def test_close_gives_up_on_a_peer_that_reads_nothing(connect, host, monkeypatch):
    monkeypatch.setattr(*((transport, "REQUEST_S") if host else (pumping, "REPLY_S")), 0.05)
    ours, _ = await connect(host)
    ours.transport.write(BULK)
    ours.transport.close()
    assert isinstance(await ours.outcome(), ConnectionError)


async def test_a_client_that_never_closes_is_let_go(connect, monkeypatch):
    monkeypatch.setattr(transport, "LINGER_S", 0.05)
    ours, _ = await connect()
    ours.transport.close()
    await until(lambda: ours.transport.get_extra_info("socket").fileno() < 0)


def test_a_client_that_resets_after_our_close_is_let_go_on_a_nodes_own_kind_of_loop():
    async def run():
        pumps, ours, (mine, theirs) = Pumps(None), Recorder(), socket_pair()
        pumps.serve(mine, ours)
        ours.transport.close()
        await ours.outcome()
        theirs.sendall(b"goodbye")
        reset(theirs)
        await until(lambda: mine.fileno() < 0)
        await pumps.close()

    with asyncio.Runner(loop_factory=new_loop) as runner:
        runner.run(run())


async def test_abort_drops_what_is_unsent_and_lets_go_of_it(connect):
    ours, theirs = await connect()
    data = bytearray(BULK)
    ours.transport.write(data)
    ours.transport.abort()
    await ours.outcome()
    data.clear()  # BufferError, if it were still held.
    with suppress(OSError):
        assert len(await asyncio.to_thread(read_all, theirs)) < len(BULK)


@pytest.mark.parametrize("tls", ["tls"], indirect=True)
async def test_tls_never_calls_an_aborted_stream_complete(connect, monkeypatch):
    close = transport._pump.close
    monkeypatch.setattr(transport._pump, "close", lambda *arguments: (close(*arguments), time.sleep(0.05)))
    ours, theirs = await connect()
    theirs.sendall(b"request")
    await until(lambda: ours.received)
    ours.transport.abort()
    with pytest.raises(OSError, match="EOF"):
        await asyncio.to_thread(read_all, theirs)


@pytest.mark.parametrize("state", ["reading", "writing", "paused and writing", "closing"])
async def test_a_reset_ends_the_connection_with_an_error(connect, state):
    ours, theirs = await connect()
    if state == "paused and writing":
        ours.pause()
        theirs.sendall(b"ends the read that was under way")
        await asyncio.sleep(0.05)
    if state != "reading":
        ours.transport.write(BULK)
    if state == "closing":
        ours.transport.close()
    reset(theirs)
    assert isinstance(await ours.outcome(), ConnectionError)


async def test_a_protocol_that_raises_loses_only_its_own_connection(connect, monkeypatch):
    class Broken(Recorder):
        def data_received(self, data):
            raise ValueError("broken")

    reported = []
    monkeypatch.setattr(sys, "unraisablehook", lambda report: reported.append(report.exc_value))
    (broken, its), (ours, theirs) = await connect(kind=Broken), await connect()
    its.sendall(b"x")
    theirs.sendall(b"y")
    assert [await broken.outcome()] == reported
    await until(lambda: ours.received == b"y")


async def test_closing_the_pumps_ends_every_connection(tls, start_pumps, serve):
    pumps = start_pumps(tls)
    ends = [serve(pumps, host)[0] for host in (None, "localhost") * 3]
    for ours in ends[2:]:
        ours.transport.write(BULK)
    for ours in ends[4:]:
        ours.transport.close()
    await asyncio.wait_for(pumps.close(), PATIENCE_S)
    assert all(ours.lost.done() for ours in ends)


class Heap(ctypes.Structure):
    """glibc's mallinfo2."""

    _fields_ = (
        ("_", ctypes.c_size_t * 4),
        ("mapped", ctypes.c_size_t),
        ("__", ctypes.c_size_t * 2),
        ("in_use", ctypes.c_size_t),
        ("___", ctypes.c_size_t * 2),
    )


def allocated_bytes():
    """Resident memory would count what the sanitizer keeps in quarantine, which moves by tens of MiB."""
    process = ctypes.CDLL(None)
    if count := getattr(process, "__sanitizer_get_current_allocated_bytes", None):
        count.restype = ctypes.c_size_t
        return count()
    process.mallinfo2.restype = Heap
    heap = process.mallinfo2()
    return heap.in_use + heap.mapped


async def test_thousands_of_connections_leave_nothing_behind(tls, start_pumps):
    pumps, chance, process, data = start_pumps(tls), random.Random(0), psutil.Process(), BULK[:100_000]

    async def churn():
        """Ended before, in and after the handshake, in every way."""
        server, client = Recorder(), Recorder()
        sockets = socket_pair()
        pumps.serve(sockets[0], server)
        pumps.serve(sockets[1], client, "localhost")
        client.transport.write(data)
        server.transport.write(data)
        if chance.random() < 0.3:
            await until(lambda: server.received)
        end = chance.choice([server, client]).transport
        chance.choice([end.close, end.abort])()
        await asyncio.gather(server.outcome(), client.outcome())
        await until(lambda: all(each.fileno() < 0 for each in sockets))
        assert not server.faults + client.faults

    async def after(batches):
        for _ in range(batches):
            await asyncio.gather(*(churn() for _ in range(20)))
        await asyncio.sleep(0.01)
        gc.collect()
        transports = sum(type(each) is transport.Transport for each in gc.get_objects())
        return (process.num_fds(), sys.getrefcount(data), transports), allocated_bytes()

    counts, memory = await after(15)
    later_counts, later_memory = await after(50)
    assert later_counts == counts
    assert later_memory - memory < 2 * MIB


async def test_a_caller_that_reads_nothing_is_dropped_and_a_slow_one_is_not(connect, monkeypatch):
    monkeypatch.setattr(pumping, "REPLY_S", 3.0)
    (stalled, _), (slow, reader) = await connect(), await connect()
    for ours in (stalled, slow):
        ours.transport.write(BULK)
    slow.transport.close()

    def read_slowly():
        size = 0
        while data := reader.recv(1 << 16):
            size += len(data)
            time.sleep(6 * len(data) / len(BULK))
        return size

    assert await asyncio.to_thread(read_slowly) == len(BULK)
    assert isinstance(await stalled.outcome(), ConnectionError)


async def test_nor_is_one_that_takes_each_packet_in_many_parts_or_one_that_nothing_waits_for(start_pumps, monkeypatch):
    monkeypatch.setattr(pumping, "REPLY_S", 5.0)
    pumps, slow, idle = start_pumps(None), Recorder(), Recorder()
    with socket.create_server(("127.0.0.1", 0)) as listener, socket.socket() as reader, socket.socket() as other:
        for theirs, ours in ((reader, slow), (other, idle)):
            theirs.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 128 << 10)
            theirs.settimeout(PATIENCE_S)
            theirs.connect(listener.getsockname())
            pumps.serve(listener.accept()[0], ours)
        reader.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8192)  # It now drops what it has offered room for.
        slow.transport.write(BULK)
        idle.transport.write(b"all")

        def read_slowly():
            end = time.monotonic() + 8
            while time.monotonic() < end:
                time.sleep(len(reader.recv(2048)) / 28_000)

        await asyncio.to_thread(read_slowly)
        assert not (slow.lost.done() or idle.lost.done())
