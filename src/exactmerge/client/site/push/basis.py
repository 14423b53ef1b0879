"""The records that an upload of `train` holds steps on. See journal/bugs/resend-holds-removed-records.md."""

import hashlib
import os
from contextlib import suppress
from pathlib import Path

from exactmerge.errors import ExactMergeError, Refused
from exactmerge.formats.documents import Document
from exactmerge.limits import MIB


class Withdrawn(Refused):
    """Work holds steps on a record that is no longer in the file."""


class Unjudged(ExactMergeError):
    """This call cannot tell whether an upload's records are all there, though a later one may."""


class Basis(Document, frozen=True):
    path: bytes
    size: int  # of the file, once it had been read
    digest: bytes | None  # of the file before it was read; None for a pipe
    records: bytes  # a short hash of each

    def begins(self, path: Path) -> bool:
        """Whether the file has at most gained lines. What is being appended may be half written."""
        start, seam = hashlib.sha256(), b""
        with suppress(OSError):
            if self.digest and path.is_file():
                with path.open("rb") as file:
                    while block := file.read(min(MIB, self.size - file.tell())):
                        start.update(block)
                    file.seek(max(0, self.size - 1))
                    seam = file.read(2)
        return start.digest() == self.digest and len(seam.strip(b"\r\n")) < 2

    def is_in_its_file(self) -> bool | None:
        """None if the file was rewritten, since only `train` can read records."""
        return self.begins(Path(os.fsdecode(self.path))) or None
