# One damaged inode stopped the scrub and the next start

**Found by:** a model-run test of the store.

**How it showed.** ext4 gave EBADMSG for one blob. The copy counted for ever, the scrub began again at it and never
reached a later flipped bit, and the node could not start.

**Cause.** The check raised every error but EIO, and the listing at the start let any error out.

**Fix.** EBADMSG and EUCLEAN count as damage. Any other error but a shortage of descriptors or memory makes the copy
unreadable, and after 5 s it is set aside. The first try gave those two the same 5 s, in which the copy still counted
although the file system had called it corrupt. A file whose size cannot be had at the start is set aside at once.

**Test.** `tests/simulation/test_disks.py`:
`test_a_copy_that_stays_unreadable_is_replaced_and_stops_neither_the_scrub_nor_a_start`.

**Cost.** ext4 refuses to rename over such a name too. Another node then makes the copy, and in a cluster of three the
blob stays short, and is counted so, until the file system is checked.
