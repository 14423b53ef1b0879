"""Fills the caches before sites need them: with a version's updates, and with an open round's heads."""

import asyncio
from collections import deque
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial

from exactmerge.errors import ExactMergeError
from exactmerge.flow.memory import head_bytes
from exactmerge.formats.manifest import BORROWED, Result
from exactmerge.limits import MIB
from exactmerge.rounds.cluster import placement
from exactmerge.rounds.state.view import Model
from exactmerge.server import host
from exactmerge.server.asyncio_tools import all_of, persist
from exactmerge.server.store.blobs import Store
from exactmerge.server.store.catalog import Address, Catalog, PieceCache, address_in
from exactmerge.server.store.heads import READ_AHEAD, Heads

LANES = 12
EARLY_LANES = 4  # before the publish, while the holders may still be making and copying results
LOOK_S = 0.25  # between looks for new results. A round that is published sooner is not worth it.
FEW_HEAD_BYTES = 32 * MIB  # A model's heads up to this take too little time to get in any download's way.


def _updates(model: Model, version: int, results: Iterable[Result]) -> list[Address]:
    """Sites have fetched ahead what a deferred result borrows."""
    return [
        address_in(model, version, result, kind)
        for result in results
        for kind in result.wanted
        if kind != "base" and not (result.deferred and kind in BORROWED)
    ]


async def _fetch(cache: PieceCache, wanted: list[Address], lanes: int, goes_on: Callable[[], bool]) -> None:
    """Empties `wanted`, which is in the order in which sites ask.

    Half of the lanes keep ahead of the sites. The others choose at random, or all nodes would ask the same holders.
    """

    async def lane(is_in_order: bool) -> None:
        while wanted and goes_on():
            with suppress(ExactMergeError):
                async with cache.hold(wanted.pop(0 if is_in_order else host.random().randrange(len(wanted)))):
                    pass

    await all_of(*(lane(number % 2 == 0) for number in range(lanes)))


async def warm(catalog: Catalog, model: Model) -> None:
    """For a version that has just been published."""
    version = model.version
    catalog.updates.forget(lambda blob: blob.model_id == model.round.model_id and blob.round < version)
    catalog.forget_collected()
    wanted = _updates(model, version, (await catalog.manifest(model, version)).shards)
    if sum(address.size for address in wanted) <= catalog.updates.limit_bytes:
        await _fetch(catalog.updates, wanted, LANES, lambda: True)


async def warm_early(store: Store, catalog: Catalog, name: str) -> None:
    """For a closed round, result by result. After the publish a peer's link is shared with all its sites."""
    model, milestone = store.mirror.view.model(name), store.mirror.signals(name).milestone
    current, taken, room_bytes = model.round, set[str](), catalog.updates.limit_bytes // 2
    wanted: list[Address] = []

    def is_merging() -> bool:
        is_followed = store.mirror.view.models.get(name) is model  # A view that is read afresh has new objects.
        return is_followed and model.round == current and not current.open and not model.held

    def is_free() -> bool:
        return is_merging() and not store.health.is_degraded()

    if not is_merging():
        return await milestone.wait(None)
    while room_bytes >= 0 and is_merging():  # The other half of the cache is for the heads that the merge reads.
        if placement.unreachable_inputs(store.mirror.view, model):  # The publish is far off, and results may change.
            await store.mirror.signals(name).changed.wait(None)
            continue
        await _fetch(catalog.updates, wanted, EARLY_LANES, is_free)
        await asyncio.sleep(LOOK_S)
        results = [item.result for item in model.results.values() if item.result and item.blob not in taken]
        taken.update(result.blob for result in results)
        fresh = _updates(model, current.number, results)
        wanted, room_bytes = wanted + fresh, room_bytes - sum(address.size for address in fresh)
    await milestone.until(lambda: not is_merging(), None)


class HeadReader:
    """Reads those heads of a model's open round that are not here, or its uploads would wait for each in turn."""

    def __init__(self, store: Store, catalog: Catalog, heads: Heads, name: str) -> None:
        self._store, self._catalog, self._heads, self._name = store, catalog, heads, name

    def _state(self) -> tuple[int, bool, bool]:
        """The version, whether its round is open, and whether that has uploads."""
        model = self._store.mirror.view.model(self._name)
        return model.version, model.round.open, bool(model.accepted)

    async def step(self) -> None:
        """Once more when the uploads begin, since other work may have taken the memory while the sites trained."""
        _, is_open, has_uploads = state = self._state()
        if is_open:
            await persist(partial(self._read, lambda: self._state() != state), "reading heads")
        signals = self._store.mirror.signals(self._name)
        await (signals.milestone if has_uploads else signals.changed).until(lambda: self._state() != state, None)

    async def _read(self, is_over: Callable[[], bool]) -> None:
        """Until the uploads begin, the downloads come first, and only the newest version displaces other heads."""
        view = self._store.mirror.view
        model = view.model(self._name)
        version, layout = model.version, await self._catalog.layout(model)
        are_few = sum(head_bytes(layout, matrix) for matrix in range(len(layout.matrices))) <= FEW_HEAD_BYTES
        displaces = bool(model.accepted) or _published_at(model) >= max(map(_published_at, view.models.values()))
        left = deque(shard for shard in layout.shards if shard.heads)

        async def lane() -> None:
            while left:
                await self._store.health.wait_for_room(lambda: are_few or model.accepted or is_over())
                if is_over() or not (
                    left and await self._heads.warm(self._catalog, model, version, left.popleft(), displaces)
                ):
                    left.clear()

        await all_of(*(lane() for _ in range(READ_AHEAD if model.accepted else 1)))


def _published_at(model: Model) -> float:
    return model.versions[model.version].published_at if model.version >= 0 else 0.0
