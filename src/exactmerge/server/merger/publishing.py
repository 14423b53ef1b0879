"""Closes rounds that are due and publishes those that are complete. Any node may; they take turns to try."""

import logging
import math

from exactmerge import failpoints
from exactmerge.errors import ExactMergeError
from exactmerge.formats.documents import encode
from exactmerge.formats.layout import Layout
from exactmerge.formats.manifest import Manifest, Origin
from exactmerge.formats.pack import digest
from exactmerge.rounds import rules, sampling
from exactmerge.rounds.cluster import placement
from exactmerge.rounds.review import report
from exactmerge.rounds.state import key_of
from exactmerge.rounds.state.facts import Recorded, Round
from exactmerge.rounds.state.view import Model
from exactmerge.server import host
from exactmerge.server.store.blobs import Store
from exactmerge.server.store.care.expiring import file_receipts
from exactmerge.server.store.catalog import Catalog

CLOSE_TURN_S = 0.05
PUBLISH_TURN_S = 0.5

log = logging.getLogger(__name__)


def _norms(layout: Layout, results: list[Recorded]) -> tuple[float, ...]:
    """Of each matrix of version 0, from those of its tiles."""
    norms = [0.0] * len(layout.matrices)
    for shard, recorded in zip(layout.shards, results, strict=False):
        for tile, norm in zip(shard.tiles, (recorded.norm, *recorded.further_norms), strict=False):
            norms[tile.matrix] = math.hypot(norms[tile.matrix], norm)
    return tuple(norms)


def _documents(
    model: Model, layout: Layout, results: list[Recorded], origin: str | None
) -> tuple[Manifest, list[bytes]]:
    """The manifest, and the parts of the version's own blob. `origin` is None for version 0, which defines it."""
    counted, number = tuple(model.counted), model.round.number
    receipts, shards = model.receipts, tuple(recorded.result for recorded in results if recorded.result)
    parts = [encode(receipts)]
    if origin is None:
        fixed = tuple(each for recorded in results for each in recorded.all_fixed)
        parts.append(encode(Origin(model.name, model.round.model_id, layout, _norms(layout, results), fixed)))
    manifest = Manifest(
        format=Manifest.format_for(layout, shards),
        model=model.name,
        version=number,
        origin=origin or digest(parts[-1]),
        parent=model.versions[number - 1].manifest if number else None,
        shards=shards,
        sites=len(counted),
        examples=sum(receipt.examples for receipt in counted),
        restores=model.round.restores,
        rounding_error=report.rounding_error(receipts, shards),
    )
    return manifest, [encode(manifest), *parts]


async def publish(store: Store, catalog: Catalog, name: str) -> None:
    """Publish the round under way, if all its results are there."""
    model = store.mirror.view.model(name, unfinished=True)
    current = model.round
    layout = await catalog.layout(model)
    origin = (await catalog.manifest(model, current.number - 1)).origin if current.number else None
    count = len(layout.shards if current.number else layout.chunks())
    results = rules.results_to_publish(store.mirror.view, model, count)
    if results is None or model.round != current:
        return
    if model.is_folding and store.mirror.view.live_holders(model.version_blob(model.version)):
        await file_receipts(store, model, model.version)  # This publish gives that version up.
    manifest, parts = _documents(model, layout, results, origin)
    failpoints.reach("before_manifest")
    placed = await store.writer.put(current.model_id, current.number, parts)
    failpoints.reach("after_manifest")
    await store.mirror.transact(
        lambda view: rules.publish(view, results, manifest, digest(parts[0]), placed, host.wall()), "publish"
    )
    state = "held" if model.held else "published"
    log.info("version %d of model %s is %s, from %d sites", current.number, name, state, manifest.sites)


class Driver:
    """For one model."""

    def __init__(self, store: Store, catalog: Catalog, name: str) -> None:
        self._store, self._catalog, self._mirror, self._name = store, catalog, store.mirror, name

    @property
    def _model(self) -> Model:
        return self._mirror.view.model(self._name)

    def _age_s(self) -> float:
        return self._mirror.age(self._name).believed_s(host.now(), self._mirror.view, self._store.holdings.incarnation)

    def _is_due(self) -> bool:
        return rules.is_due(self._model, self._age_s())

    def _next_look_s(self, model: Model) -> float | None:
        """If nothing changes. A closed round may also be waiting for a copy, which gives no signal."""
        if not model.round.open:
            return 1.0
        left_s = (model.round_s or 0) - self._age_s()
        return max(0.01, left_s) if model.round_s and left_s > -1 else sampling.widens_in_s(model, self._age_s())

    async def _still(self, current: Round, wait_s: float) -> bool:
        """Whether nobody else has done the job by the time that this node's turn comes."""
        return not await self._mirror.signals(self._name).milestone.until(lambda: self._model.round != current, wait_s)

    async def step(self) -> None:
        count = len((await self._catalog.layout(self._model)).shards)
        view, model, node = self._mirror.view, self._model, self._store.node
        current = model.round
        if self._is_due():
            if await self._still(current, CLOSE_TURN_S * placement.rank_of(view, self._name, node)):
                await self._mirror.transact(
                    lambda view: rules.close(view, self._name, current.number, host.wall()) if self._is_due() else None,
                    "close",
                )
        elif sampling.widens_in_s(model, self._age_s()) == 0:
            if await self._still(current, CLOSE_TURN_S * placement.rank_of(view, self._name, node)):
                await self._mirror.transact(lambda view: sampling.widen(view, self._name, self._age_s()), "widen")
        elif rules.results_to_publish(view, model, count):
            last = max(range(count), key=lambda shard: view.revision_of(key_of.result(self._name, shard)))
            turn = 0 if model.results[last].by == node else 1 + placement.rank_of(view, self._name, node)
            if await self._still(current, PUBLISH_TURN_S * turn):
                try:
                    await publish(self._store, self._catalog, self._name)
                except Exception as error:
                    cause = error if isinstance(error, ExactMergeError) else repr(error)
                    self._store.health.note_trouble(current.model_id, current.number, f"publishing fails: {cause}")
                    raise
        else:
            await self._mirror.signals(self._name).changed.wait(self._next_look_s(model))
