# A log that was put back past its note was trusted

**Found by** a model-run test that traced the known losses on real processes.

**How it showed.** The supervisor of a was killed, and its etcd ran on. Later c was cut off, and a's folder was copied. a and b confirmed an upload, b failed, and a's files were written back in place.
a said "its log is as it was left", and published the next version with c, without the upload.

**Cause.** The note in memory vouched for any log that ended at or after it, and etcd outlived the supervisor that kept the note.

**Fix.** etcd is killed with its supervisor. The note has the time of each look, and that of the log's last change. A log is trusted if it has not changed since, or has grown within 2 s of that look.
To distrust only a changed log that ends where the note does would not have helped, since this one ended later.

**Cost.** A killed supervisor takes its member down until it is started again, which the unit does after 1 s. One that had stalled for 2 s when it was killed counts as rebooted, and so waits for a dead member.
A note of 0.10.1 has no times, and is judged as before until the member has started once.

**Tests.** In `tests/ledger/test_rejoin.py`, `test_etcd_ends_with_its_supervisor_and_both_resume_without_the_third` and `test_a_log_that_is_put_back_in_place_to_its_supervisors_last_note_is_not_vouched_for`.
The tester's script can no longer set its scene up, since no etcd runs on. The second test freezes the supervisor instead, as did a copy of the script: 0.10.1 lost the upload, and now a waits for b, whether or not its files are put back.
