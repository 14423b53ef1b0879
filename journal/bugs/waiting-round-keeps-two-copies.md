# A round that waited for a lost upload kept its other uploads at two copies

**Found by:** a fault test, once. A model-run check of the unsteady tests then showed it on real nodes.

**How it showed:** A closed round waited for an upload of which no copy was left. Another of its uploads lost one copy, and on an idle cluster
got it back only after 120 s. The fault test allows 90 s.

**Cause:** Spare copies give way to a closed round's merge, and `Repair` took every closed round for one that is merging.

**Fix:** `placement.is_merging` is false if the ledger lists no holder at all for an input. An earlier try also counted holders that were only down.
That made the survivors of an outage copy while they should rest, and failed the storm test (loops 0.59 busy, against 0.5). That test is unchanged, and passes.

**Test:** `test_copies_do_not_give_way_to_a_merge_that_waits_for_a_lost_upload` in `tests/simulation/test_found.py`, also for a restored round.
Without the fix the copy takes 121 and 122 s. On real nodes it now comes in under a second.

**Cost:** None known.
