# Replacing a live host took the quorum away while another was dead

**Found by:** a model-run test of the ledger and the operator's tools.

**How it showed:** With one member dead, the successor of a live one removed it first. With every machine up again there was no
quorum.

**Cause:** A newcomer removed every replaced member before it had joined.

**Fix:** A replaced voter that answers stays until its successor votes. Any removal of another voter first checks that those who
stay are a live majority. A silent one still goes first, since four voters with one dead could lose no other.

**Test:** `test_a_live_member_is_replaced_while_another_is_dead` in `tests/ledger/test_waiting.py`.

**Cost:** None.
