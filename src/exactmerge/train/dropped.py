"""Keeps a checkpoint from bringing back late work that was dropped because records may have been withdrawn."""

from pathlib import Path

from exactmerge.checkpoints.stamp import Stamp
from exactmerge.client.files import disk_errors, write_whole
from exactmerge.verify import proofs

FILE = Path(".exactmerge", "dropped-trainings")
RESUMED = (
    "this round goes on from a checkpoint saved before this site's late work was dropped, and may hold steps on "
    "withdrawn records. Delete that checkpoint, and train the round again"
)


def note(work: Path, stamp: Stamp) -> None:
    """Every training that has saved a state on this version so far, also before a restart."""
    trainings = {proof.training for proof in proofs.known(stamp, work)}
    with disk_errors(work / FILE, "the note of dropped work"):
        write_whole(work / FILE, [" ".join(sorted(trainings)).encode()])


def has(work: Path, training: str) -> bool:
    with disk_errors(path := work / FILE, "the note of dropped work"):
        return path.exists() and training.encode() in path.read_bytes().split()
