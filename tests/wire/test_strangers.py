"""Which connections give way in a crowded node."""

import asyncio
import socket

import pytest

from exactmerge.wire.strangers import Strangers
from tests.wire.ends import read_all, socket_pair, until


class Scene:
    def __init__(self, *names):
        self.now = 0.0
        self.strangers = Strangers(lambda: self.now, lambda name: "silent" not in name, lambda name: name == "far")
        for name in names:
            self.strangers.add(name)

    def overdue_at(self, now, most=10):
        self.now = now
        return self.strangers.take_overdue(most)


def test_the_silent_go_soon_and_the_oldest_first_and_one_that_has_begun_gets_longer():
    scene = Scene("silent", "silent too", "slow")
    assert [scene.overdue_at(now, 1) for now in (1.9, 2, 3, 4, 14, 15, 99)] == [
        [],
        ["silent"],
        ["silent too"],
        [],
        [],
        ["slow"],
        [],
    ]


def test_a_request_keeps_a_place_while_it_is_under_way_and_for_good_if_it_had_a_token():
    scene = Scene("right", "wrong")
    for name in ("right", "wrong"):
        scene.strangers.note_request(name, True)
    assert scene.overdue_at(20) == []
    scene.strangers.forget("right")
    for name, is_under_way in (("right", False), ("wrong", False), ("right", True), ("right", False)):
        scene.strangers.note_request(name, is_under_way)
    assert [scene.overdue_at(now) for now in (21, 22, 99)] == [[], ["wrong"], []]


async def test_a_handshake_that_has_begun_is_told_from_silence(start_pumps, cleanup, files, monkeypatch):
    pumps, ends = start_pumps(files), [socket_pair() for _ in range(2)]
    for _, theirs in ends:
        cleanup.enter_context(theirs)
    ends[0][1].sendall(b"\x16")
    begun, silent = (pumps.serve(ours, asyncio.Protocol()) for ours, _ in ends)
    monkeypatch.setattr("exactmerge.wire.strangers.FIRST_BYTE_S", 0)
    pumps.drop_strangers(10)
    assert silent.is_closing() and not begun.is_closing()


def test_an_answer_that_is_still_on_its_way_gets_longer_but_not_for_ever():
    scene = Scene("far")
    for is_under_way in (True, False):
        scene.strangers.note_request("far", is_under_way)
    assert [scene.overdue_at(now) for now in (2, 14, 15)] == [[], [], ["far"]]


@pytest.mark.parametrize("size", [200_000, 4_000_000], ids=["in the kernel", "in the pump"])
async def test_a_slow_scraper_gets_its_whole_answer(start_pumps, cleanup, monkeypatch, size):
    pumps, (theirs, ours) = start_pumps(None), socket_pair()
    cleanup.enter_context(theirs)
    theirs.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 << 10)
    transport = pumps.serve(ours, asyncio.Protocol())
    for is_under_way in (True, False):
        transport.note_request(is_under_way)
    transport.write(bytes(size))
    await until(lambda: size > 1 << 20 or not transport.get_write_buffer_size())
    transport.close()
    monkeypatch.setattr("exactmerge.wire.strangers.FIRST_BYTE_S", 0)
    pumps.drop_strangers(10)
    assert len(await asyncio.to_thread(read_all, theirs)) == size
