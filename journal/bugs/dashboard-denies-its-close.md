# The dashboard said "Nothing was changed" of a close that had landed

**Found by:** A model-run test of the clients, in a browser.

**How it showed:** The answer to a close was lost, the round was published, and another change was made to a round. The retry was
refused as `stale`, with advice that would have closed the next round.

**Cause:** A close's outcome is forgotten after the publish, since a repeat is answered from the version. But a close with
`if_hold`, as the dashboard's, is judged again.

**Fix:** Such a close, if it has the key by which a repeat is known, keeps its outcome as long as any other change does. People make them, not timers, so they do not crowd the
others out.

**Test:** `test_a_close_on_a_condition_is_not_denied_long_after_it_landed` in `tests/ops/test_late_changes.py`.
