# What the checkers excused

The checkers passed 0.5.0 with about 170 bugs in it. A reading of their history listed what they took on trust. These rules close the gaps
that could hide a broken promise. No rule was loosened. Each new one has a spoilt record in `tests/faults/test_checker.py`, or a corruption
in `tests/independent/test_judge.py`, and most have a bug that `tests/simulation/test_seeds.py` plants in the nodes.

| They excused | Now |
|---|---|
| A listed blob with no copy, as collected | It is unrepaired. At the end every listed blob needs three whole copies, harmed or not, and every file of every kept version is read. |
| Any `round_closed` | The round must have been closable: no upload made later is in its receipts, no later status calls it open, and, without a policy that closes rounds, somebody had asked. |
| Any `duplicate` | Another upload of the site, made before the refusal, is in the round's receipts. |
| `set_aside` or a dropped upload after any try at an exclusion or a discard | The version must show it. |
| Any obstacle, after which the workload discards the round | Some set between the acknowledged and the accepted uploads must have it. |
| `forgotten` at any time | The version that expires the start must have been possible by then. |
| A site that never gets through | Each needs a new upload acknowledged at the end, and under each lasting fault. The independent check asks for a definite answer. |
| `Unavailable` with no fault in force | Not before a seed's first fault. Only in the simulator, since a busy machine is a fault too. |
| A publish without a quorum | No version may be seen in an outage if its close, rollback or approval began in it. |
| A backup's own `lost` and `dropped` | An admin must have set the upload aside, or several machines must have been failing since it was made. |

## Options that were dropped

- Judging a publish by the simulated ledger's own time of commit. A node may rightly finish a publish whose blobs had their copies before the others
  died, and a frozen node may do so much later. So the rule goes by when the version's last cause began.
- Asking for each site's receipt in the usual rounds. A close takes 2 to 6 of 7 sites, so on a busy machine one site could miss all rounds of 90 s by chance.
  The closer leaves a round open for up to 10 s for the sites that are still awaited.
- Reading the kept versions before the count of copies. A read has a bad copy repaired, and would hide a scrub that does not.

## New faults

Reads that fail for a while, on any number of disks, and hung disks, in both harnesses; writes that fail for a while, in the simulator; each of them as a
lasting fault of one node; an approval at the last node; and five second faults during a member's rejoin. A longer deck changes what each seed draws.

## What they found

No fault of the product, in 1,300 seeds of the simulator, the suite's schedules on real processes, and 20 second faults during a rejoin.

## What the simulator demands instead

Real processes cannot be made to reach a step, or to let an admin through, within a limit that holds on a busy machine. Virtual time can.

| They excused | Now |
|---|---|
| The merger that is killed part-way had no heirs | On real processes its heirs cover it, and store nothing until the crash. In the simulator they race it, at four steps and with three fates. Only the merger's sums are held up: the heirs find that out by the product's own rule. |
| A kind of admin's change was made up under an easy fault | Each is begun and done while four faults are in force, and others come and go. |
| A fault that another forestalls acted only when alone | Each is repeated beside those four until it acts. A seed no longer counts a trap that never sprang, or the kill of a dead node. |

A tally over the suite's 60 seeds was dropped. Any change to the nodes changes what each seed does, so a rare kind would come and go.

## Rounded uploads

| They excused | Now |
|---|---|
| After a rounded round the oracle went on from the export | It goes on from the sites' files and the decoded factors, so promise 4 is judged over the whole history. |
| The decoder could add components, and so explain a small error of the merge | The factors must have the shapes of the site's own. |
| Without the decoder, a step could be off by the whole tolerance | It may be off only by what the receipts admit. That holds for a restored round too. |

A second decoder was not written. The decoded factors are only a witness: whatever they are, they must be an update of the site's rank, within
its tolerance of the site's own file, with the stated error to a thousandth.

A sweep with these rules found [a start with other bytes](bugs/marked-start-has-other-bytes.md).

## The walk and a new host's vote

The walk replaced a dead host under a new name, restarted the other two, and cut the power of one. No round came. The new member had twice begun to
join, and each restart had taken the quorum away again, so two members of three were absent. The walk had waited only for `/ready`, which
a node gives through the other members. It now demands the vote first, which came 2 s after the last restart, and the manual's steps say to wait for it.

## Still excused

- The combined faults under which changes must be done all leave a quorum, most of the time. On real processes the make-up phase stays.
- A decoder and a merger that agree on other factors of the same rank, within the tolerance and with the same error, pass.
- The planted early publish is shown on real nodes only with its moment held open. The simulator must catch the natural race.
- Growth is judged only by the run of 500 rounds.
- On real processes, a disk hangs or fails in the node's own calls, not in its worker processes or in the kernel. No schedule fills or hangs a member's disk.
