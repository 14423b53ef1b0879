"""The lines of the log that have moved from a candidate's ledger into volumes, as all but one do at an erasure."""

from collections.abc import Mapping, Sequence

from exactmerge.formats import chain
from exactmerge.formats.api import Action
from exactmerge.rounds.state import books
from exactmerge.rounds.state.facts import BlobId
from exactmerge.rounds.state.view import View

Volumes = Mapping[BlobId, Sequence[Action]]  # those that could be read


def to_read(views: Sequence[View]) -> list[BlobId]:
    """A volume that all have alike holds no line that any of them lacks."""
    own = [{(books.blob_of(v, books.LOG, each), each.rows) for each in books.volumes(v, books.LOG)} for v in views]
    return sorted({blob for volumes in own for blob, _ in volumes - volumes.intersection(*own)})


def lines(view: View, volumes: Volumes) -> list[Action]:
    return [
        line
        for volume in books.volumes(view, books.LOG)
        for line in volumes.get(books.blob_of(view, books.LOG, volume), ())[: volume.rows]
        if line.action != chain.LOST
    ]


def lacking(view: View, theirs: Sequence[Action], volumes: Volumes) -> list[Action]:
    """Where the view has a line that could not be read, it is taken for the same as theirs."""
    own = [*lines(view, volumes), *view.log.values()]
    known, numbers = set(map(chain.identity, own)), {line.number for line in own}
    last = max(numbers, default=0)
    comparable = (line for line in theirs if line.number > last or line.number in numbers)
    return [line for line in comparable if chain.identity(line) not in known]
