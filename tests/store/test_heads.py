"""A node decodes a new version's heads before the uploads that are read against them."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from exactmerge.server.node.node import _read_heads
from exactmerge.server.store.heads import Heads
from tests.rounds.toy import LAYOUT, Toy


class Node:
    """Stands in for the services, the catalog and the health of a node that is busy until `has_room`."""

    def __init__(self, width):
        self.store = self.health = self
        self.catalog = SimpleNamespace(layout=self.layout, heads=self.decode)
        self.heads, self.has_room, self.decoded = Heads(1 << 40), False, set()
        self._layout = replace(LAYOUT, matrices=(replace(LAYOUT.matrices[0], rows=width, columns=width),) * 20)
        self.model = SimpleNamespace(name="m", version=1, accepted=["another node's upload"], round=Toy().model().round)
        self.model.kept = lambda version: SimpleNamespace(manifest="hash")

    async def layout(self, model):
        return self._layout

    async def decode(self, model, version, shard):
        self.decoded.add(shard)
        return [None]

    async def wait_for_room(self, is_due):
        while not (is_due() or self.has_room):
            await asyncio.sleep(0)


async def test_few_heads_are_read_at_once_even_after_the_first_upload():
    node = Node(width=576)
    await asyncio.wait_for(_read_heads(node, node.model, 1), 10)
    assert node.decoded == set(range(20))


@pytest.mark.parametrize("is_open", [True, False])
async def test_many_heads_wait_for_room_and_are_left_once_the_round_has_closed(is_open):
    node = Node(width=1 << 20)
    reading = asyncio.create_task(_read_heads(node, node.model, 1))
    for _ in range(100):
        await asyncio.sleep(0)
    assert not node.decoded
    node.has_room, node.model.round = True, replace(node.model.round, open=is_open)
    await asyncio.wait_for(reading, 10)
    assert len(node.decoded) == 20 * is_open
