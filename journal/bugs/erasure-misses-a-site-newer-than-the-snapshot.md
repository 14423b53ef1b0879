# An erasure missed a site that was newer than the snapshot

**Found by:** a model-run test of the operator's tools.

**How it showed:** A model was restored to before a site's enrolment, and the site was then erased. 45 s later, a node that had
missed the deletion still had two of its uploads and two receipts.

**Cause:** Nodes took an erased enrolment as the sign that a model has had an erasure. A site that only the log names leaves none.

**Fix:** Every erasure records that the model has had one, in a mark that does not depend on the site's name. Nodes then delete
[the files of rounds that were given up](erased-name-in-rounds-given-up.md). They also look for the site's cut uploads in all
unpublished rounds, where they looked only in the one under way.

Judging each file by the sites that it names was rejected by reading: it would miss volumes of the log and of scores.

**Test:** `test_an_erasure_reaches_the_files_of_rounds_that_were_given_up` in `tests/recovery/test_leftovers.py`.
