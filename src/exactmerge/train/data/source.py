"""A file of records that may change while `train` runs, as when a patient opts out."""

import hashlib
import logging
import os
from collections import Counter
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from exactmerge.client.site.push.basis import Basis, Withdrawn
from exactmerge.errors import Refused
from exactmerge.train.data.records import FILE_BYTES, Labelled, Record, read_records

log = logging.getLogger(__name__)

HASH_BYTES = 8


class BadRecords(Refused):
    """Only the site can mend it. The admin hears that much, and nothing of the message."""


@contextmanager
def blaming_records() -> Iterator[None]:
    try:
        yield
    except Refused as refusal:
        raise BadRecords(str(refusal), refusal.code) from refusal


class Source:
    def __init__(self, path: Path, field: str | None = None, ignore: Collection[str] = (), lines: bool = False) -> None:
        self.path, self._reading = path.expanduser(), (field, ignore, lines)
        self._is_pipe = self.path.exists() and not self.path.is_file()  # It can be read only once.
        self._digest: bytes | None = None
        self._size = 0  # once it had been read
        self._hashes = b""
        self._left_out_a_line = False
        self._has_rested = False  # whether a training has passed since the file last changed
        self._was_ended = True  # by a line break, when it was read
        self.records: list[Record] = []

    def changed(self) -> list[Record] | None:
        """The records as they are now, unless they are those in `records`. Only one process of a site may ask."""
        before, self._digest = self._digest, self._look()
        is_same = self._is_pipe or (self._digest is not None and self._digest == before)
        if self.records and is_same and not (self._left_out_a_line and self._has_rested):
            return None
        ended_at = self._size_if_ended()
        records, is_cut = self._read(self._hashes)
        with suppress(OSError):
            self._size = self.path.stat().st_size
        still_grows = self._left_out_a_line and records[: len(self.records)] == self.records
        is_being_written = not is_same and (still_grows or _continues_the_last(self.records, records))
        self._has_rested, self._was_ended = False, ended_at == self._size
        if not is_cut and is_being_written and not self._was_ended and len(records) > 1:
            records, is_cut = records[:-1], True  # Or the rest of it would count as an edit, in each round again.
        self._left_out_a_line = is_cut
        if is_cut:
            log.warning("the last line of %s may be half written, so it waits for a later round", self.path)
        return records

    def note_training(self) -> None:
        """Two reads may be only a moment apart. A file that is the same after a training or a scoring is at rest."""
        self._has_rested = True

    def take(self, records: list[Record] | None) -> bool:
        """What `changed` gave, in this process or another. True if there was a change."""
        if records is not None:
            log.info("read %d records from %s", len(records), self.path)
            self.records, self._hashes = records, _hashes(records)
        return records is not None

    def put_aside(self) -> None:
        """For a process that begins days later. It must not take what has changed since for a line being written."""
        if not self._is_pipe:
            self.records = []

    def lacks_any(self, records: list[Record]) -> bool:
        return records is not self.records and not _has_all(self._hashes, _hashes(records))

    def basis(self) -> Basis:
        """Of work on the present `records`."""
        return Basis(os.fsencode(self.path.absolute()), self._size, self._digest, self._hashes)

    def has(self, basis: Basis) -> bool | None:
        """Whether the file has all of those records now, or None if it is another batch. Any thread may ask."""
        if _has_all(self._hashes, basis.records) and basis.begins(self.path):  # The same file may be read otherwise.
            return True
        now = self.records if self._is_pipe else self._read(basis.records)[0]
        if _has_all(held := _hashes(now), basis.records):
            return True
        is_unrelated = not _each(held) & _each(basis.records) and not basis.begins(self.path)
        return None if is_unrelated and basis.is_in_its_file() else False

    def has_lost_any(self, basis: Basis) -> bool:
        """Without reading a file that has at most grown. A pipe cannot be read again, and so tells nothing."""
        return not (self._is_pipe or basis.begins(self.path)) and self.has(basis) is False

    def guard(self) -> Callable[[], None]:
        """Raises Withdrawn once the file lacks any of the present `records`."""
        basis = self.basis()

        def check() -> None:
            if not self.has(basis):
                raise Withdrawn(f"records were removed from {self.path}, so the work on them is not sent")

        return check

    @blaming_records()
    def _read(self, known: bytes) -> tuple[list[Record], bool]:
        """True if an unreadable last line is left out. That takes the `known` records before it, or the file is cut."""
        try:
            return read_records(self.path, *self._reading), False
        except Refused:
            if known and not self._is_pipe:
                with suppress(Refused):
                    records = read_records(self.path, *self._reading, ended_lines=True)
                    if _has_all(_hashes(records), known if self._was_ended else known[:-HASH_BYTES]):
                        return records, True
            raise

    def _size_if_ended(self) -> int | None:
        """None unless the file ends with a line break."""
        if self._digest is None:
            return None
        with suppress(OSError), self.path.open("rb") as file:
            file.seek(-1, os.SEEK_END)
            if file.read(1) in (b"\n", b"\r"):
                return file.tell()
        return None

    def _look(self) -> bytes | None:
        """None for a file that `read_records` will refuse, or for a pipe."""
        try:
            if self._is_pipe or self.path.stat().st_size > FILE_BYTES:
                return None
            with self.path.open("rb") as file:
                return hashlib.file_digest(file, "sha256").digest()
        except OSError:
            return None


def _continues_the_last(old: list[Record], new: list[Record]) -> bool:
    if not 0 < len(old) <= len(new):
        return False
    was, now = old[-1], new[len(old) - 1]
    return isinstance(was, str) and isinstance(now, str) and now != was and now.startswith(was)


def _has_all(held: bytes, wanted: bytes) -> bool:
    return held.startswith(wanted) or _each(held) >= _each(wanted)


def _each(hashes: bytes) -> Counter[bytes]:
    """Two patients' records can read alike."""
    return Counter(hashes[at : at + HASH_BYTES] for at in range(0, len(hashes), HASH_BYTES))


def _hashes(records: list[Record]) -> bytes:
    return b"".join(map(_hash, records))


def _hash(record: Record) -> bytes:
    content = ascii(record if isinstance(record, str) else (record.messages, record.tools, record.untrained))
    if isinstance(record, Labelled) and record.label:
        content += ascii(record.label)
    return hashlib.sha256(content.encode()).digest()[:HASH_BYTES]
