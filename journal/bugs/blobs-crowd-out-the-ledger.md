# Blobs took the ledger's room

**Found by:** a model-run test of the store.

**How it showed.** A model too large for the disk of `up` filled it to the last mebibyte. SQLite's log took the rest,
and the model could no longer be deleted.

**Cause.** Blobs left 1 MiB free, on a disk that the ledger and the logs share.

**Fix.** They leave 512 MiB, or an eighth of a file system under 4 GiB. A new model's pieces also leave room for the
rounds that other models have begun. See [disk room](../disk-room.md).

**Test.** `tests/store/test_folder.py`: `test_blobs_leave_room_for_the_ledger`; `tests/rounds/test_room.py`.

**Cost.** That much less room for blobs.
