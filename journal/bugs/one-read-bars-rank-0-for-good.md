Superseded by [one rule for starts](../one-rule-for-starts.md). A start is now measured in the trainer, and the check described here is gone.

# One read of the base on the host has every later push from a read-only mount refused

**Found by:** A model-run test of the changes to a site's client, before their release.

**How it showed:** A trainer saw the workspace through a read-only mount. After one `sha256sum` of the base on the host, each
later round's push needed `--assume-start`.

**Cause:** The files then look as they do when a trainer keeps that first base in memory, which must be refused in every later
round.

**Fix:** Once the site has vouched for a base that shows no read, the workspace forgets the earlier reads. So one push needs the option, and
no script need carry it for good, which would switch off the other checks too. Counting only a read of the base just before would let the stale
trainer through from its third round. [Which base was loaded](../which-base-was-loaded.md) has two other kinds of evidence that were tried.

**Test:** `tests/client/test_loaded_base.py`: `test_a_trainer_whose_reads_are_not_noted_vouches_once_after_a_read_on_the_host`, and the one after it.

**Cost:** A site that vouches wrongly for such a base is not asked again until something reads a later one.

**Still open:** The first refusal, unless one process pulls and pushes and so sees the trainer's opens.
`test_one_read_on_the_host_does_not_bar_a_trainer_whose_reads_are_not_noted` is expected to fail from two processes.
