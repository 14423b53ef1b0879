"""Keeps a second `train` out of a folder or a privacy budget."""

import contextlib
from collections.abc import Iterator
from pathlib import Path

from exactmerge.client import files
from exactmerge.errors import Refused

# With --hours, the command and the process that trains can each outlive the other.
COMMAND, TRAINER = ".train.lock", ".trainer.lock"


@contextlib.contextmanager
def alone(lock: Path, job: str, busy: str) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        with files.disk_errors(lock.parent, job):
            try:
                stack.enter_context(files.locked(lock, wait=False))
            except BlockingIOError:
                raise Refused(busy) from None
        yield


@contextlib.contextmanager
def alone_in(folder: Path, name: str) -> Iterator[None]:
    with files.disk_errors(folder, "this site"):
        folder.mkdir(parents=True, exist_ok=True)
    busy = f"another `train` is running in {folder}; give each its own folder with --dir"
    with alone(folder / name, "this site", busy):
        yield
