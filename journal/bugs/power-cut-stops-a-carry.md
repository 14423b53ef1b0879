# After a power cut or a full disk, verified work could not be carried

**Found by:** a model-run test of the clients and connectors.

**How it showed:** A site lost power soon after a late push, or after a pull that had carried work. The adapter was whole and had its proof.
Each `pull --carry` was then refused, since the folder "has no proof of these values", so a loop that always carries was stuck.
The same followed if the workspace's disk was full while the trainer saved to another.

**Cause:** A carry goes by the workspace's log of proofs alone. That log is never synced, and a failed write to it is passed over.

**Fix:** Open.

**Test:** `test_late_work_is_carried_though_the_log_lacks_its_proof` in `tests/client/test_lost_proofs.py`.
