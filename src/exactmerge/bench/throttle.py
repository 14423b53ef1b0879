"""A program that lets its parent run for a share of the time, as a control group's quota would, but without root."""

import select
import sys
import time
from contextlib import suppress

import psutil

PERIOD_S = 0.04  # Well under what a paced link buffers.


def throttle(process: psutil.Process, share: float) -> None:
    """Until the standard input is closed."""
    print("ready", flush=True)
    while True:
        began = time.monotonic()
        if select.select([sys.stdin], [], [], share * PERIOD_S)[0]:
            return
        process.suspend()
        try:
            ran_s = min(time.monotonic() - began, PERIOD_S)
            time.sleep(ran_s * (1 - share) / share)
        finally:
            process.resume()


if __name__ == "__main__":
    with suppress(psutil.NoSuchProcess):
        throttle(psutil.Process(int(sys.argv[1])), float(sys.argv[2]))
