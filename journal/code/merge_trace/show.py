"""For the last merge in a trace: each step's seconds, and how many were under way in each sixteenth of the time."""

import sys
from collections import defaultdict
from pathlib import Path

PARTS, QUIET_S = 16, 3.0

steps = [(name, *map(float, rest)) for name, *rest in map(str.split, Path(sys.argv[1]).read_text().splitlines())]
first = last = max(end for name, _, end, *_ in steps if name == "recording")
for began in sorted((began for name, began, *_ in steps if name in ("reading", "recording")), reverse=True):
    first = began if 0 < first - began < QUIET_S else first
part_s, by_name = (last - first) / PARTS, defaultdict(list)
for name, began, end, user_s, kernel_s in steps:
    if end > first and began < last:
        by_name[name].append(((began - first) / part_s, (end - first) / part_s, user_s, kernel_s))
print(f"{last - first:.2f} s")
for name, own in by_name.items():
    counts = [sum(max(0, min(end, at + 1) - max(began, at)) for began, end, *_ in own) for at in range(PARTS)]
    user_s, kernel_s = sum(step[2] for step in own), sum(step[3] for step in own)
    line = " ".join(f"{count:.0f}" for count in counts)
    print(f"{name} x{len(own)} {sum(counts) * part_s:.1f} s, CPU {user_s:.1f}+{kernel_s:.1f}: {line}")
