Superseded in part by 0.8.0, which [has no probe](naming-own-code.md), [no marks by name](site-identity.md) and [no wait for erased sites](rounds-that-come-back.md), and mends [the refusals after a short round](short-rounds.md).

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

Two short tests of the next fixes found [one more](bugs/last-record-of-each-batch.md).

Three new tests of `37b7fe67` found 23 faults, and nine tests of the fixes found 35. Three more of `a8ea4393` found 17, and six tests of those fixes found 34.
Most of what the tests of fixes found came from the fixes. Three things stood out:

- **The verifier's probe does not converge.** It runs a script's own code, so each rule that spared a right script let a wrong one through, or the reverse. Four rounds of fixes each brought new faults. We ended by refusing wherever the two could not be told apart.
- **A guard that is loosened by inference lets the wrong case in.** We built and took back [two allowances for claims](bugs/small-claims-block-every-site.md) and [two for outliers](bugs/short-round-makes-every-site-an-outlier.md).
- **Marks by name cannot say whose token they mean.** After take-overs, deletions and restores, each fix either revived a token or ended a valid one. We kept the side that ends it.

The tests had not stopped finding faults when the work ended. None of those 51 was a lost upload, a double count or an inexact mean.

## Checks of the whole

- The clients' record on `a8ea4393` had 20 runs on both ledgers, with 24,836 pushes, 15,836 scores, 2,782 versions, 31 restores and 90 calls of `recover`. Its faults were kills, pauses, cuts, power cuts, wrong clocks, and full, old or empty disks.
  No confirmed upload or score was lost, nothing counted twice, and no merge was inexact. It did not cover privacy flags, seals, roles, `--plateau`, S3 or upgrades.
- What 0.2.0 to 0.7.0 stored opened whole on both ledgers, after a stop, after a kill and from a backup. Each half-full round then finished within 8e-8 of the exact mean.
- The README's commands and the main job from a wheel passed, with a tiny local model in place of the README's. Its download failed on that machine, so the README's figures for it were not checked again.
- Nothing has run on CUDA. The verifier's probe uses a dispatch mode, which needs that run most. `round.seconds_left` now hashes the adapter, which may fail there in a forked worker.

## Gaps that have no test

[A few parts of the known issues](open-bugs.md) have none. Nor do these:

- In a host-by-host upgrade from the unreleased `f73436ac`, the first upgraded node is not ready until the second is, and an older node refuses a new renewal. Upgrades from releases have neither fault.
- With several processes, `round.seconds_left` does not hear of a pause. The verifier does not judge compiled calls of a hook that it only watches.
- Two fixes have parts with no test: the dashboard's wait for the ranking, and a lost answer at the end of a multipart upload. The alerts fire only on made-up series, and a real node supplies the names, the labels and some values.
- Two promises of an earlier manual were neither put back nor checked: that `status` says when no disk has the newest version, and that two parted ledgers stop when they meet.

## Tests that became weaker

- `test_a_file_that_is_rolled_back_under_running_nodes_...` now patches the node that only sets its scene, since a lone node no longer serves. Its assertions are unchanged.
- `tests/train/test_overlap.py` lost its test of a capped claim to one that drops the work. Its test that late work keeps its weight now covers only a loop with no seconds left.
- `test_one_from_before_a_restore_and_an_erasure_keeps_...` now needs the admin's exclusion, so it no longer shows that the round goes on by itself. That wait is [a false alarm which we accept](bugs/going-back-before-an-erased-upload.md).
- The limit of the simulated crowd with an outage [rose by 21 s](repeated-tests.md), since it follows the time of calm uploads.

## Leads

- The fault schedules [fail on a machine that is too busy](bugs/late-site-searches-itself-late.md#what-remains) for a pull and a push to fit into 4 s.
- One run of the clients' record had gaps of 40 to 48 s with no fault in force, beside 260 runnable threads. In another, a site with 4 s of patience kept giving up at one paused node.
- In one run of five, one of 19,000 scores at a single busy node got another answer than 204. That run did not record which.
- An earlier record flagged three receipts, and one run of `tests.independent` called two uploads lost. [The second was repeated, and is the harness's fault](bugs/stuck-run-calls-uploads-lost.md). The first stays unexplained.
- A kept Trainer under ZeRO-2 crashed once, and a site once ended with SIGSEGV at a SIGTERM. Neither is traced.
- After one SIGTERM during an upload, `train` ended with no result line, and its late work was gone without a word. [That was repeated and mended](bugs/sigterm-cuts-the-last-upload.md).
- ALBERT with its `pooler_activation` replaced is verified. We did not measure its export.
- These were only read: a restore can bring back an exemption from `epsilon` that 0.7.0 removed; a deletion leaves one key for each capped site; and `number_sites` rescans all sites for each batch at a node's start.
- Not timed: hashing the base at each pull, decoding extras on one core, looking at the gradients in each step, and a restart of 12 nodes with 30,000 sites since peers stopped decoding their notes for it.
