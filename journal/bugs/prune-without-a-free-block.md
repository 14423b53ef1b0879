# A prune could not free a disk without a free block

**Found by:** a model's review of backups.

**How it showed:** On a full ext4 disk, `snapshot prune` failed for want of space.

**Cause:** It must say what it will delete before it does, for a backup beside it. That took a folder and a file.

**Fix:** It then names its largest blob in the name of an empty file, beside the label. Our first try still failed with a key, since an empty object is encrypted to 72 bytes. Such a mark now has only its name encrypted.
A spare file to delete would not do: another program can take its room, and older backups have none. A dropped snapshot's mark is written again once there is room.

**Test:** `test_a_prune_frees_a_disk_that_is_full_to_the_last_block` and the test after it, in `tests/ops/test_pruning.py`. We also ran it on a full ext4 image, with and without a key.

**Cost:** One more listing in each look at the blobs. A backup by 0.7.0 does not see such a mark. A copy-on-write file system may refuse even an empty file, and none was tried.
