# The checks of 0.11.0

This note has what failed on the way, and what has not been checked. Each bug of the product has [a note of its own](bugs/README.md).

## Tests that failed

| Test | Cause | What was done |
|---|---|---|
| `simulation/test_syncs.py`, with syncs of 20 s | [Two faults of the second witness](second-witness.md). | The product was mended. |
| `simulation/test_found.py`, an upload that a restored backup lacks. It failed twice, once in CI. | The scene kills an upload's two holders at its receipt. A receipt now comes later, so the third copy was on its way in one run, and had arrived in the other. | The scene holds third copies back until the kill. |
| `faults/test_planted_bugs.py`, an early acknowledgement, once at a load of 80 | The planted bug made its late copy after one second. The receipt took longer than that, so nothing was lost. | That second now begins at the receipt. |
| `recovery/test_telling.py`, two members that wait for the third | It revoked a token at a last node, which no longer confirms that. | It expects the error, and checks that the token has ended. |
| `upgrade/test_upgrade.py`, a new site at an earlier cluster | A new field in the upload's query made every earlier node refuse the push, with no advice. | It is a header now. |
| `ops/test_access.py`, 16 cases | It had no values for the new route between nodes. | They were added. |
| `ops/test_uploads_after_changes.py`, a damaged count | An expected failure passed, since its fix had come first. | The mark was removed. |
| `independent/test_judge.py`, a pull with one old matrix, in CI | The corruption took the first pull of version 2. At rank 32 the adapter has nearly all of two rounds, so the old matrix was a right start: 0.90 units off, against 1.9 to 6.9 at other ranks. This is older than 0.11.0, and may be the test whose name was lost for 0.10.1. | It takes the pull of the lowest rank. |
| `faults/test_schedules.py`, a backup of an older state, in CI, and then `independent/test_judge.py` twice | They restore copies that lag, which the machine that made the backups now refuses. | They restore as on a new machine, with the same command. |
| `train/test_examples.py`, the benchmark of a switch, in CI | Its stand-in for the cluster lacked a version's new field. | It has it. |
| `train/test_lora_export.py`, the card, in CI | It expected the examples of a round of two sites, which a card now leaves out. | It expects the sites alone. |
| `train/test_unseen_passes.py`, a step in a closure, in CI | The push was refused, but for another cause. With an earlier test's model kept alive, that repeats: both reach the same values, and the other's proof is the newer. | It takes a rate of its own. |
| `ops/test_restoring_room.py`, a cut restore, in CI | It sized a disk by its snapshots. Those were large enough for the least `disk_bytes` only while expiry lagged. | Its first snapshot keeps eight versions, of which none can have expired. No second reader has seen that change. |
| `test_layers.py` | One test file imported another. | They are one file. |
| `upgrade/test_upgrade.py`, nine cases, and `simulation/test_held_up.py` | Their checkouts were changed while they ran. Their output was not kept. | They passed in CI. |

## The scripts that showed the bugs

At `139af341`, 76 of the 80 scripts on withdrawals, confirmed data and tables were right. These were not:

| Script | Why |
|---|---|
| One withdrawal stops a round of three | Its site has no proof. It was right until [a resumed checkpoint](bugs/resumed-checkpoint-outlives-withdrawal.md) showed that a stamp alone tells nothing of an adapter's age. With a proof the site joins the round; without one the bug is open. |
| The ledger's files are copied back under running nodes | [They still die](bugs/node-ends-without-a-word.md), and now say why. |
| A log is put back past the last note | Its set-up needs an etcd that outlives its supervisor. `tests/ledger/test_rejoin.py` has its fault. |
| A standby on a node cannot be ended alone | It needs 0.10.0, and standbys are gone. It was not run. |

Of their controls, 77 were right. Those of the last two have no verdict. Nor has that of an adapter that counts again after a take-over, since its round is now held for an exposure. A copy that accepts the exposure is right.

## Seen, and not traced

- In the simulator at `scale=4096`, with 4 nodes and 56 matrices, a model's creation gives up with "no node holds it". No test uses that scale.
- A simulated node that is left 8% of its core steps aside, yet on three seeds of four the last receipt came after 50 s.
- `train/test_command.py`'s test of a file that changes hung once, with its looks made 100 times as frequent. Its only upload seems to have been withdrawn around the close.
- A model-run test's older checker flagged runs with power cuts and with wrong clocks. It knows neither withdrawals by id nor the hold for an exposure, and goes by the nodes' clocks. It flagged no arithmetic, but its other reports were not run down.
- In 8 bits, SmolLM2's `--lora` export scored 4.70 on six records, and the whole version 4.51.

## Leads

- `withdraw` on a full disk fails before it tells the cluster, and its deletions are not synced.
- A folder of 0.10.1 may declare its withdrawal again after a restore, and so void later work.
- A failed backup's list of unfinished files keeps an erased site's upload through `prune --drop`.
- A restore through one URL puts every blob on that node. One of 50,000 sites peaked at 586 MiB on a node that was set to 512.
- `cluster confirm-empty` passes over silent hosts that a later order has retired. An order that is dropped by going back to an earlier `cluster/` holds until one with a higher number.
- A job that has given way may wait for ever if a blob of version 0 that it does not need is out of reach. A closed round whose merge keeps failing keeps its memory from other models.
- A Trainer's own loss could be sent from a private round if the loss's hook never fires and Opacus's marks are removed.
- `records` writes XlsxWriter's 0 for a formula that was never calculated, and a refusal can quote a sheet's title, or a key that all JSON lines share. Each was seen once.
- An admin whose own rotation is unconfirmed is told to repeat it, though the client has dropped the new token.
- An erasure or an enrolment seems to stop a take-over halfway, as `stale`.

## Not checked

- Nothing has run on CUDA, since no GPU could be had.
- The slow link beside starved members, which keeps changing the leader, has not been run again with etcd's logs.
- The hold for an exposure stops earlier scripts whose set-up publishes such a round. The fault tests' workloads accept the exposure, so none of them meets that hold.
- Of the fixes for what the tests of the fixes found, only those of the second witness and of the members' notes were tested by someone else again. Those of seats, withdrawals, tables, training and the cache were not.
- Second readers found most changed fault tests as strict. Some tests of the queues are slightly weaker: `test_status.py` gives the text that it expects, `test_surviving.py` and `test_turns.py` no longer test within one model, and `test_sheets.py` no longer demands `skips_lost`. The load of the upgrade tests has `min_sites=1`.
- The scripts of earlier releases' bugs were rerun only in part.

## For the work on slow machines

The prototype that evicts late uploads was no better than today's code in four simulated scenes with a slow node. In two it was worse: the last receipt came at 2.75 times the median against 1.59, and at 2.18 against 1.33.
