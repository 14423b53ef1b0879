"""Notes each site's requests, shares that with the other nodes, and keeps it over a restart."""

import asyncio
from collections.abc import Iterable
from contextlib import suppress
from functools import partial

import msgspec

from exactmerge.errors import ExactMergeError
from exactmerge.formats.documents import decode, encode
from exactmerge.formats.presence import ONLOOKER, Doing
from exactmerge.rounds.reports.sightings import Key, News, Sightings
from exactmerge.server import host
from exactmerge.server.store.blobs import Store

FILE = "presence.json"
LEAST_REST_S, REST_S_A_SITE = 5.0, 0.005  # between two copies, which so take about 0.1% of a core at any size
CLOCK_TICK_S = 0.002  # The loop's clock counts whole milliseconds, at both ends.

_read_header, _UNTOLD = msgspec.json.Decoder(Doing).decode, Doing()


class Presence:
    def __init__(self, store: Store) -> None:
        self._store, self._path, self.sightings = store, store.disk.folder / FILE, Sightings()
        self._heard: dict[str, tuple[int, float]] = {}  # by node: its incarnation, and its clock at its last news
        self._saved: int | None = None  # the sightings' `changes`, once the file has been read

    def see(self, key: Key, header: str | None) -> None:
        """A header that cannot be read, as from a later release, must not cost the site its request."""
        if header == ONLOOKER:
            return
        try:
            doing = _read_header(header) if header else _UNTOLD
        except (ValueError, RecursionError, msgspec.DecodeError):
            doing = _UNTOLD
        self.sightings.see(key, doing, host.now(), host.wall())

    async def gather(self, nodes: Iterable[str]) -> None:
        """What has changed at these since they were last asked. One that does not answer is left out."""

        async def ask(node: str) -> None:
            incarnation, asked_at = self._store.mirror.view.incarnation(node), host.now()
            of, since = self._heard.get(node, (None, None))
            path = f"presence/news?since={since:f}" if of == incarnation else "presence/news"
            for news in (await self._store.peers.ask_all("GET", path, News, [node])).values():
                self.sightings.hear(news, asked_at - CLOCK_TICK_S, host.now())
                self._heard[node] = incarnation, news.now - CLOCK_TICK_S

        await asyncio.gather(*(ask(node) for node in sorted(nodes) if node != self._store.node))

    async def load(self) -> None:
        disk = self._store.disk
        with suppress(OSError, ExactMergeError):  # The sites and the other nodes fill it in again.
            news = decode(await disk.wait_for(self._read), News, FILE)
            self.sightings.hear(news, host.now() - max(0.0, host.wall() - news.now), host.now())
        self._saved = 0

    def _read(self) -> bytes:
        files = self._store.disk.files
        return files.read_whole(self._path) if files.exists(self._path) else encode(News(0.0, []))

    async def save(self) -> None:
        disk, changes = self._store.disk, self.sightings.changes
        if self._saved in (None, changes):
            return
        by_s = host.wall() - host.now()
        news = News(host.wall(), [(key, seen.shifted(by_s)) for key, seen in self.sightings.known.items()])
        with suppress(OSError, ExactMergeError):
            await disk.wait_for(partial(disk.files.write_whole, self._path, encode(news)))
            self._saved = changes

    async def keep(self) -> None:
        """Each node copies from the next, so what a site said last outlives the node that it said it to."""
        await asyncio.sleep(max(LEAST_REST_S, REST_S_A_SITE * len(self.sightings.known)))
        others = self._store.mirror.view.live - {self._store.node}
        await self.gather(sorted(others, key=lambda node: (node < self._store.node, node))[:1])
        enrolled = {model.round.model_id: model.sites for model in self._store.mirror.view.models.values()}
        self.sightings.keep_only(lambda key: key[1] in enrolled.get(key[0], ()))
        await self.save()
