# A repeat in another coding did not resend a lost upload

**Found by.** A model-run test of the client.

**How it showed.** The cluster had lost a rounded upload. `push --exact` of the same adapter exited with 0, and the
round stood.

**Cause.** The node matched the adapter and gave the receipt, and the client took that for the end.

**Fix.** The node answers `lost`. The client does not retry that: it sends the outbox's copy of the accepted bytes, or
exits with 4 and says where the copy may be. That is no refusal, since the holders may return.

**Test.** `tests/client/test_keeping.py`:
`test_a_repeat_in_another_coding_resends_a_lost_upload_or_says_that_it_cannot`.

**Cost.** None.
