"""A file of records that may change while `train` runs, as when a patient opts out."""

import hashlib
from collections.abc import Collection
from pathlib import Path

from exactmerge.train.records import FILE_BYTES, Record, read_records


class Source:
    def __init__(self, path: Path, field: str | None = None, ignore: Collection[str] = ()) -> None:
        self.path, self._field, self._ignore = path.expanduser(), field, ignore
        self._is_pipe = self.path.exists() and not self.path.is_file()  # It can be read only once.
        self._digest = self._look()
        self.records = read_records(self.path, field, ignore)

    def changed(self) -> list[Record] | None:
        """The records as they are now, unless the file is as it was at the last look."""
        before, self._digest = self._digest, self._look()
        if self._is_pipe or (self._digest is not None and self._digest == before):
            return None
        return read_records(self.path, self._field, self._ignore)

    def _look(self) -> bytes | None:
        """None for a file that `read_records` will refuse, or for a pipe."""
        try:
            if self._is_pipe or self.path.stat().st_size > FILE_BYTES:
                return None
            with self.path.open("rb") as file:
                return hashlib.file_digest(file, "sha256").digest()
        except OSError:
            return None
