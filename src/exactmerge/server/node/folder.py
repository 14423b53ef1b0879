"""The node's own folder: its lock, and what it remembers of the ledger."""

import fcntl
import logging
import os
from functools import partial
from pathlib import Path
from typing import BinaryIO

from exactmerge.durable import write_private
from exactmerge.errors import Refused
from exactmerge.formats.documents import decode, encode
from exactmerge.formats.pack import digest
from exactmerge.rounds.witness import Witness
from exactmerge.server.store.blobs import Store

WITNESS = "witness.json"  # one line of JSON, and one with its digest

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


def load_witness(folder: Path) -> Witness:
    try:
        text, _, checksum = (folder / WITNESS).read_bytes().partition(b"\n")
        if checksum != digest(text).encode():
            raise Refused(f"{folder / WITNESS} does not match its hash")
        return decode(text, Witness, str(folder / WITNESS))
    except FileNotFoundError:
        return Witness()
    except Refused as error:  # As with an empty disk, the other nodes still remember.
        log.warning("starting with no memory of the ledger: %s", error)
        return Witness()


async def keep_witness(store: Store) -> None:
    """Saves the latest facts soon after they change."""
    mirror, saved = store.mirror, None
    while True:
        witness = mirror.witness
        if (witness, store.incarnation) != saved:  # A new incarnation may have an emptied folder.
            text, incarnation = encode(witness), store.incarnation
            await store.disk.run(
                partial(write_private, store.disk.folder / WITNESS, text + b"\n" + digest(text).encode())
            )
            saved = (witness, incarnation)
        await mirror.milestone.wait(0.25)
