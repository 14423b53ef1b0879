# A SIGTERM cut the upload of a round that had begun ahead

**How it showed:** Once, after a SIGTERM during an upload, `train` ended with no result line, and its late work was gone without a word.

**Repeated:** We sent the signal before the upload's records were made, before its bytes and after its receipt, in the first and second round of runs of one, two and three rounds.
Twelve of the 15 cases were right. In the three for the last round of two, the signal ended `train` at once. Sent after the receipt, it gave just what had been seen: no line, and a restart that carried nothing and said nothing.

**Cause:** A round that begins ahead of its version waits for that version inside `push`. That wait may be long, so the whole push was open to the signal, and not only the wait.
Mostly the upload then goes on beside the next round, which waits for it. But a last round, or one that does not train on, uploads inside `push`, and lost the 80 s that the manual promises.

No work was lost in any case. An upload that was cut had been saved, and the restart sent it. One that had counted was rightly not carried, so its work only seemed to be gone.

**Fix:** The round waits for its version first, and the signal is then put off for the whole push.

**Test:** `test_sigterm_lets_the_upload_of_a_round_that_began_ahead_end` in `tests/train/test_unattended.py`.

**What stays unexplained:** The first run's receipts were not kept, so we cannot show that its upload had counted. By reading, the only other silent ends of saved work are a restart with `--no-overlap` or under `epsilon`.
