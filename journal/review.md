# A review of the code by reading

The fault tests find what random faults reach. This review read the code for what they seldom reach: an await between
a decision and its write, a rule that waits for something which waits for it, and a refusal that is not final.

## Faults found and mended

Each test fails on the code as it was.

| Fault | Needs | Mend | Test |
|---|---|---|---|
| A merge job that a rollback had overtaken named its inputs by the new round. The ledger took its result, so a version could mix the old weights with the restored ones. | The scheduler to be late in cancelling it | The job gives up if `restores` has changed | `rounds/test_job.py` |
| Collection waited for the newest version's third copy. A full node could make that copy only after a collection, so nothing was ever deleted again. | One disk smaller than the others | A missing third copy delays collection by one round | `rounds/test_rules.py` |
| A lost result that had been replaced stayed listed under its version, so a backup asked for a blob that nobody had. | Both holders lost before the publish | `record`, drop and rollback unlist it | `rounds/test_rules.py` |
| Damage to the part count in the kept start of an upload gave a final `too_large`. A true refusal after a resume came back as `resume`, for ever if the blob was whole. | A cut upload | Only a bad prefix or hash starts it over | `ops/test_corners.py` |
| Uploads left room for the next version of every model, so one abandoned large model kept them all out. | A creation that did not fit | Only models with uploads count | `ops/test_corners.py` |
| A truncated copy was noticed at start, but stayed listed until the scrub reached it. | A damaged file | It is checked and disowned before the node is ready | `ops/test_corners.py` |
| A piece that one URL began and another finished failed its hash, and the second was blamed. The retry began at the first again, so the pull failed with a good URL at hand. | A URL that both damages and cuts | The URL that finished such a piece is asked for all of it | `client/test_core.py` |
| A write that was cancelled while its thread made or renamed the file left one that the node did not list, and so did not delete until a restart. The test that deletes models during rounds found it. | A merge job cancelled at that moment | The commit is shielded, and a late file removes itself | `store/test_cancelling.py` |
| Fetching a damaged piece again was no progress, so a cut during it could end the pull. | A slow link that cuts | It counts, twice in a request | `client/test_core.py` |

## Caveats that became mends

| Caveat | Now | Test |
|---|---|---|
| A cluster founded with 1 or 2 nodes kept that many copies | Copies follow the nodes up to 3, and never fall below the founding number | `deploy/test_local.py`, `rounds/test_placement.py` |
| A form that dripped was never dropped | It needs 4 KiB in 30 s, like any body | `ops/test_limits.py` |
| Turnaround missed an upload's wait | The client says how long ago it first tried | `ops/test_corners.py` |
| An audit made a request for each upload and group of matrices | A request takes up to 64 uploads, or 64 MiB at the largest rank | `ops/test_audit.py` |
| A job kept its room for finishing while it waited for a lost blob, and so held up other models | It gives the room back between attempts | `rounds/test_job.py` |
| Reading ahead was bounded for each model | The node's jobs share one bound | |
| A node paused in a SQLite commit stalled all the others | A child process holds the lock; see [the ledger's clients](ledger-clients.md) | `ledger/test_sqlite.py` |
| A form reserved none of the disk | It holds twice its length, as an upload would, and may be no longer than the model allows | `ops/test_corners.py` |
| No command deleted a model | `model delete` does; see below | `ops/test_deleting.py`, `rounds/test_deleting.py`, `faults/test_deletion.py` |

The number of copies is worked out from the members, not stored. A stored number that only rose would have left a
cluster that moves from one machine to another needing two copies with one node.

A deletion leaves one key, `deleted/MODELID`. Without it, a node that was away could not tell a deletion from a ledger
that was rolled back, and a late repeat of the creation would bring the model back. It also guards the two writes whose
own keys may be absent, an enrolment and the first figures of a round: either would have outlived the model, and the
enrolment would have let its token into the next model of that name. The key holds a count, since a restore brings the
same id back, and one deletion must not excuse every later loss. A request keeps to the model that it first saw.

## Written twice

Syncing a path was written three times, and the durable replacement of a file twice; both are now in `durable.py`.
Two unused names went. The other look-alikes that a search for duplicates gave are unrelated records of a like shape.

What was read against the libraries is in [libraries](libraries.md).

## Left as it is

A node caches 64 documents, about 20 active models' worth.
