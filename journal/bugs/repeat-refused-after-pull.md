# The repeat of a push that had counted was called refused

**Found by.** A model-run test of the client.

**How it showed.** A restarted script pulled, which brought the next version, and then repeated its push. That exited
with 3, which says that it never counts.

**Cause.** The adapter was refused against the new start before anyone asked what had become of it. The workspace knew
sent adapters by their factors, which cannot be read without the old start.

**Fix.** `pushes.json` notes the digest of the adapter's files, with its round, before the first byte leaves. Before any
refusal of such an adapter the cluster is asked. The answer is the receipt, with a warning that names its round;
`unknown` while that round is open; or the refusal, if the round went on without it.

**Test.** `tests/client/test_keeping.py`: `test_the_repeat_of_a_push_that_counted_gets_its_receipt_after_a_pull` and
`test_a_push_with_no_answer_is_refused_only_once_its_round_has_gone_on_without_it`.

**Cost.** A push hashes its files and makes one more small durable write. A script whose training saved nothing now gets
last round's receipt and a warning, where it got exit code 3.
