# A site was not told that a restore had undone its version

**Found by.** A model-run test of the client, and a reading of the journal.

**How it showed.** A site inside `pull --wait` moved on to a restored cluster's new history without a word, though two
of its accepted uploads were gone. So did any site whose version the cluster no longer kept.

**Cause.** Only a call's first answer was compared with what the site had seen, and only by a manifest that the cluster
still had.

**Fix.** Another manifest ends a poll, and every answer is compared. For a version that has expired, the round carries
`forks`: each version that the model was put back to, with the time. The publish after it copies that from the log,
which is trimmed. A site keeps the list with its version, and is told if the part below that number changes. A backup
carries its own list, so this also holds when a second restore brings the first history back. A mark in the manifest was
set aside, since a restored round must give the same hashes.

**Test.** `tests/client/test_outages.py`: `test_a_waiting_site_is_told_of_a_restore`. `tests/ops/test_going_back.py`:
`test_a_site_is_told_of_a_restore_that_undid_its_version_however_long_ago`.

**Cost.** `wait` fetches the new manifest. A version that was made anew with the very same bytes, and has expired, draws
a needless warning. A restore that a release before 0.6.0 went on from left no such record.
