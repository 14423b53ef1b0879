# A woken `train` spent its budget a second time

**Found by.** A model-run test of the training connectors.

**How it showed.** A site's machine hung, a copy of its folder used up the budget elsewhere, and the first woke. Seven
uploads counted under `--rounds 4`. They cost an epsilon of 3.9, and the last stated 3.0.

**Cause.** The budget was compared with the cluster's count once, at the start. A plain `train` had the same gap: it
never saw that the site had turned private.

**Fix.** One check runs at the start, as each round begins, and before each charge or plain push. `--new-records`
excuses only what the cluster showed at the start. Two copies that charge at the same moment both pass any such check,
so the cluster also takes each count only once; see `old-budget-gives-a-round-back.md`.

**Test.** `tests/train/test_spending.py`: `test_a_running_train_notices_what_another_has_spent`.

**Cost.** Two more small requests in a plain round, and seven in a private one.
