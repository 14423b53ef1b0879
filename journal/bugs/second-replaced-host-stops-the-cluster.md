# The replacement of a second ledger host stopped the cluster

**Found by:** a model-run check of the clients' record, under load.

**How it showed:** A dead ledger host was replaced by the manual's steps, and nothing was pruned. A second one died and was replaced likewise. `recover --from` passed its checks, stopped the serving ledger, and then
failed on every repeat with "too few voting members", though two of three voted. Only `--lost` ended the outage. Nothing was lost.

**Cause:** While any member was silent, the retirement wanted most seats of every ledger of which a copy was found. That included the first one, which was only kept for an undo, and of whose seats one was left.

**Fix:** A ledger's charter lists those that it replaces, and is written only once their end is settled. Each supervisor now reports these lists, from its live and its kept data, and no majority is asked of a listed ledger
unless a member could still start it. The live charter alone would not do, since the repeat of a cut recovery finds none. A refusal at this step now says that the cluster is stopped.

**Test:** `test_a_second_dead_host_is_replaced_though_the_first_ledger_is_kept_and_most_of_its_seats_are_gone` in `tests/recovery/test_several_hosts.py`.

**Cost:** One more field in a supervisor's answer. One of 0.7.0 leaves it out, and `--lost` is then needed as before.
