# A change that had been made could be called refused after a node's `behind`

**Found by:** a model-run test of the core, by reading.

**How it showed:** A node whose watch of the ledger stalls commits a change, waits in vain to see it, and answers `behind`. If the repeat then met a refusal that speaks only of the present, such as `unauthorized`,
the client said that the request had no effect.

**Cause:** The client listed `behind` among the answers that a node gives before it does anything.

**Fix:** It is no longer listed, so such a refusal becomes `unknown`. The last request of a staged body, which was repeated at once after it, had the same mistake.

**Test:** `test_only_a_certain_outcome_is_a_refusal` in `tests/client/test_core.py`, and the one there for a staged change.

**Cost:** A `behind` that did come before any write leads to `unknown` too.
