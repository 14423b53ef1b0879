"""What a node's folder holds of the ledger's history. Every call blocks, and a failure of the disk is an OSError.

witness.json        Witness
note.json           Note
note.log            its sequels, end to end. A crash may have torn the last.
left/ID/            what the node had when it moved to the ledger with this id, if that may lack any of it:
left/ID/note.*      its note,
left/ID/BLOB        and a hard link to each blob, which so outlasts whatever the new ledger lets go
pruned.json         the names of those blobs, from a prune until the unused ones have left `blobs/` too

Each document is one line of JSON, and a second with its digest and any padding.
"""

import logging
from collections.abc import Collection, Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

from msgspec import Struct

from exactmerge import failpoints
from exactmerge.errors import Damaged, Refused
from exactmerge.formats.api import Action
from exactmerge.formats.documents import decode, encode
from exactmerge.formats.pack import Header, digest
from exactmerge.rounds.archive.migration import OldNote, OldWitness
from exactmerge.rounds.archive.witness import Note, Witness
from exactmerge.rounds.state import books
from exactmerge.rounds.state.facts import LOG_ID, BlobId
from exactmerge.server.files import File, Files

T = TypeVar("T")

WITNESS, NOTE, LEFT, OLD_NOTE = "witness.json", "note.json", "left", "models.json"
SEQUELS, PRUNED = "note.log", "pruned.json"
CURRENT = "current"  # in place of a ledger's id, for the note that is not under `left/`

log = logging.getLogger(__name__)


class Report(Struct, frozen=True):
    """A node's answer to a recovery."""

    witness: Witness
    notes: dict[str, Witness]  # where each of its notes stands
    is_stuck: bool = False  # It runs, and cannot use the ledger.
    unreadable: list[str] = []  # its other notes, in words
    missed_by: str = ""  # the id of a ledger that it stays out of, though it has passed on all that this needs


def _lines(value: object) -> bytes:
    text = value.encoded() if isinstance(value, Note) else encode(value)
    return b"\n".join((text, digest(text).encode()))


class Folder:
    def __init__(self, files: Files, path: Path) -> None:
        self._files, self.path = files, path
        self._sequels: File | None = None

    def load(self, name: str, kind: type[T]) -> T | None:
        path = self.path / name
        try:
            text, _, checksum = self._files.read_whole(path).partition(b"\n")
            if checksum.rstrip() != digest(text).encode():
                raise Refused(f"{path} does not match its hash")
            return decode(text, kind, str(path))
        except FileNotFoundError:
            return None
        except Refused as error:  # As with an empty disk, the other nodes still remember.
            log.warning("going on without a memory of the ledger: %s", error)
            return None

    def save(self, name: str, value: object) -> int:
        """Returns the size."""
        self._files.write_reserved(self.path / name, lines := _lines(value))
        if name == NOTE:
            self._sequels = None
            self._files.remove(self.path / SEQUELS)
        return len(lines)

    def append(self, sequel: Note) -> int:
        """To the note that was last saved. Returns the size. After a failure, a whole note must be saved first."""
        if self._sequels is None:
            self._sequels = self._files.create(self.path / SEQUELS)
            self._files.sync_folder(self.path)
        self._sequels.append([lines := _lines(sequel) + b"\n"])
        self._sequels.sync()
        return len(lines)

    def _note_in(self, folder: str) -> Note | None:
        try:  # First, since a running node removes them once the note has them.
            lines = self._files.read_whole(self.path / folder / SEQUELS).split(b"\n")
        except FileNotFoundError:
            lines = []
        whole = (
            text for text, checksum in zip(lines[::2], lines[1::2], strict=False) if checksum == digest(text).encode()
        )
        note = self.load(f"{folder}/{NOTE}", Note)
        return note and note.followed_by(decode(text, Note, SEQUELS) for text in whole)

    def witness(self) -> Witness:
        witness = self.load(WITNESS, Witness)
        if witness and witness.format == 1 and (old := self.load(WITNESS, OldWitness)):
            return Witness(ledger=old.cluster or "", old=old)
        if witness is None and (note := self._note_in(".")):
            return Witness(ledger=note.seen.ledger, position=note.seen.position)
        return witness or Witness()

    def note(self, which: str) -> Note | None:
        if which != CURRENT:
            return self._note_in(f"{LEFT}/{which}") if which in self.left() else None
        if note := self._note_in("."):
            return note
        return Note.of(old.view()) if (old := self.load(OLD_NOTE, OldNote)) else None

    def notes(self) -> Iterator[tuple[str, Note | str]]:
        """Each note, or why it cannot be read."""
        for which in (CURRENT, *self.left()):
            try:
                if note := self.note(which):
                    yield which, note
            except OSError as error:
                folder = self.path if which == CURRENT else self.path / LEFT / which
                yield which, f"{folder / NOTE} cannot be read ({error.strerror})"

    def report(self, witness: Witness) -> Report:
        report = Report(witness, {})
        for which, note in self.notes():
            if isinstance(note, Note):
                report.notes[which] = note.seen
            else:
                report.unreadable.append(note)
        return report

    def left(self) -> list[str]:
        return self._names(self.path / LEFT)

    def _blob_folders(self) -> list[Path]:
        return [self.path / "blobs", *(self.path / LEFT / which for which in self.left())]

    def blobs(self) -> set[str]:
        return {name for folder in self._blob_folders() for name in self._names(folder)}

    def log_volume(self, name: str) -> list[Action]:
        """The lines in this blob, of any history. There are none unless it is a whole volume of the log."""
        for folder in self._blob_folders():
            with suppress(ValueError, FileNotFoundError, Damaged):
                if (blob := BlobId.parse(name)).model_id == LOG_ID:
                    header = Header.parse(data := self._files.read_whole(folder / str(blob)), blob.hash)
                    (rows,) = header.split(data[len(header.raw) :], [0])
                    return [decode(bytes(value), Action, "a line of the log") for _, value in books.rows_in(rows)]
        return []

    def _names(self, folder: Path) -> list[str]:
        return sorted(self._files.names(folder)) if self._files.exists(folder) else []

    def _link(self, source: Path, target: Path, names: Iterable[str]) -> None:
        for name in names:
            with suppress(FileExistsError, FileNotFoundError):
                self._files.link(source / name, target / name)
        self._files.sync_folder(target)

    def leave(self, which: str, blobs: Iterable[str]) -> None:
        """Safe to repeat."""
        files, kept = self._files, self.path / LEFT / which
        files.make_folder(kept)
        files.sync_folder(kept.parent)
        files.sync_folder(self.path)
        if files.exists(self.path / NOTE) and not files.exists(kept / NOTE):
            if files.exists(self.path / SEQUELS):
                files.rename(self.path / SEQUELS, kept / SEQUELS)
            files.rename(self.path / NOTE, kept / NOTE)
        self._link(self.path / "blobs", kept, blobs)

    def bring_back(self, blobs: set[str]) -> None:
        for kept in (self.path / LEFT / which for which in self.left()):
            self._link(kept, self.path / "blobs", blobs.intersection(self._names(kept)))

    def sift_left(self, deleted: Collection[str]) -> dict[BlobId, int]:
        """Removes the blobs of the models with these ids from `left/`, and returns the sizes of the others."""
        sizes = {}
        for kept in (self.path / LEFT / which for which in self.left()):
            for name in self._names(kept):
                with suppress(ValueError, FileNotFoundError):  # It is no blob, or is being pruned.
                    if (blob := BlobId.parse(name)).model_id in deleted:
                        self._files.remove(kept / name)
                    else:
                        sizes[blob] = self._files.size(kept / name)
        return sizes

    def prune(self) -> None:
        """The sweep spares the blobs of rounds that the model has not reached again, so the node is left a list."""
        in_blobs = set(self._names(self.path / "blobs"))
        paths = [kept / name for kept in self._blob_folders()[1:] for name in self._names(kept)]
        for path in paths:
            if path.name not in in_blobs:  # First, since the disk may be full. The others take no room of their own.
                with suppress(OSError):  # Whatever stays in the end is refused below.
                    self._files.remove(path)
        if names := in_blobs.intersection(path.name for path in paths):
            failpoints.reach("before_pruned_listed")
            self.save(PRUNED, sorted(names | self.pruned()))
        self._files.remove_folder(self.path / LEFT)
        if self._files.exists(self.path / LEFT):
            raise Refused(f"{self.path / LEFT} could not be deleted")

    def pruned(self) -> set[str]:
        return self.load(PRUNED, set[str]) or set()

    def discard(self, name: str) -> None:
        for each in (f".{name}.spare", name):
            self._files.remove(self.path / each)

    def retire_old_note(self, old: OldNote, blobs: Iterable[str]) -> None:
        if old.left or old.rivals:
            note = Note.of(old.view())
            self.save(f"{LEFT}/{note.seen.ledger}/{NOTE}", note)
            self.leave(note.seen.ledger, blobs)
        self.discard(OLD_NOTE)
