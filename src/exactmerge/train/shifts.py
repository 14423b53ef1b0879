"""`train --hours` trains in a new process each day, since only a process's end frees all of a GPU's memory.

The process that stays never imports torch. See journal/unattended-sites.md.
"""

import contextlib
import dataclasses
import logging
import multiprocessing
import os
import signal
import threading
import time
from collections.abc import Callable
from datetime import datetime
from multiprocessing.connection import Connection
from typing import Any

from exactmerge.client.site.site import Site
from exactmerge.errors import ExactMergeError
from exactmerge.formats.api import Latest
from exactmerge.train import troubles
from exactmerge.train.hours import Hours
from exactmerge.train.options import SHIFT, Options, Report
from exactmerge.train.stopping import GRACE_S, Stop, Terminated

log = logging.getLogger(__name__)

LOOK_S = 0.5
KILL_AFTER_S = GRACE_S + 8

Work = Callable[[Options, Report], None]  # It is pickled.


def is_on(hours: Hours) -> bool:
    return hours.contain(datetime.now())


def work_in_shifts(site: Site, hours: Hours, options: Options, work: Work, report: Report) -> None:
    done, stop = 0, Stop()

    def count(result: dict[str, Any]) -> None:
        nonlocal done
        done += options.epsilon is None  # A private site's rounds are counted in its budget.
        report(result)

    def rest() -> Latest:
        return troubles.watch(site, lambda now: is_on(hours) or options.is_over(now))

    with stop.on_sigterm():
        while done != options.rounds:
            if not is_on(hours):
                log.info("waiting for the hours %s", hours)
                site.transport.presence.say("off_hours")
                if options.is_over(troubles.following(site, rest)):
                    break
            left = dataclasses.replace(options, rounds=options.rounds and options.rounds - done)
            with stop.deferred():
                if _shift(work, left, hours, count, stop):
                    return
        troubles.tell(site, "finished")


def _shift(work: Work, options: Options, hours: Hours, report: Report, stop: Stop) -> bool:
    """True if the work has come to its own end."""
    context = multiprocessing.get_context("spawn")
    ours, theirs = context.Pipe(duplex=False)
    process = context.Process(target=_work, args=(work, options, hours.day_of(datetime.now()), theirs))
    process.start()
    theirs.close()

    def hear_until(is_over: Callable[[], bool]) -> bool:
        """False if the process has ended first."""
        with contextlib.suppress(EOFError):
            while not is_over():
                if ours.poll(LOOK_S):
                    if isinstance(told := ours.recv(), Exception):
                        raise told
                    report(told)
            return True
        return False

    try:
        if was_cut := hear_until(lambda: stop.is_asked or not is_on(hours)):
            process.terminate()
            limit = time.monotonic() + KILL_AFTER_S
            if hear_until(lambda: time.monotonic() > limit):
                process.kill()
    except BaseException:
        process.terminate()
        raise
    finally:
        process.join(KILL_AFTER_S)
        process.kill()
        process.join()
        ours.close()
    if process.exitcode and not (was_cut or stop.is_asked):
        raise ExactMergeError(f"the process that trains has ended with the status {process.exitcode}")
    return process.exitcode == 0


def _work(work: Work, options: Options, day: str, parent: Connection) -> None:
    os.environ[SHIFT] = day
    threading.Thread(target=_end_with_parent, daemon=True).start()
    try:
        work(options, parent.send)
    except KeyboardInterrupt as interruption:
        raise SystemExit(143 if isinstance(interruption, Terminated) else 130) from None
    except (ExactMergeError, OSError) as error:
        parent.send(error)


def _end_with_parent() -> None:
    if parent := multiprocessing.parent_process():
        parent.join()
        os.kill(os.getpid(), signal.SIGTERM)
