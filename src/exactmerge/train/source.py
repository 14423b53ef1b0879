"""A file of records that may change while `train` runs, as when a patient opts out."""

import hashlib
import logging
from collections.abc import Callable, Collection
from contextlib import suppress
from pathlib import Path

from exactmerge.errors import Refused
from exactmerge.limits import MIB
from exactmerge.train.records import FILE_BYTES, Record, read_records

log = logging.getLogger(__name__)


class Withdrawn(Refused):
    """Work holds steps on a record that is no longer in the file."""


class Source:
    def __init__(self, path: Path, field: str | None = None, ignore: Collection[str] = ()) -> None:
        self.path, self._field, self._ignore = path.expanduser(), field, ignore
        self._is_pipe = self.path.exists() and not self.path.is_file()  # It can be read only once.
        self._digest: bytes | None = None
        self._size = 0  # once it had been read
        self.records: list[Record] = []

    def changed(self) -> list[Record] | None:
        """The records as they are now, unless they are those in `records`. Only one process of a site may ask."""
        before, self._digest = self._digest, self._look()
        if self.records and (self._is_pipe or (self._digest is not None and self._digest == before)):
            return None
        records = read_records(self.path, self._field, self._ignore)
        with suppress(OSError):
            self._size = self.path.stat().st_size
        return records

    def take(self, records: list[Record] | None) -> bool:
        """What `changed` gave, in this process or another. True if there was a change."""
        if records is not None:
            log.info("read %d records from %s", len(records), self.path)
            self.records = records
        return records is not None

    def lacks_any(self, records: list[Record]) -> bool:
        return records is not self.records and not _has_all(self.records, records)

    def guard(self) -> Callable[[], None]:
        """Raises Withdrawn once the file lacks any of the present `records`. Any thread may call it."""
        records, digest, size = self.records, self._digest, self._size

        def check() -> None:
            if digest and self._begins_with(digest, size):  # What is being appended may be half written.
                return
            if self._look() != digest and not _has_all(read_records(self.path, self._field, self._ignore), records):
                raise Withdrawn(f"records were removed from {self.path}, so the work on them is not sent")

        return check

    def _begins_with(self, digest: bytes, size: int) -> bool:
        start = hashlib.sha256()
        with suppress(OSError), self.path.open("rb") as file:
            while block := file.read(min(MIB, size - file.tell())):
                start.update(block)
        return start.digest() == digest

    def _look(self) -> bytes | None:
        """None for a file that `read_records` will refuse, or for a pipe."""
        try:
            if self._is_pipe or self.path.stat().st_size > FILE_BYTES:
                return None
            with self.path.open("rb") as file:
                return hashlib.file_digest(file, "sha256").digest()
        except OSError:
            return None


def _has_all(records: list[Record], wanted: list[Record]) -> bool:
    return set(map(_content, records)).issuperset(map(_content, wanted))


def _content(record: Record) -> str:
    return record if isinstance(record, str) else repr((record.messages, record.untrained))
