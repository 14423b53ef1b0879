"""Where the loop of a node of your own spends its time: python journal/code/loop_waits.py PID SECONDS

It reads the kernel's word on that one thread, so the node is not slowed. Linux on x86-64 only.
"""

import sys
import time
from collections import Counter
from pathlib import Path

CALLS = {"202": "waiting for a lock", "232": "idle", "281": "idle", "running": "running or waiting for a core"}

if __name__ == "__main__":
    state, end = Path(f"/proc/{int(sys.argv[1])}/syscall"), time.monotonic() + float(sys.argv[2])
    samples = Counter[str]()
    while time.monotonic() < end:
        samples[CALLS.get(state.read_text().split()[0], "in other calls")] += 1
        time.sleep(0.002)
    for what, count in samples.most_common():
        print(f"{count / samples.total():4.0%} {what}")
