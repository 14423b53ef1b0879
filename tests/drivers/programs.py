"""Starts, pauses and kills real programs, with whatever they have started."""

import signal
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil

ROOT = Path(__file__).resolve().parents[2]
# The kernel removes every process, link, mount and loop device of these namespaces when their first process ends.
ISOLATE = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
END_S = 90.0


def run(*command: object, **options) -> str:
    result = subprocess.run([str(word) for word in command], capture_output=True, text=True, **options)
    if result.returncode:
        raise RuntimeError(f"{command} exited with {result.returncode}: {result.stdout[-1500:]}{result.stderr[-1500:]}")
    return result.stdout


def wait_until(condition: Callable[[], object], seconds: float, interval_s: float = 0.05) -> bool:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_s)
    return True


def _ended(process: psutil.Process) -> bool:
    try:
        return process.status() == psutil.STATUS_ZOMBIE and process.num_threads() == 1
    except psutil.NoSuchProcess:
        return True


def is_stopped(process: psutil.Process) -> bool:
    """Whether none of its threads runs any more."""
    states = set()
    with suppress(psutil.NoSuchProcess):
        for thread in process.threads():
            with suppress(psutil.NoSuchProcess):
                states.add(psutil.Process(thread.id).status())
    return states <= {psutil.STATUS_STOPPED, psutil.STATUS_ZOMBIE}


class Program:
    """`options` are those of `subprocess.Popen`."""

    def __init__(self, command: Sequence[object], log: Path, **options: object) -> None:
        self.command, self.log, self._options = list(command), log, options
        self.process: subprocess.Popen | None = None

    @property
    def running(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def start(self, *arguments: str) -> None:
        with self.log.open("ab") as log:
            self.process = subprocess.Popen([*self.command, *arguments], stdout=log, stderr=log, **self._options)

    def send(self, number: signal.Signals) -> list[psutil.Process]:
        family = []
        if self.running:
            with suppress(psutil.NoSuchProcess):
                parent = psutil.Process(self.process.pid)
                parent.suspend()  # so that it starts no child that the list would miss
                family = [*parent.children(recursive=True), parent]
        for process in family:
            with suppress(psutil.NoSuchProcess):
                process.send_signal(number)
        return family

    def kill(self) -> None:
        family = self.send(signal.SIGKILL)
        wait_until(lambda: all(map(_ended, family)), END_S, 0.005)
        if self.process:
            self.process.wait()
        self.process = None


def stop(programs: Sequence[Program]) -> list[Program]:
    """Returns those that were running."""
    return [program for program in programs if program.send(signal.SIGSTOP)]


def kill(programs: Sequence[Program]) -> None:
    """All stop before any dies, so none sees another go."""
    stop(programs)
    for program in programs:
        program.kill()


@contextmanager
def paused(programs: Sequence[Program]) -> Iterator[list[Program]]:
    yield stop(programs)
    for program in programs:
        program.send(signal.SIGCONT)
