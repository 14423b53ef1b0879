"""The node's own folder: its lock, and what it remembers of the ledger."""

import fcntl
import logging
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


def lock_folder(folder: Path) -> BinaryIO:
    """Held for as long as the returned file is open."""
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    file = (folder / "lock").open("wb")
    try:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        file.close()
        raise Refused(f"another node is already using {folder}") from None
    return file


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
        if witness != saved:
            text = encode(witness)
            await store.disk.run(
                partial(write_private, store.disk.folder / WITNESS, text + b"\n" + digest(text).encode())
            )
            saved = witness
        await mirror.milestone.wait(0.25)
