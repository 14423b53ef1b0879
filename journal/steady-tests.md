# Making races likely

Four full runs in a row each failed on a test that fails only now and then. This note has the search for more of them.

## The causes

| Test | Cause | What was done |
|---|---|---|
| `ops/test_steering.py`, a draw beside paused sites, in CI | [The first draw was made on an old view](bugs/first-draw-on-an-old-view.md). | The product was mended. |
| `simulation/test_rival_heads.py`, in CI | [The simulator ran a real thread](bugs/simulator-ran-a-real-thread.md). | The simulator was mended. |
| `verify/test_trials.py`, two processes under FSDP, in CI | It took a free port from the range of outgoing connections, let it go, and listened there after a model had loaded. Another socket had it by then. | It and `verify/test_run.py` take their ports below that range, as the clusters do. |
| `ledger/test_contract.py`, the racing writers and the concurrent commits, on crowded cores | Each began with over a hundred TLS handshakes at once, which timed out before any write was sent. | Nothing. Opening the connections first took the failures under that load from 6 of 6 to 2 of 6, but it changed the workload, so a reviewer took it back. |

Three more were found by reading, and have not been seen to fail:

- Torch's generator began each process at a random seed, and went on from test to test. Each test now seeds it by its own name.
- The one Hypothesis test drew new examples in each run, and would fail if one took 200 ms.
- The expected failure in `ops/test_full_node.py` could pass if its first polls waited for the ledger while the last one took a place.

## The search

A patch made the nodes hold the ledger's news back for up to 0.3 s unless a caller waited for it, and delay their own writes.
A second version also delayed background steps, spawned tasks and syncs at random, and could stall a node's loop for up to 1 s every 10 s or so.
With that version the draw's test failed 2 times in 20 before its fix, and not in 20 after it. So one pass finds only a small part of such races.

| Tests | Delays | Workers on four cores | Passed | Failed |
|---|---|---|---|---|
| `ops` | first version | 8 | 739 | 0 |
| Files with real processes that have changed since 0.10.1, stopped at 95% | second, with stalls | 12, and 10 more at the end | 555 | 9 |
| The rest of `client`, `store`, `faults` and `recovery` but for long tests, stopped at 95% | second, with stalls | 10, beside those 12 at first | 897 | 3 |
| `train`, `verify` and `checkpoints`, with the new seeds | second, at 0.2 s | 6 | 2,370 | 0 |

Two of the twelve failures are the ledger's, above. The other ten came while 22 workers shared the four cores: seven in `recovery/test_several_hosts.py`, and one each in `recovery/test_folds.py`, `faults/test_auditing.py` and `faults/test_commands.py`.
Nine ran out of time, and in one a recovery named two nodes as behind. One node had logged nothing after two minutes.
The likely cause is that Linux shares cores among sessions. `up` gives each node its own, while the nodes of these tests shared one with all the workers. All ten passed with the same delays on four workers, each in its own session.

## What remains

- `simulation/test_handovers.py` demands that moves save 15% of a round with cut matrices. It failed once in CI, on `86d5c4fe`, where it held on three of six seeds. After later changes to the moves it holds on all six, so a reviewer restored it. A change to the nodes can still turn it, like the ratios of `test_slow_downloads.py` and `test_last_results.py`.
- A ledger client whose 64 calls all wait for new connections gives each up after 1.5 s, and begins them all again at the next member. A starved test stayed in that state for 60 s. A node has only a few calls in flight.

## The review of changed tests

A reader who had written none of them checked every existing test that changed with the work on slow machines. Four had become weaker, and are restored: those two, a case of the integer products, and the patch that sends uploads on, which had moved none in 24 seeds.
Two are accepted with a caveat. `test_rival_heads.py` now gets up to 30 rounds to meet both of its cases, and the simulator's switch for detection also turns off the sending on of late uploads.
