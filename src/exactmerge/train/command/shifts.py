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

from exactmerge.client.site.site import Site
from exactmerge.errors import ExactMergeError, Refused
from exactmerge.formats.api import Latest
from exactmerge.train.command import locks, recoverable_refusals
from exactmerge.train.command.hours import Hours
from exactmerge.train.command.options import SHIFT, Options, Report
from exactmerge.train.command.stopping import GRACE_S, Stop, Terminated
from exactmerge.train.command.tally import Tally
from exactmerge.train.patience import patiently

log = logging.getLogger(__name__)

LOOK_S = 0.5
KILL_AFTER_S = GRACE_S + 8

Work = Callable[[Options, Report, Tally], None]  # It is pickled.


def is_on(hours: Hours) -> bool:
    return hours.contain(datetime.now())


def work_in_shifts(site: Site, hours: Hours, options: Options, work: Work, report: Report) -> None:
    tally, stop, has_ended = Tally(), Stop(), False

    def rest() -> Latest:
        return recoverable_refusals.watch(site, lambda now: is_on(hours) or options.is_over(now))

    leads = int(os.environ.get("RANK", 0)) == 0
    with stop.on_sigterm(), locks.alone_in(site.workspace.folder, locks.COMMAND) if leads else contextlib.nullcontext():
        while not options.has_had(tally.rounds):
            if not is_on(hours):
                log.info("waiting for the hours %s", hours)
                site.transport.presence.say("off_hours")
                if options.is_over(latest := recoverable_refusals.following(site, rest)):
                    has_ended = latest.ended
                    break
            with stop.deferred():
                if _shift(work, options, hours, report, tally, stop):
                    return
        try:
            if not has_ended:
                tally.check(lambda: patiently(site.latest))
        except Refused:
            recoverable_refusals.tell(site, "stopped", "failed")
            raise
        recoverable_refusals.tell(site, "finished")


def _shift(work: Work, options: Options, hours: Hours, report: Report, tally: Tally, stop: Stop) -> bool:
    """True if the work has come to its own end."""
    context = multiprocessing.get_context("spawn")
    ours, theirs = context.Pipe(duplex=False)
    process = context.Process(target=_work, args=(work, options, tally, hours.day_of(datetime.now()), theirs))
    process.start()
    theirs.close()

    def hear_until(is_over: Callable[[], bool]) -> bool:
        """False if the process has ended first."""
        with contextlib.suppress(EOFError):
            while not is_over():
                if ours.poll(LOOK_S):
                    if isinstance(told := ours.recv(), Exception):
                        raise told
                    if isinstance(told, bool):
                        tally.add(told)
                    else:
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


def _work(work: Work, options: Options, tally: Tally, day: str, parent: Connection) -> None:
    os.environ[SHIFT] = day
    threading.Thread(target=_end_with_parent, daemon=True).start()
    try:
        work(options, parent.send, dataclasses.replace(tally, tell=parent.send))
    except KeyboardInterrupt as interruption:
        raise SystemExit(143 if isinstance(interruption, Terminated) else 130) from None
    except (ExactMergeError, OSError) as error:
        parent.send(error)


def _end_with_parent() -> None:
    if parent := multiprocessing.parent_process():
        parent.join()
        os.kill(os.getpid(), signal.SIGTERM)
