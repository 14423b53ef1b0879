"""Which connections give way in a crowded node."""

import asyncio

from exactmerge.wire.strangers import Strangers
from tests.wire.ends import socket_pair


class Scene:
    def __init__(self, *names):
        self.now, self.strangers = 0.0, Strangers(lambda: self.now, lambda name: "silent" not in name)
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
