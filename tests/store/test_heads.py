"""A node decodes an open round's heads before the uploads that are read against them."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from exactmerge.flow.memory import head_bytes
from exactmerge.server.asyncio_tools import Signal
from exactmerge.server.gateway.warming import HeadReader
from exactmerge.server.store.heads import Heads
from tests.rounds.toy import LAYOUT, Toy

ALL = set(range(20))


class Node:
    """Stands in for the store, the catalog and the health of a node that is busy until `has_room`."""

    def __init__(self, width, names=("m",), models_that_fit=10):
        self.mirror = self.view = self.health = self
        self.catalog, self.changed = SimpleNamespace(layout=self.layout, heads=self.decode), Signal()
        self._layout = replace(LAYOUT, matrices=(replace(LAYOUT.matrices[0], rows=width, columns=width),) * 20)
        self.heads, self.has_room = Heads(models_that_fit * 20 * head_bytes(self._layout, 0)), False
        self.decoded = {name: [] for name in names}
        self.models = {name: self._model(name, published_at) for published_at, name in enumerate(names)}
        self.model, self._tasks = self.models.get, []

    def _model(self, name, published_at):
        version = SimpleNamespace(manifest="hash", published_at=published_at)
        state = {"version": 1, "versions": {1: version}, "accepted": [], "round": Toy().model().round}
        return SimpleNamespace(name=name, kept=lambda _: version, **state)

    def signals(self, name):
        return SimpleNamespace(changed=self.changed, milestone=self.changed)

    async def layout(self, model):
        return self._layout

    async def decode(self, model, version, shard):
        self.decoded[model.name].append(shard)
        return [None]

    async def wait_for_room(self, is_due):
        while not (is_due() or self.has_room):
            await asyncio.sleep(0)

    async def read(self, name="m"):
        """Until it has nothing left to do. Returns the shards whose heads it has decoded meanwhile."""
        self.decoded[name].clear()
        reader = HeadReader(self, self.catalog, self.heads, name)
        self._tasks.append(asyncio.create_task(reader.step()))
        await self.settle()
        return set(self.decoded[name])

    async def settle(self):
        self.changed.fire()
        for _ in range(1000):
            await asyncio.sleep(0)


async def test_few_heads_are_read_at_once_and_only_once():
    node = Node(width=576)
    assert [await node.read(), await node.read()] == [ALL, set()]


@pytest.mark.parametrize("is_open", [True, False])
async def test_many_heads_wait_for_room_and_are_left_once_the_round_has_closed(is_open):
    node = Node(width=1 << 20)
    assert not await node.read()
    node.has_room, node.model("m").round = True, replace(node.model("m").round, open=is_open)
    await node.settle()
    assert len(node.decoded["m"]) == 20 * is_open


async def test_many_heads_wait_for_no_room_once_the_uploads_have_begun():
    node = Node(width=1 << 20)
    node.model("m").accepted.append("another node's upload")
    assert len(await node.read()) == 20


async def test_an_older_models_heads_displace_no_others_until_its_uploads_begin():
    node = Node(width=576, names=("older", "newer"), models_that_fit=1)
    assert [await node.read("newer"), await node.read("older"), await node.read("newer")] == [ALL, set(), set()]
    node.model("older").accepted.append("an upload")
    assert await node.read("older") == ALL
