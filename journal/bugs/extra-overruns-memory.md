# An extra among thin adapters overruns a node's memory

**Found by:** a model-run test of the merge.

**How it showed:** With 64 sites, 448 matrices at rank 4 and one extra, a node with `memory_bytes` of 512 MiB reached 931 MiB. With 104 sites, under the advised `ulimit -d`, no version came in 130 s.

**Cause:** `Shares.bytes_of` divides an upload by rows plus columns, as if all records had one rank. So the slice of an extra is taken for far too small, and `follow` reads too far ahead.

**Fix:** A slice counts with the most that its records can take: an extra at its largest rank, and any other matrix at the upload's largest, which covers a `rank_pattern`.
A rounded value counts as one byte, and the pack's header counts too. No wave begins while the earlier ones fill the window, so a record that is larger than the window is read alone,
where six were. The job reserves room for that record with its sums. The node now reaches 317 MiB.

Recording each upload's true sizes when it is accepted would be tighter. It was not done, since older nodes drop a new field, and the receipts that hold it are hashed.

Counting the header first failed the storm test, at 0.59 and 0.63 of a loop. That simulation divides every named size by 1,024, and so took a header of 1.4 kB for 1.5 MB. The row's size is now named too.

**Test:** `tests/rounds/test_memory_of_extras.py`.

**Cost:** Slices of rounded uploads are overrated up to fourfold, so large ones take more requests. A large extra is no longer read while the last is added.
