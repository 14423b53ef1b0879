"""The node's own folder: its lock, and what it remembers of the ledger."""

import asyncio
import fcntl
import logging
import os
import time
from functools import partial
from pathlib import Path
from typing import BinaryIO, TypeVar

from exactmerge.durable import write_private
from exactmerge.errors import Refused
from exactmerge.formats.documents import decode, encode
from exactmerge.formats.pack import digest
from exactmerge.rounds import resuming
from exactmerge.rounds.backup import Backup
from exactmerge.rounds.witness import SeenAction, Witness
from exactmerge.server.store.blobs import Store

T = TypeVar("T")

WITNESS, MODELS = "witness.json", "models.json"  # each one line of JSON, and one with its digest

log = logging.getLogger(__name__)


class FolderLock:
    """Keeps a second node out of the folder."""

    def __init__(self, folder: Path) -> None:
        self._path = folder / "lock"
        self._file = self._take()

    def _take(self) -> BinaryIO:
        self._path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        file = self._path.open("wb")
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            file.close()
            raise Refused(f"another node is already using {self._path.parent}") from None
        return file

    def renew(self) -> None:
        """The file may have been removed with the rest."""
        if not (self._path.exists() and os.path.samestat(self._path.stat(), os.fstat(self._file.fileno()))):
            taken = self._take()
            self._file.close()
            self._file = taken

    def close(self) -> None:
        self._file.close()


def _load(path: Path, kind: type[T]) -> T | None:
    try:
        text, _, checksum = path.read_bytes().partition(b"\n")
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
    await store.disk.run(partial(write_private, store.disk.folder / name, text + b"\n" + digest(text).encode()))


def load_witness(folder: Path) -> Witness:
    return _load(folder / WITNESS, Witness) or Witness()


async def keep_witness(store: Store) -> None:
    """Saves the latest facts soon after they change."""
    mirror, saved = store.mirror, None
    while True:
        witness, incarnation = mirror.witness, store.incarnation
        if (witness, incarnation) != saved:  # A new incarnation may have an emptied folder.
            await _save(store, WITNESS, witness)
            saved = (witness, incarnation)
        await mirror.milestone.wait(0.25)


async def keep_models(store: Store) -> None:
    """Far larger than the witness, so it is saved only after a version or an admin's change."""
    saved = None
    while True:
        view = store.mirror.view
        state = (store.incarnation, SeenAction.of(view), [tuple(model.versions) for model in view.models.values()])
        if state != saved:
            await _save(store, MODELS, resuming.note(view, time.time()))
            saved = state
        await asyncio.sleep(1)


async def mend_ledger(store: Store) -> None:
    """For a ledger that an operator has accepted, before this node serves from it."""
    noted, mirror = _load(store.disk.folder / MODELS, Backup), store.mirror
    await mirror.sync()
    for rule in resuming.steps(noted, time.time()) if noted else ():
        if rule(mirror.view):
            await mirror.transact(rule)
