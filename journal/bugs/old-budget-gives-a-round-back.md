# An old copy of a budget gave rounds back

**Found by.** A model's reading of this journal.

**How it showed.** It was not seen in a run. A round that was charged and sent, and never accepted, was in the budget's
file alone. So was every round, if the cluster lied about its count.

**Cause.** The only other record was a metric of the last accepted upload.

**Fix.** There are two more records, which fail for different reasons. The machine counts each budget's rounds outside
the site's folder, under an id that every copy of the file shares. The cluster notes each charge before the upload's
first byte, and refuses a count that it has had from that budget. The options are in `../training-privacy.md`, with the
case that no record can cover.

**Test.** `tests/train/test_spending.py`: `test_a_folder_that_is_put_back_gives_no_round_back_whatever_the_cluster_says`
and `test_a_round_that_was_never_accepted_stays_spent_on_another_machine`; `tests/rounds/test_charges.py`.

**Cost.** A ledger write for each private upload. Private training needs a writable state folder, and a cluster of 0.6.0
or later.
