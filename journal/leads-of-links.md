# Leads on links, the store and load

These were only read against the code and the journal. None was run again.

| Lead | Outcome |
|---|---|
| All copies of a blob are damaged, each in another part | [Mended earlier](bugs/damaged-copies-are-not-joined.md) |
| A node's memory grows with 6,229 scoring sites | [Mended earlier](bugs/requests-wait-for-the-collector.md) |
| Sites were told that a start was gone | [A likely cause is mended](bugs/tight-disk-drops-every-start.md) |
| Staged pieces wait for large records | [It has an entry](bugs/pieces-wait-for-large-records.md) |
| The plan leaves out the records of a cut extra; staged pieces pass the check of room together; `status` misses a rollback's input | The code now counts each |

These were run later:

| Lead | Outcome |
|---|---|
| An update of norm 2e-218 was merged as zero | [A bug, mended](bugs/tiny-scale-is-merged-as-zero.md) |
| Requests for scores of 16 versions from 17,000 sites do not fit one ledger value | No bug. A request names at most 10,000 sites. 16 of them encode to 1.3 MB with site numbers of seven digits, and the ledger takes 1.5 MB |
| `statfs` on a hung disk stops the event loop | It does, and the node is then like a paused one. With that call blocked in one of three real nodes, two rounds took 11 to 14 s, and the node then counted as down. It was ready 0.4 s after the call returned, and the export was unchanged |
| Deleting 100,000 keys at once [puts a watch out of step](overload.md#the-watch-after-a-large-deletion) | It does, and costs only time. A model of 120,000 sites was deleted on three nodes with etcd, and each read the ledger afresh once. One round of another model took 4.9 s in place of 0.4. All 53 were published, and the audit passed |
| Real nodes that are short of memory while they merge shards | No bug. Three nodes of 512 MiB merged tiles whose dense sums take 537 MB, and one was killed at the close in two of three rounds. The peak was 283 MB, and the largest error 5e-8 |
| Full batches on real nodes | No bug. 2,500 sites uploaded twice to three nodes, with 5% cut, 5% repeated and one node killed. 13 of 685 batches were full, and the largest error was 6.4e-8 |
| A reader of 1 KB/s behind nginx | [A bug, mended for all but `pull.tar`](bugs/nginx-cuts-a-slow-reader.md) |
| More TLS sites than places; silent connections | [Two attempts failed](full-node.md) |
| Nodes that disagree on a weight | [An attempt gave a wrong version](sealed-facts.md#old-facts-are-not-sealed-in-place) |

Not run: power cuts with more than five open pushes, or with a control that never syncs. Why SQLite makes so few batches is untraced.
