# Nodes that had missed the lost writes served a rolled-back ledger

**Found by:** a model-run test of pairs of faults. [Its first fix](returning-node-forks-rolled-back-ledger.md) left this open.

**How it showed:** A node that started alone, or woke from a pause, admitted a revoked site. Two such nodes stayed ready when a node that knew of the rollback returned, and told a site that had been enrolled in the lost writes that its token was wrong.

**Cause:** A node asked for the others' witnesses only at its start, took silence for consent, and forgot an answer when it restarted.

**Fix:** It [hears them at all times](../hearing-witnesses.md), also by way of callers, and saves what it has heard. That page has the costs, and the proof for what stays open.

**Test:** `tests/recovery/test_returning.py`, one for each way that the word comes.
