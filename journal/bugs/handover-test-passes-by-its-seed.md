# A test of moving sums passed only by its seed

**Found by:** a full run of CI. The round took 79.9 s with moves and 80.5 s without, and the limit was 0.85 of that. Its results were right.

**Cause:** The test compared moves with repeats, which stayed on in both runs. By the seed, the healthy nodes fall idle after 40 to 65 s, which we did not trace. If that is late, the slow node has added 3 uploads of 12, and to begin again costs little more than to go on. Any change to the nodes draws the seed anew.

**Fix:** Both runs now have no repeats. The ratio is then 0.62 to 0.74 on six seeds, with whole matrices and with cut ones, and the limit stays. The cases with faults keep their repeats, and must end within 1.5 times the run without either, where it was twice the run with repeats.

So against repeats, moves gained from nothing to a third in this scene.

On another seed the test's own probe failed, since it forbade a taker to offer any shard. It now forbids only those whose sums are arriving.
