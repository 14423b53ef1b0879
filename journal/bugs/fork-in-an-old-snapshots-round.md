# A plain restore passed over an old snapshot with an upload that the cluster had lost

**Found by:** a model's review of the rules for snapshots.

**How it showed:** A cluster of 0.6.0 was rolled back past an upload that a snapshot had, and that site pushed again. After the upgrade, the next snapshot counted as the old one's heir.

**Cause:** Those releases recorded no position, and any upload to a later round was taken to follow the snapshot's.

**Fix:** An earlier attempt had held that both histories leave the same facts. They do not: a site's entry lists its last eight adapters, to refuse repeats. The snapshot's must be among them, unless eight later ones have pushed it out.

After that the facts are the same. Calling every such pair rivals was weighed and rejected: each sound upgrade with a nightly backup would end in a refused restore, and the later snapshot then has at least eight of that site's uploads which the old one lacks. No prune deletes the old one.

**Test:** `test_a_fork_inside_the_open_round_of_an_earlier_releases_snapshot_is_seen` in `tests/rounds/test_snapshots.py`. Its case of nine rounds is expected to fail.

**Cost:** None.
