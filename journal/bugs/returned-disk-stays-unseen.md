# A disk that was mounted late stayed unseen

**Found by:** a model-run test of the store.

**How it showed.** Nodes started before their disks were mounted, and struck all their copies. With the disks back,
`status` still advised deleting the model.

**Cause.** The folder was listed only at the start. Later looks could only take blobs away.

**Fix.** A node notices that the folder's `lock` is no longer the file that it holds, joins again, and lists the folder.
The repair then reads the copies that it finds, and names them in the ledger.

**Test.** `tests/store/test_folder.py`: `test_a_disk_that_is_mounted_late_is_listed`.

**Cost.** None.
