"""Keeps a node's counts of each round's bytes over a restart. They are worth no sync, so a power cut may take them."""

from contextlib import suppress

from exactmerge.errors import ExactMergeError
from exactmerge.formats.documents import decode, encode
from exactmerge.rounds.reports.history import Traffic
from exactmerge.rounds.state.facts import Generation
from exactmerge.server.store.blobs import Store

FILE = "traffic.json"
SAVE_TRAFFIC_S = 2.0


class SavedTraffic:
    def __init__(self, store: Store) -> None:
        self._store, self._meter, self._path = store, store.peers.traffic, store.disk.folder / FILE
        self._saved: bytes | None = None  # until it has been loaded

    def _generations(self) -> list[Generation]:
        """A model that was restored uses its rounds' numbers again."""
        view = self._store.mirror.view
        return list(map(view.generation, view.models.values()))

    async def load(self) -> None:
        disk, data = self._store.disk, encode([])
        with suppress(ExactMergeError):  # The ledger keeps the most that was ever reported.
            data = await disk.wait_for(lambda: disk.files.read_whole(self._path))
            saved = dict(decode(data, list[tuple[Generation, dict[int, Traffic]]], FILE))
            for generation in self._generations():
                for number, sent in saved.get(generation, {}).items():
                    self._meter.add(generation.model_id, number, sent)
        self._saved = data

    async def save(self) -> None:
        counts = [(each, rounds) for each in self._generations() if (rounds := self._meter.by_round.get(each.model_id))]
        if self._saved not in (None, data := encode(counts)):
            await self._store.disk.wait_for(lambda: self._write(data))

    def _write(self, data: bytes) -> None:
        files, draft = self._store.disk.files, self._path.with_suffix(".new")
        with suppress(OSError):
            files.remove(draft)
            files.create(draft).append([data])
            files.rename(draft, self._path)
            self._saved = data
