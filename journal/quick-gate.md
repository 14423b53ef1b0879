# A quicker gate

**The problem.** `.ci/run` took 33 minutes on 32 cores, of which `make test` took 20. Its stages ran in series, and the tests had 10 workers.
The goal was 12 minutes, with no assertion, seed, limit or workload changed.

**A wrong guess.** We took the suite for one that mostly waits, so that more workers would be enough. With 20 workers for the real clusters and 16
at a low priority for the rest, beside other work, over 200 threads were ready to run. After 21 minutes it had not ended, and four fault and ledger tests
had failed. The suite is bound by the cores, and part of their time was waste:

| Waste | Seen | Change |
|---|---|---|
| Each import of numpy starts a BLAS thread for each core, and they spin before they sleep | 0.62 CPU s an import, against 0.16 | `OPENBLAS_THREAD_TIMEOUT=4`, and a passive OpenMP. The number of threads stays |
| Where `PYTHONDONTWRITEBYTECODE` is set, every node and command compiles the source again | 1.76 CPU s to import a node, against 1.49 | The Makefile unsets it |
| One file finished matrices with 32 BLAS threads, where a node has one | 376 s for one test, on a busy machine | One thread |
| The native modules were compiled in turn, in each of the builds | 151 CPU s with the sanitizers, of which one file takes 106 | In parallel |

Each of those figures is from one run on a busy machine.

**The order of work.**

- The stages run side by side, once the environment is installed. Packaging has its own environment, so that pip changes none that tests are using.
- The simulator has its own clock, so it runs in the scheduler's idle class and takes what the real clusters leave. We first tried `nice` for all pure tests.
  But Hypothesis and the limit on a pattern's time go by the wall clock, so those tests keep the normal priority.
- `--dist worksteal` deals each worker an equal run of the tests, which keeps a module and its cluster together. Tests marked `long` go to the fronts of those runs.

**Not built.** Caching the Pythons and the earlier releases gains nothing in a fresh clone. Trying the last seed that caught a planted bug first would need
a stored seed that every change to the nodes outdates. One cluster for each worker would let one test's damage fail another.

**The result.** Beside other work that took about half of the cores, the gate took 18.5 minutes. It now also runs the ledger's tests on etcd 3.5.
Alone on 32 cores, `f0f010a` took 13.2 minutes, so the goal of 12 is missed. Installing takes about three minutes on one core, and all cores are busy for the rest.

Two of the ledger's tests failed in that run, and we had first blamed a slow machine for such failures. Both failed on a quiet one too.

- A compaction got 2 s, which is too little whenever the same members have run the test of a very large round.
- etcd 3.5 serves its newest write from memory, so damage to its file did not show. Our first mend wrote another key before each try. That moved the file's pages
  under the test's own write, and 4 of 48 runs then damaged a wrong byte. Now the file is at rest first, and 144 of 144 runs passed.

**Two stages.** The gate then failed twice on another machine, both times by [a race](races.md) in the ledger's tests, which ran beside the builds of the wheels.
Those write gigabytes, and under a load of 100 we saw a sync take 3.4 s, which is longer than a lease. The builds now go first. That costs minutes, and we prefer a result that can be trusted.

**Filling the first stage.** Two stages took 25 minutes, and the cores were nearly idle for the first 11. The sanitized build now runs beside the install,
the installed files are compiled on all cores, the sanitized tests have 12 workers for 4, and the simulator starts as soon as it can.
Together these gave 16.9 minutes, in one run beside other work. The tests of real clusters alone take 11.6, with every core busy, so 12 is out of reach in two stages.
