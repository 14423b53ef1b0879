# Two seconds of read errors deleted every copy of a blob

**Found by:** a model-run test of the store.

**How it showed.** Three block devices gave EIO for two seconds while a site pulled. No byte had changed, and yet all
three copies of version 0's manifest were unlinked.

**Cause.** The check of a copy had two results, and counted EIO as damage. It deleted a bad copy at once. One failed
read went from holder to holder and had each of them check.

**Fix.** A check finds a copy good, damaged, absent or unknown, and never deletes. An unreadable copy counts for 5 s
more and is read again each second. After that, or on damage, it is set aside: struck from the ledger, with the file
kept. It is read again while its blob lacks a quorum, and counts again once it reads well. See [judging
copies](../judging-copies.md).

**Test.** `tests/simulation/test_disks.py`: `test_read_errors_that_pass_cost_no_copy`,
`test_a_damaged_last_copy_is_kept_and_counts_again_once_it_is_mended`.

**Cost.** A bad file keeps its room until it is replaced, or the blob has all its copies elsewhere.
