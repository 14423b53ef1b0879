"""Which saved adapters a workspace has pushed, and into which rounds, so that a repeat is known after any pull."""

from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from blake3 import blake3
from msgspec import Struct

from exactmerge.checkpoints.adapter import checked_weights
from exactmerge.checkpoints.starting import ADAPTER_CONFIG
from exactmerge.client import files
from exactmerge.errors import Refused
from exactmerge.formats.documents import Document, encode

PUSHES_KEPT = 256
BLOCK_BYTES = 1 << 20


class Pushed(Struct, frozen=True):
    saved_as: str  # the digest of the adapter's files
    model_id: str
    site: str
    round: int
    adapter: str  # its `adapter_name`, which ends in the number of examples


class _Record(Document, frozen=True):
    pushes: tuple[Pushed, ...] = ()


def saved_digest(adapter: Path) -> str | None:
    """None if the folder holds no adapter or one that is too large, which reading it will explain."""
    with suppress(OSError, Refused):
        hasher = blake3()
        for path in (checked_weights(adapter), adapter / ADAPTER_CONFIG):
            with path.open("rb") as file:
                while block := file.read(BLOCK_BYTES):
                    hasher.update(block)
        return hasher.hexdigest()
    return None


class Pushes:
    """A push is noted before its first byte leaves, and forgotten only if it is refused."""

    def __init__(self, path: Path) -> None:
        self._path = path

    def of(self, saved_as: str | None, model_id: str, site: str, examples: int) -> list[Pushed]:
        """The latest first."""
        return [
            pushed
            for pushed in reversed(self._all())
            if (pushed.saved_as, pushed.model_id, pushed.site) == (saved_as, model_id, site)
            and pushed.adapter.endswith(f".{examples}")
        ]

    def before(self, round: int, model_id: str, site: str) -> list[Pushed]:
        """The latest last."""
        return [each for each in self._all() if (each.model_id, each.site) == (model_id, site) and each.round < round]

    def add(self, pushed: Pushed) -> None:
        self._change(lambda pushes: pushes if pushed in pushes else (*pushes, pushed)[-PUSHES_KEPT:])

    def remove(self, pushed: Pushed) -> None:
        self._change(lambda pushes: tuple(other for other in pushes if other != pushed))

    def _all(self) -> tuple[Pushed, ...]:
        return (files.read_document(self._path, _Record) or _Record()).pushes

    def _change(self, change: Callable[[tuple[Pushed, ...]], tuple[Pushed, ...]]) -> None:
        with files.locked(self._path.with_suffix(".lock")):
            if (after := change(before := self._all())) != before:
                files.write_whole(self._path, [encode(_Record(after))])
