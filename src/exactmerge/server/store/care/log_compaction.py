"""Reads books, and moves their rows from the ledger into volumes. See rounds/state/books.py."""

import logging
from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from functools import partial
from typing import TypeVar

import msgspec

from exactmerge.errors import ExactMergeError, Refused, Unavailable
from exactmerge.formats.api import Action
from exactmerge.formats.documents import encode
from exactmerge.rounds import rules
from exactmerge.rounds.cluster import placement
from exactmerge.rounds.state import audit_log, books
from exactmerge.rounds.state.books import Row, Title
from exactmerge.rounds.state.facts import Volume
from exactmerge.rounds.state.ledger import Transaction
from exactmerge.rounds.state.view import View
from exactmerge.server.store.blobs import Store

T = TypeVar("T")

log = logging.getLogger(__name__)


async def read_volume(store: Store, title: Title, index: int, volume: Volume) -> list[Row]:
    """Its blob goes once it is written anew, but the next has the same rows at its start."""
    try:
        (data,) = await store.reader.read(books.blob_of(store.mirror.view, title, volume), [0])
    except Unavailable:
        await store.mirror.sync()
        if stand_ins := books.stand_ins(store.mirror.view, title, volume):
            return stand_ins
        if (now := store.mirror.view.volumes.get(f"{title.volumes}{index}")) is None or now == volume:
            raise
        return (await read_volume(store, title, index, now))[: volume.rows]
    return books.rows_in(data)[: volume.rows]  # After a recovery, it may have rows of the history that was left.


async def rows(
    store: Store, title: Title, kind: type[T], first: str = "", last: str = "~", skips_lost: bool = False
) -> AsyncIterator[T]:
    """As of one revision, those whose keys lie between the two, both included. Rows that came in order stay so."""
    volumes, loose = books.volumes(store.mirror.view, title), books.loose(store.mirror.view, title)
    for index, volume in enumerate((*volumes, None)):
        if volume and skips_lost and books.is_lost(store.mirror.view, title, volume):
            continue
        if volume is None or (first <= volume.last and volume.first <= last):
            for key, value in await read_volume(store, title, index, volume) if volume else loose:
                if first <= key <= last:
                    yield msgspec.json.decode(value, type=kind)


async def _write(
    store: Store, title: Title, index: int, old: Volume | None, kept: list[Row], moved: Sequence[Row]
) -> None:
    keys = [key for key, _ in (*kept, *moved)]
    placed = await store.writer.put(*books.place(store.mirror.view, title), [encode([*kept, *moved])], kind="records")
    new = Volume(placed.blob.round, placed.blob.hash, placed.size, len(keys), min(keys), max(keys))

    def decide(view: View) -> Transaction:
        if books.blob_of(view, title, new) != placed.blob:
            raise Unavailable("the model was deleted while its records were being stored")
        binding, (guards, copies) = (
            books.bind(view, title, index, old, new, moved),
            rules.register(view, placed, "records"),
        )
        return Transaction((*binding.guards, *guards), (*binding.writes, copies))

    await store.mirror.transact(decide, "bind")


async def bind(store: Store, title: Title, through: str = "") -> None:
    while moved := books.due(view := store.mirror.view, title, through):
        volumes = books.volumes(view, title)
        # A volume that is out of reach must not make the ledger grow.
        if (
            volumes
            and (last := volumes[-1]).size < books.VOLUME_BYTES
            and view.live_holders(books.blob_of(view, title, last))
        ):
            await _write(
                store, title, len(volumes) - 1, last, await read_volume(store, title, len(volumes) - 1, last), moved
            )
        else:
            await _write(store, title, len(volumes), None, [], moved)


async def amend(store: Store, title: Title, through: str, change: Callable[[bytes], bytes]) -> None:
    """Changes every row of the volumes, once those up to that key, which must not be the newest, have moved there."""
    await bind(store, title, through)
    for index in range(len(books.volumes(store.mirror.view, title))):
        volume = store.mirror.view.volumes[f"{title.volumes}{index}"]
        if books.is_lost(store.mirror.view, title, volume):
            continue
        found = await read_volume(store, title, index, volume)
        if (changed := [(key, msgspec.Raw(change(bytes(value)))) for key, value in found]) != found:
            await _write(store, title, index, volume, changed, ())


async def amend_all(store: Store, title: Title, change: Callable[[bytes], bytes]) -> None:
    """Changes the rows that are in the ledger, and then those of the volumes."""
    rule = partial(books.amend_loose, title=title, change=change)
    while rule(store.mirror.view):
        await store.mirror.transact(rule)
    await amend(store, title, "", change)


async def fill_lost_lines(store: Store, of_round: int, lines: Mapping[int, Action], after: int | None) -> None:
    """Puts these into the log's volume of that round, and gives up the other lines that it has lost."""
    for index, volume in enumerate(books.volumes(store.mirror.view, books.LOG)):
        if volume.round == of_round:
            found = await read_volume(store, books.LOG, index, volume)
            audit_log.check_read(store.mirror.view, after)  # Lines that leave the ledger from now on fail the write.
            if (mended := books.filled(found, lines)) != found or books.is_lost(store.mirror.view, books.LOG, volume):
                await _write(store, books.LOG, index, volume, mended, ())
            return
    raise Refused(f"the log has no file of round {of_round} any more; read it again", "stale")


async def keep_bound(store: Store) -> None:
    if not store.mirror.problem and placement.rank_of(store.mirror.view, "books", store.node) == 0:
        for title in books.titles(store.mirror.view):
            try:
                await bind(store, title)
            except (ExactMergeError, OSError) as error:  # The other books must not grow in the ledger for that.
                log.warning("moving %s out of the ledger will be tried again: %s", title.rows, error)
