# A restore dropped a later epsilon, hold or cap

- **Found by** a model-run test of the operator's tools, by reading.
- **How it showed.** An admin set `epsilon`, `--hold` or a cap after a snapshot, deleted the model and restored it. All were gone without a word, and in place nothing even locked the sites. The next push without noise was taken.
- **Cause.** A restore took the snapshot's policy and enrolments as they were. Only the seal was looked for elsewhere.
- **Fix.** `rounds/archive/safeguards.py` takes the stricter of the snapshot's and the later value, and the restore names what it kept. It covers `hold`, `min_sites`, `max_examples`, `max_update`, `refuse_outliers`, `allow_unverified`, the seal and `epsilon`, and a site's own cap and `epsilon`. The later values come from the model's newest snapshots and from the ledger, which keeps the policy at a deletion, and a site's limits at each change.
- **Not chosen.** To lock the sites and warn would leave the default unsafe after `site confirm`. To parse the log's lines would infer what can be recorded. To write all sites' limits at the deletion could exceed one transaction.
- **Cost.** One small key for each deleted model, and for each site whose limits were changed. To go back on such a setting, the admin must lift it after the restore. That holds too if an old snapshot is restored by mistake and deleted, and a laxer new one follows. An upload that a site sends again is judged by the stricter policy. [Two gaps](restore-drops-a-sites-limits.md) were [found later](wrong-recovery-drops-safeguards.md).
- **Tests.** `test_a_restore_keeps_what_was_made_stricter` in `tests/ops/test_later_facts.py`, and `tests/rounds/test_safeguards.py`.
