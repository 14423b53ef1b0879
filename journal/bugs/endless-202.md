# A firewall's 202 made a command loop without end

**Found by.** A model-run test of the client.

**How it showed.** About 300,000 requests in a minute, whatever the patience.

**Cause.** Any 202 was followed, with no pause.

**Fix.** It is followed only if the request asked for it and it points to a pending answer. Any other is an outage.

**Test.** `tests/client/test_core.py`: `test_only_a_certain_outcome_is_a_refusal`.

**Cost.** None.
