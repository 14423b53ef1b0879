# What the fixes after 0.7.0 have not settled

The README lists the open bugs. This lists what is unfinished, unchecked or only suspected.

## Breaking the fixes

Three model-run tests had 15 to 25 minutes each, and found 17 faults in the fixes or beside them. Three things stood out:

- **A new field in an old fact is dropped by the old release.** Five finds came of that. The ledger and the backup are [now at format 7](bugs/old-node-drops-new-fields.md).
- **A strict check needs a list of its own callers.** Refusing unknown queries broke the client's `fresh`.
- **A file is evidence only as it was at the time.** A check of the named base refused every copied workspace.

Four more such tests, of the next fixes, found 24 faults. Two things stood out:

- **A new guard must hold on every route.** A site checked a replaced ledger only in `/latest`, and a lost seal only in one of three ways to send.
- **A probe is a user's pass too.** The verifier's extra passes fired the scripts' own hooks, and its search [broke another thread](bugs/search-breaks-a-pull.md).

Nobody has checked the new set-up of the story `version_made_anew_after_a_restore`, whose sites now lose their uploads first.

## Gaps that have no test

- A patch of a sharded model, another trainer's resent upload, a proxy that drops `Range`, and several nginx URLs.
- When every copy of an accepted upload is lost, `train` sends it again though records have left its file. The manual promises that resend.
- Lines of the log that are reordered before a real restore are named, and pass.
- `recover` counts, and does not name, lines of the log that only nodes of 0.7.0 hold. A ledger that 0.7.0 recovered past an erasure lists that upload until it expires.
- A prune reports success, though a node that missed the recovery keeps its `blobs/`, with erased uploads.
- A node that has not started since a recovery can be forgotten with no word on its `left/`.
- A loop of the user's own that carries work after its data shrank claims the larger number.

## Leads

- The simulated crowd with an outage has [1 to 4 s to spare](repeated-tests.md), of 162. `test_one_of_many_racing_writers_wins[etcd]` timed out once, with 200 runnable threads on 32 cores.
- Logits agreed for 211 pairs of architecture and options, and another 224 gave no result. Nothing ran on CUDA or DeepSpeed.
- The limits of the verifier's probe, 2% and 10%, come from random models only.
- The clients' record had 941 exact means and 3,445 receipts. Seven receipts were lost to a returning node's fork, which is mended. Three more were flagged, probably by a fault of the harness, and are untraced.
- One run of `tests.independent` with 11 faults called two uploads lost. The likely cause is a copy that the harness had not synced. Only four of those faults were run again.
- Between `recover --from snapshot:ID` and the `restore`, sites seem to be refused as `unauthorized`.
- Not timed: hashing the base at each pull, decoding extras on one core, and asking the other nodes at a start.
- A node that missed a recovery, and restarts between the prune and `nodes forget`, needs another prune, by reading.
- A restart of 12 nodes with 30,000 sites took 37 s of CPU and 300 MB at a node, against 21 s and 176 MB in 0.7.0. Each may decode its notes for every starting peer.
- A download at 6 KB/s through a window of 16 KiB was reset after about 60 s, as it is by 0.7.0. The manual says that a slow transfer is not cut. That is untraced, and has no test.
