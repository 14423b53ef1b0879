"""Keeps a checkpoint from bringing back late work that was dropped because records may have been withdrawn."""

from collections.abc import Iterable
from pathlib import Path

from exactmerge.client.files import disk_errors, write_whole
from exactmerge.errors import Refused
from exactmerge.verify import proofs

FILE = Path(".exactmerge", "dropped-trainings")
REASON = (
    "it goes back to a state from before this site's late work was dropped, and may hold steps on withdrawn records"
)


def note(work: Path, under_way: Iterable[str]) -> None:
    """The trainings that may still save a state, and all that have, also before a restart or on an earlier version."""
    trainings = {*_noted(work), *under_way, *(proof.training for proof in (*proofs.logged(work), *proofs.recent))}
    with disk_errors(work / FILE, "the note of dropped work"):
        write_whole(work / FILE, [" ".join(sorted(trainings)).encode()])


def has(work: Path, training: str) -> bool:
    return training in _noted(work)


def _noted(work: Path) -> list[str]:
    with disk_errors(path := work / FILE, "the note of dropped work"):
        return path.read_text(errors="replace").split() if path.exists() else []


def check(work: Path, training: str) -> None:
    if has(work, training):
        raise Refused(f"this adapter is not sent: {REASON}. Delete that checkpoint, and train again", "wrong_start")
