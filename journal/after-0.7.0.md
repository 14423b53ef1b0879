# What the fixes after 0.7.0 have not settled

The README lists the open bugs. This lists what is unfinished, unchecked or only suspected. The files `leads-of-*.md` have each subject's leads, tried and untried.

## Breaking the fixes

Three model-run tests had 15 to 25 minutes each, and found 17 faults in the fixes or beside them. Three things stood out:

- **A new field in an old fact is dropped by the old release.** Five finds came of that. The ledger and the backup are [now at format 7](bugs/old-node-drops-new-fields.md).
- **A strict check needs a list of its own callers.** Refusing unknown queries broke the client's `fresh`.
- **A file is evidence only as it was at the time.** A check of the named base refused every copied workspace.

Four more such tests, of the next fixes, found 24 faults. Two things stood out:

- **A new guard must hold on every route.** A site checked a replaced ledger only in `/latest`, and a lost seal only in one of three ways to send.
- **A probe is a user's pass too.** The verifier's extra passes fired the scripts' own hooks, and its search [broke another thread](bugs/search-breaks-a-pull.md).

Three new tests of `f73436ac` found 28 faults, and four tests of the fixes for those found 24 more. About half of the 24 came from the fixes:

- **Keeping more changes a rule that counts what is kept.** [Sparing a contender](keeping-contenders.md) made a long-beaten version the best.
- **Evidence that a client carries needs an end.** [An old word](bugs/withdrawn-word-stops-the-cluster.md) could stop every node.
- **A fault test that had to change pointed to a regression.** It is as strict again as it was.

Two short tests of the next fixes found [one more](bugs/last-record-of-each-batch.md). Nobody has tried to break its fix.

## Checks of the whole

- The clients' record on `f73436ac` had 16,633 pushes, 9,402 scores and 409 faults on both ledgers, with restores, erasures, take-overs, TLS and wrong clocks. No version was inexact, and nothing counted twice. Its checker met two losses, which are mended.
- Of the 57 earlier cases, 55 pass on `f73436ac`. `rows_of_new_tokens` asks for a feature. `only_first_shard_loaded` is a wrong start under `--allow-unverified`, and fails on 0.7.0 too.
- Nothing has run on CUDA. The verifier's probe now uses a dispatch mode, which needs that run most.

## Gaps that have no test

- `recover` counts, and does not name, lines of the log that only nodes of 0.7.0 hold. A ledger that 0.7.0 recovered past an erasure lists that upload until it expires.
- A node that is draining, or is killed inside a prune, may keep files of given-up rounds until the model passes them.
- A counted form without a stamp is refused when it is repeated from a workspace after a later upload, or once its start has expired.
- A checkpoint with dropped late work is not noticed if it is pushed by hand.
- A reader of about 1 KB/s behind nginx is still cut.
- An erased name in the nodes' own logs, the timing of a private push, and 20,000 TLS sites at one node.
- In a host-by-host upgrade from the unreleased `f73436ac`, the first upgraded node is not ready until the second is, and an older node refuses a new renewal. Upgrades from releases have neither fault.
- `test_a_file_that_is_rolled_back_under_running_nodes_...` now patches the node that only sets its scene, since a lone node no longer serves. Its assertions are unchanged.
- `tests/train/test_overlap.py` lost its test of a capped claim to one that drops the work. Its test that late work keeps its weight now covers only a loop with no seconds left.
- The verifier does not look for a patch of GPT-2's `Conv1D`, or among a partial's keywords.
- `pull --carry` on a folder with only whole checkpoints says that the save was cut short. It should list them.
- Six tests of the ledger run under a leader that cannot change.

## Leads

- The simulated crowd with an outage has [1 to 4 s to spare](repeated-tests.md), of 162. `test_one_of_many_racing_writers_wins[etcd]` timed out once, with 200 runnable threads on 32 cores.
- In one run of five, one of 19,000 scores at a single busy node got another answer than 204. That run did not record which.
- In one run of 17, `audit` exited with 0 while a damaged copy of a manifest was on a disk. Its node may have disowned it already. That is untraced.
- An earlier record flagged three receipts, and one run of `tests.independent` called two uploads lost. Both are blamed on their harnesses, without full proof.
- A kept Trainer under ZeRO-2 crashed once, and a site once ended with SIGSEGV at a SIGTERM. Neither is traced.
- Each change of the best version drops expired ones from the plateau's count, so a bar that keeps moving could put off the end. That was only read.
- A recovery from an older copy may unlist an expired version whose files are on a node that did not answer. That was only read.
- The README's `train` on all 4,100 notes exceeded the default `max_update` on a tiny random base. No real base was tried.
- Not timed: hashing the base at each pull, decoding extras on one core, looking at the gradients in each step, and a restart of 12 nodes with 30,000 sites since peers stopped decoding their notes for it.
