# Files of later rounds outlast a restore, and stop the rounds

**Found by:** a model-run test of the operator's tools.

**How it showed:** A restore on a new cluster was cut, and an older snapshot was restored in its place. That ended well, but each disk then held
109 MiB of 110, where a snapshot takes 73, and no upload was accepted. Likewise a node that was down during `model delete` and `restore` kept
all eight deleted versions. It took no more third copies, and the rounds stopped when one other node went down.

**Cause:** A restore uses the model's old id. A node purges a deleted model only while that id is gone, and sweeps an unlisted blob only once the
model has passed its round. On a full disk it reclaims only those of the round under way. So the files go as rounds pass, and keep them from passing.

**Fix:** A disk that has no room for a third copy also reclaims the unlisted blobs of rounds that their model has yet to begin. As for the round under way, the node first joins again, so that no late write can name it as their holder.

**Test:** `test_the_files_of_a_cut_restore_make_way_for_an_older_snapshot` in `tests/ops/test_restoring_room.py`, and `test_a_node_that_was_away_gives_up_the_deleted_rounds_once_it_needs_the_room` in `tests/simulation/test_restoring.py`.

**What remains:** On a disk with room, those files still stay until the restored model passes their rounds.
