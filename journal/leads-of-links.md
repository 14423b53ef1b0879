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

Not run:

- Deleting 100,000 keys at once [puts a watch out of step](overload.md#the-watch-after-a-large-deletion). When that was seen, a site waited 3.5 s and the nodes recovered by themselves. By reading, such a node answers `behind` and reads the ledger afresh.
- Real nodes that are short of memory while they merge shards, and full batches.
