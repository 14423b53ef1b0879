"""What a node remembers of the ledger, in its own folder."""

import asyncio
import logging
from functools import partial
from typing import TypeVar

from exactmerge.errors import Refused
from exactmerge.formats.documents import decode, encode
from exactmerge.formats.pack import digest
from exactmerge.rounds import resuming
from exactmerge.rounds.backup import Backup
from exactmerge.rounds.witness import SeenAction, Witness
from exactmerge.server import host
from exactmerge.server.store.blobs import Store
from exactmerge.server.store.disk import Disk

T = TypeVar("T")

WITNESS, MODELS = "witness.json", "models.json"  # each one line of JSON, and one with its digest

log = logging.getLogger(__name__)


def _load(disk: Disk, name: str, kind: type[T]) -> T | None:
    path = disk.folder / name
    try:
        text, _, checksum = disk.files.read_whole(path).partition(b"\n")
        if checksum != digest(text).encode():
            raise Refused(f"{path} does not match its hash")
        return decode(text, kind, str(path))
    except FileNotFoundError:
        return None
    except Refused as error:  # As with an empty disk, the other nodes still remember.
        log.warning("starting with no memory of the ledger: %s", error)
        return None


async def _save(store: Store, name: str, value: object) -> None:
    text = encode(value)
    await store.disk.wait_for(
        partial(store.disk.files.write_whole, store.disk.folder / name, text + b"\n" + digest(text).encode())
    )


def load_witness(disk: Disk) -> Witness:
    return _load(disk, WITNESS, Witness) or Witness()


async def keep_witness(store: Store) -> None:
    """Saves the latest facts soon after they change."""
    mirror, saved = store.mirror, None
    while True:
        witness, incarnation = mirror.witness, store.holdings.incarnation
        if (witness, incarnation) != saved:  # A new incarnation may have an emptied folder.
            await _save(store, WITNESS, witness)
            saved = (witness, incarnation)
        await mirror.milestone.wait(0.25)


async def keep_models(store: Store) -> None:
    """Far larger than the witness, so it is saved only after a version or an admin's change."""
    saved = None
    while True:
        view = store.mirror.view
        state = (
            store.holdings.incarnation,
            SeenAction.of(view),
            [tuple(model.versions) for model in view.models.values()],
        )
        if state != saved:
            await _save(store, MODELS, resuming.note(view, host.wall()))
            saved = state
        await asyncio.sleep(1)


async def mend_ledger(store: Store) -> None:
    """For a ledger that an operator has accepted, before this node serves from it."""
    noted, mirror = _load(store.disk, MODELS, Backup), store.mirror
    await mirror.sync()
    for rule in resuming.steps(noted, host.wall()) if noted else ():
        if rule(mirror.view):
            await mirror.transact(rule)
