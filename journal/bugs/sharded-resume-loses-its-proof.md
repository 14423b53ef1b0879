# An FSDP run that resumed by torch's recipe lost its proof

**Found by:** a model-run test of the clients and connectors.

**How it showed:** A run resumed this round's checkpoint with `get_state_dict`, `load` and `set_state_dict`. It was told that its start was verified, trained to its end, and had its push refused as `unverified`.
With the last round's checkpoint it was told the same and not stopped, though the push was refused. Under DDP the right run is verified.

**Cause:** `get_state_dict` makes the optimizer's state by a step at a rate of 0, which the verifier takes for the first. The load then writes into the shards.
A shard's identity has no count of writes, so the next step does not look at the model anew, and only flags it as disturbed.

**Fix:** An optimizer's first step is passed over if its rate is 0 and the model has had no pass with gradients. So the run begins after the load, at the checkpoint's proof. Every process decides that alike, without reading a device.

**Open:** A sharded run that goes back to a checkpoint of its own in the middle of its steps still loses its proof, and its push is refused.

**Test:** `test_a_sharded_run_keeps_its_proof_if_it_resumes_by_torchs_recipe` in `tests/verify/test_engines_and_resumes.py`.
