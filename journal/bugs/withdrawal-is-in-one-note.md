# A confirmed withdrawal is in only one node's note

**Found by:** a model-run test of [the fix before it](receipts-and-tokens-without-a-second-witness.md), on real processes.

**How it showed:** All processes died just after `withdraw`, all members were put back, and the answering node's disk was emptied. After `recover` and the approval, the withdrawn upload counted. `recover` warned of lost writes and revocations, and not of withdrawals.

**Cause:** A confirmation waits for two witnesses, but only for the answering node's note.

**Open.** The site's folder tells the cluster again at its next call. Left to try: have the second node save its note too, and let `recover` name withdrawals.

**Test:** `test_so_has_a_second_one` in `tests/simulation/test_witnesses.py`, which is expected to fail.
