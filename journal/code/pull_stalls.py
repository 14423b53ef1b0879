"""`pull_timeline`, and where in the kernel the pull's threads wait for the disk. It needs root.

python -m journal.code.pull_stalls --matrices 224 --mbit 100 --sites pull
"""

import collections
import contextlib
import runpy
import subprocess
import time
from pathlib import Path


def waits(pid):
    for thread in Path(f"/proc/{pid}/task").glob("*"):
        with contextlib.suppress(OSError):
            if (thread / "stat").read_text().rpartition(") ")[2].startswith("D"):
                calls = [line.split()[1].partition("+")[0] for line in (thread / "stack").read_text().splitlines()]
                yield " in ".join(calls[:1] + calls[-3:-2])


def run(words, check, **options):
    pull = subprocess.Popen([*words[:2], "journal.code.pull_timeline", *words[3:]], **options)
    seconds, last = collections.Counter(), time.monotonic()
    while pull.poll() is None:
        time.sleep(0.02)
        step, last = time.monotonic() - last, time.monotonic()
        for wait in waits(pull.pid):
            seconds[wait] += step
    if check and pull.returncode:
        raise subprocess.CalledProcessError(pull.returncode, words)
    print("  " + "; ".join(f"{spent:.1f} s {wait}" for wait, spent in seconds.most_common(4)))


if __name__ == "__main__":
    subprocess.run = run
    runpy.run_module("benchmarks.pull", run_name="__main__", alter_sys=True)
