"""The `exactmerge` command, with hours that end after each round and begin again at once."""

import itertools
import multiprocessing
import os
import sys
import threading
from pathlib import Path

from exactmerge.cli.main import run
from exactmerge.train.command import shifts
from exactmerge.train.command.hours import Hours

DUSK = Path(f"dusk-{os.environ['RANK']}")


def is_on(_):
    if not multiprocessing.active_children():
        DUSK.unlink(missing_ok=True)
    return not DUSK.exists()


if __name__ == "__main__":
    days = itertools.count()
    shifts.is_on, Hours.day_of = is_on, lambda *_: str(next(days))
    sys.exit(run(sys.argv[1:]))
else:  # a day's process
    from exactmerge.train.schedule import Schedule

    def after(schedule, last, real=Schedule._after):
        while last:
            DUSK.touch()
            threading.Event().wait(1)
        return real(schedule, last)

    Schedule._after = after
