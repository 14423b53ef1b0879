"""Writes to the SQLite ledger from a small process of its own.

A write holds a lock that every node needs. A node that was paused while it held that lock would stop them all.
"""

import fcntl
import pickle
import subprocess
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path
from typing import IO, Any, cast

from exactmerge.server.ledger.sqlite_tables import Tables

ROOT = Path(__file__).parents[3]  # From there the child imports this very package.
EXCUSED_S = 3.0  # after a slow write, in which the renewals that it has held up may still come

Call = tuple[Callable[[Tables], Any], float]  # and the monotonic time at which its caller gives up


class Writer:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._tables: Tables | None = None
        self._lately: list[tuple[float, float]] = []  # when each write was asked for, and when it ended

    def run(self, calls: Sequence[Call]) -> list[Any]:
        """All under one sync. Returns each call's result or exception."""
        asked_at = time.monotonic()
        try:
            with self._locked(), (tables := self._open()).transaction("IMMEDIATE"):
                results = [work(tables) if time.monotonic() < end_s else TimeoutError() for work, end_s in calls]
                # Last, so that a renewal which waited for the lock still counts.
                tables.expire(self._stalled_s(asked_at))
        except Exception as error:
            return [error] * len(calls)
        finally:
            self._lately = [times for times in self._lately if times[1] > asked_at - EXCUSED_S]
            self._lately.append((asked_at, time.monotonic()))
        return results

    def _stalled_s(self, asked_at: float) -> float:
        """The longest that a write has lately taken. No node could renew its lease meanwhile."""
        ended_s = [end - start for start, end in self._lately if end > asked_at - EXCUSED_S]
        return max([time.monotonic() - asked_at, *ended_s])

    def close(self) -> None:
        if self._tables:
            self._tables.close()

    @contextmanager
    def _locked(self) -> Iterator[None]:
        """Writers queue on a file lock, because SQLite's own lock can only be polled."""
        self._path.parent.mkdir(parents=True, exist_ok=True)
        with open(f"{self._path}.lock", "ab", buffering=0) as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            yield

    def _open(self) -> Tables:
        if self._tables is None:
            with ExitStack() as unprepared:
                tables = unprepared.enter_context(closing(Tables(self._path)))
                tables.prepare()
                unprepared.pop_all()
            self._tables = tables
        return self._tables


class WriterProcess:
    """A `Writer` in a child, which is started when it is needed and ends with its input."""

    def __init__(self, path: Path) -> None:
        self._command = [sys.executable, "-m", __name__, str(path.absolute())]
        self._child: subprocess.Popen[bytes] | None = None

    def run(self, calls: Sequence[Call]) -> list[Any]:
        if self._child is None:
            # In a session of its own, so that a signal to the node's process group does not pause it too.
            pipe = subprocess.PIPE
            self._child = subprocess.Popen(self._command, stdin=pipe, stdout=pipe, cwd=ROOT, start_new_session=True)
        try:
            _send(calls, cast(IO[bytes], self._child.stdin))
            return cast(list[Any], pickle.load(cast(IO[bytes], self._child.stdout)))
        except (EOFError, OSError, pickle.UnpicklingError) as error:
            self.close()
            raise OSError("its writing process has ended") from error

    def close(self) -> None:
        child, self._child = self._child, None
        if child:
            child.communicate()


def _send(value: object, pipe: IO[bytes]) -> None:
    pickle.dump(value, pipe)
    pipe.flush()


if __name__ == "__main__":
    with (
        suppress(EOFError, BrokenPipeError, pickle.UnpicklingError),  # The node has stopped, or was killed.
        closing(Writer(Path(sys.argv[1]))) as writer,
        open(sys.stdout.fileno(), "wb", closefd=False) as answers,
    ):
        while True:
            _send(writer.run(pickle.load(sys.stdin.buffer)), answers)
