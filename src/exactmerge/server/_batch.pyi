from collections.abc import Sequence

from exactmerge.formats.pack import Buffer

def join(pieces: Sequence[Buffer], /) -> bytes:
    """Like `b"".join`, which holds the lock if any piece is a view."""

def create_synced(files: tuple[tuple[bytes, bytes], ...], /) -> None:
    """Each is a new path and its contents. After an OSError, any of them may exist."""

def memory_file() -> int:
    """Like `os.memfd_create`, which Pythons that are built for an old glibc lack, as conda's are."""
