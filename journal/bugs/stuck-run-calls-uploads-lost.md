# The independent check called the last round's uploads lost

**How it showed:** A run of `tests.independent` on SQLite had once called two uploads lost. Its record was not kept, and we had blamed the harness without proof.

**Repeated:** We ran seeds 1 to 4 on commit `54fc1d94`, each with a kill, a power cut, an old ledger and a pause. Seed 4 was stuck after the pause, and called 21 acknowledged uploads lost.

**Cause:** Two faults of the harness.

- On SQLite the load took `url` from `up --json`, which names one node. Seed 4 paused that node. The load's closer then asked it 29 times for the receipts of version 18, and never closed round 19.
- A stuck run ends at once, and the judge took a round whose receipts it had never read for a round without uploads.

**Evidence that nothing was lost:** Nine of the 21 were of round 18, whose close had reported nine sites. The record has that version's float64 export. It is the exact mean of those nine within 5.3e-8,
and with one left out it is off by 0.055. The other twelve were of round 19, which was never closed, so they were not yet due. We did not look for them on the disks.

**Fix:** The load uses every node. An unread round still fails the run, as "could not be checked". `test_judge.py` tests that.

## What stays unexplained

The first run had also stopped, and its "lost" uploads were also of its last round, [which a node's log showed published](../ledger-under-load.md#wrong-guesses). That fits the second fault, but its record is gone.

Another record once "flagged three receipts". No note says which check that was, or what it flagged, and its harness is not in the repository, so we could neither read nor repeat it.
Two ways to a false flag are known: the one above, and [a recorder that lacked a receipt's new field](../ledger-under-load.md#wrong-guesses). The four runs above flagged no receipt of a round that they had read.
