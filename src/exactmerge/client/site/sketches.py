"""A sketch of each fresh adapter that a site has sent, since its trainer may resume any. The cluster keeps the last."""

from collections.abc import Sequence
from pathlib import Path

from msgspec import Struct

from exactmerge.arithmetic.sketch import Sketch
from exactmerge.arithmetic.types import Factors
from exactmerge.checkpoints.stamp import Stamp
from exactmerge.client import files
from exactmerge.formats.documents import Document, encode
from exactmerge.formats.layout import Layout

UPLOADS_KEPT = 64


class _Sent(Struct, frozen=True):
    model_id: str
    round: int
    sketch: bytes


class _Record(Document, frozen=True):
    sent: tuple[_Sent, ...] = ()


def sketch_of(records: Sequence[Factors | None], layout: Layout) -> Sketch:
    sketch = Sketch()
    for factors, spec in zip(records, layout.matrices, strict=True):
        if factors and not spec.whole:
            sketch.add(factors)
    return sketch


class Sketches:
    def __init__(self, path: Path) -> None:
        self._path = path

    def note(self, sketch: Sketch, stamp: Stamp) -> None:
        new, kept = _Sent(stamp.model_id, stamp.version + 1, bytes(sketch)), self._read()
        if new.sketch and new not in kept:
            files.write_whole(self._path, [encode(_Record(sent=(*kept, new)[-UPLOADS_KEPT:]))])

    def check(self, sketch: Sketch, stamp: Stamp) -> None:
        own = (sent for sent in self._read() if sent.model_id == stamp.model_id and sent.round <= stamp.version)
        sketch.check_older([(sent.sketch, sent.round) for sent in own])

    def check_round(self, sketch: Sketch, stamp: Stamp, round: int) -> None:
        """As the cluster does, for the round of the site's last upload."""
        for sent in self._read():
            if (sent.model_id, sent.round) == (stamp.model_id, round):
                sketch.check(sent.sketch, round)

    def _read(self) -> tuple[_Sent, ...]:
        return (files.read_document(self._path, _Record) or _Record()).sent
