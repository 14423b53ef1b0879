# Jobs that waited for memory took a node's whole loop

**Found by:** a model-run test of many nodes with little memory.

**How it showed:** With 2,048 matrices and 2,000 sites on nodes of 512 MiB, no node answered from the close on, and all lost their
leases.

**Cause:** Each waiting job asked, each second, whether it and every holder of room was urgent. Each answer walked all uploads and
blobs.

**Fix:** The answer is kept for each model until the ledger's revision moves.

**Test:** `test_jobs_that_wait_for_room_share_one_walk_over_the_blobs` in `tests/rounds/test_merger_bounds.py`.

The script that found it called the client's internal `discard_published`, which has since gained the model's id as an argument. With only that call
corrected, it passes with and without its trigger: no heartbeat fails, and another model's push counts.
