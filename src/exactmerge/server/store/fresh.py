"""The small uploads that a node has just stored. Every merger wants a slice of each, and a file costs more to open."""

from array import array
from collections.abc import Sequence

from exactmerge.flow.recent import Recent
from exactmerge.formats.pack import Buffer, Header
from exactmerge.limits import MIB
from exactmerge.rounds.state.facts import BlobId

KEPT_BYTES = 24 * MIB  # some seconds of the smallest, at a node's best rate


class Fresh:
    """For the event loop only."""

    def __init__(self) -> None:
        self._packs = Recent[BlobId, tuple[bytes, Sequence[int]]](KEPT_BYTES)  # each with its parts' offsets

    def add(self, blob: BlobId, pack: Buffer) -> None:
        offsets = array("I", Header.parse(pack, blob.hash).offsets)
        self._packs.put(blob, (bytes(pack), offsets), len(pack) + offsets.itemsize * len(offsets))

    def drop(self, blob: BlobId) -> None:
        self._packs.drop(blob)

    def slice(self, blob: BlobId, parts: Sequence[int]) -> bytes | None:
        """Its header and those of its parts, end to end, if it is here."""
        if (kept := self._packs.get(blob)) is None:
            return None
        pack, offsets = kept
        return b"".join([pack[: offsets[0]], *[pack[offsets[part] : offsets[part + 1]] for part in parts]])
