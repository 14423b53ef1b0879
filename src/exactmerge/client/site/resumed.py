"""Whether a Trainer made an adapter by resuming an earlier round's checkpoint, as far as its output_dir shows.

Only resuming reads a checkpoint's scheduler and not its arguments. A copy or a backup reads both.
"""

import contextlib
import glob
from pathlib import Path

from exactmerge.arithmetic.types import FLOATS
from exactmerge.checkpoints.copies import same_values
from exactmerge.checkpoints.starting import ADAPTER_WEIGHTS
from exactmerge.checkpoints.tensorfile import TensorFile
from exactmerge.client.site.history import History
from exactmerge.errors import Refused

SCHEDULER, ARGUMENTS = "scheduler.pt", "training_args.bin"
CHECKPOINTS = "checkpoint-*"


def check_not_resumed(adapter: Path, history: History, version: int) -> None:
    """The output_dir may be the adapter's folder, any around it, or one beside it."""
    if not (pulled_ns := min((pull.at_ns for pull in history.pulls if pull.version == version), default=None)):
        return
    around = adapter.resolve().parents
    places = [(folder, CHECKPOINTS) for folder in around] + [(folder, f"*/{CHECKPOINTS}") for folder in around[:1]]
    # Unlike Path.glob, this passes over a neighbour that is deleted meanwhile, as they often are in /tmp.
    for checkpoint in (folder / name for folder, pattern in places for name in glob.glob(pattern, root_dir=folder)):
        with contextlib.suppress(OSError):  # It is no Trainer's, or another user's, or has been deleted meanwhile.
            scheduler, arguments = ((checkpoint / name).stat() for name in (SCHEDULER, ARGUMENTS))
            held = history.held_at(scheduler.st_mtime_ns)
            was_resumed = arguments.st_atime_ns < pulled_ns <= scheduler.st_atime_ns
            if held and held.version < version and was_resumed and _came_after(adapter, checkpoint):
                raise Refused(
                    f"the Trainer resumed {checkpoint}, which it had saved from version {held.version}, so that update "
                    "would count again. Train again with an empty output_dir. Only if this adapter was begun afresh "
                    "after that, push with --assume-start (assume_start=True)",
                    "wrong_start",
                )


def _came_after(adapter: Path, resumed: Path) -> bool:
    """Whether the adapter is a checkpoint of the same output_dir, saved since that one was read."""
    read_ns = (resumed / SCHEDULER).stat().st_atime_ns
    later = (
        path for path in resumed.parent.glob(f"{CHECKPOINTS}/{ADAPTER_WEIGHTS}") if path.stat().st_mtime_ns >= read_ns
    )
    return any(_is_copy(adapter / ADAPTER_WEIGHTS, path) for path in later)


def _is_copy(path: Path, source: Path) -> bool:
    """In any dtype. False if either cannot be read, as when a kill cut a checkpoint short."""
    try:
        copy, saved = TensorFile(path), TensorFile(source)
    except Refused:
        return False
    shapes, others = (
        {key: entry.shape for key, entry in file.entries.items() if entry.size and entry.dtype in FLOATS}
        for file in (copy, saved)
    )
    return shapes == others and all(same_values(copy.floats(key), saved.floats(key)) for key in shapes)
