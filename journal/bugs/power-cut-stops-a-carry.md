# After a power cut or a full disk, verified work could not be carried

**Found by:** a model-run test of the clients and connectors.

**How it showed:** A site lost power soon after a late push, or after a pull that had carried work. The adapter was whole and had its proof.
Each `pull --carry` was then refused, since the folder "has no proof of these values", so a loop that always carries was stuck.
The same followed if the workspace's disk was full while the trainer saved to another.

**Cause:** A carry goes by the workspace's log of proofs alone. That log is never synced, and a failed write to it is passed over.

**Fix:** Each proof is synced as it is logged, with the log's folders. That costs three syncs for each checkpoint.

**Open:** The full disk. The proof beside the adapter cannot stand in for the log, since it does not say which workspace it was trained in, and only that one knows whether the work was pushed or refused. That takes a new field in the proof.

**Test:** `test_a_proof_is_on_the_disk_once_it_is_logged`, and for the full disk `test_late_work_is_carried_though_the_log_lacks_its_proof` in `tests/client/test_lost_proofs.py`.
