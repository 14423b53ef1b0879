# A plain restore passed over an old snapshot with an upload that the cluster had lost

**Found by:** a model's review of the rules for snapshots.

**How it showed:** A cluster of 0.6.0 was rolled back past an upload that a snapshot had, and that site pushed again. After the upgrade, the next snapshot counted as the old one's heir.

**Cause:** Those releases recorded no position, and any upload to a later round was taken to follow the snapshot's.

**Fix:** An earlier attempt had held that both histories leave the same facts. They do not: a site's entry lists its last eight adapters, to refuse repeats. The snapshot's must be among them, unless eight later ones have pushed it out.

After that the facts are the same. We first let the later snapshot pass then, since otherwise each sound upgrade with a nightly backup ends in a refused restore. That left the loss open, so such a pair now counts as rivals, and `restore` asks for `--snapshot`.

**Test:** `test_a_fork_inside_the_open_round_of_an_earlier_releases_snapshot_is_seen` in `tests/rounds/test_snapshots.py`.

**Cost:** While a backup has snapshots from before 0.7.0, most restores from it need `--snapshot`. No prune deletes those by itself, so drop them once they are not needed.
