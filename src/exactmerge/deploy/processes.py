"""Processes that outlive the command that started them, each known by a pid file."""

import ctypes
import os
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path

import psutil

from exactmerge.errors import Unavailable

STOP_GRACE_S = 10.0
PR_SET_PDEATHSIG = 1  # from linux/prctl.h


def start(command: Sequence[str], log: Path, pid_file: Path) -> None:
    log.parent.mkdir(exist_ok=True)
    with log.open("ab") as output:
        child = subprocess.Popen(
            command, stdin=subprocess.DEVNULL, stdout=output, stderr=output, cwd=log.parent, start_new_session=True
        )
    try:
        record(child.pid, pid_file)
    finally:
        # In a caller that lives on, a child that is never waited for would keep its pid after it is killed.
        threading.Thread(target=child.wait, daemon=True).start()


def ending_with_caller() -> Callable[[], None]:
    """For a child to run before its program. It is then killed when the thread that started it ends."""
    prctl, parent = ctypes.CDLL(None).prctl, os.getpid()

    def arrange() -> None:
        prctl(PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))
        if os.getppid() != parent:
            os._exit(1)

    return arrange


def record(pid: int, pid_file: Path) -> None:
    """A process that cannot be recorded is killed, since nothing could find it later."""
    unfinished = pid_file.with_suffix(".new")
    with suppress(psutil.NoSuchProcess):
        process = psutil.Process(pid)
        try:
            pid_file.parent.mkdir(parents=True, exist_ok=True)
            unfinished.write_text(f"{pid}\n{_started_s(process)}\n")
            unfinished.replace(pid_file)
        except OSError as error:
            with suppress(psutil.NoSuchProcess):
                process.kill()
            raise Unavailable(f"cannot write {pid_file}, so its process was not started: {error.strerror}") from error


def find(pid_file: Path) -> psutil.Process | None:
    """The recorded process if it still runs. Its start time tells it from a later one with the same pid."""
    with suppress(FileNotFoundError, ValueError, psutil.Error):
        pid, started_s = pid_file.read_text().split()
        process = psutil.Process(int(pid))
        if abs(_started_s(process) - float(started_s)) < 0.005 and _runs(process):
            return process
    return None


def stop(pid_files: Sequence[Path], grace_s: float = STOP_GRACE_S) -> None:
    running = list(filter(None, map(find, pid_files)))
    for ask, wait_s in ((psutil.Process.terminate, grace_s), (psutil.Process.kill, STOP_GRACE_S)):
        for process in running:
            with suppress(psutil.NoSuchProcess):
                ask(process)
                process.resume()  # A stopped process acts on no signal but a kill.
        deadline_s = time.monotonic() + wait_s
        while (running := list(filter(_runs, running))) and time.monotonic() < deadline_s:
            time.sleep(0.01)
    if running:
        raise Unavailable(f"process {running[0].pid} does not end though it was killed; its disk may be stalled")


def last_lines(log: Path, count: int = 15) -> str:
    with log.open("rb") as file:
        file.seek(max(0, os.fstat(file.fileno()).st_size - 8192))
        return "\n".join(file.read().decode(errors="replace").splitlines()[-count:])


def _started_s(process: psutil.Process) -> float:
    """Since boot, so that setting the clock does not change it."""
    return float(process.create_time() - psutil.boot_time())


def _runs(process: psutil.Process) -> bool:
    try:
        # A killed process shows as a zombie while its other threads still hold its ports and files.
        return bool(process.is_running() and (process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1))
    except psutil.NoSuchProcess:
        return False
