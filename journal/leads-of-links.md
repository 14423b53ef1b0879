# Leads on links, the store and load

These were only read against the code and the journal. None was run again.

| Lead | Outcome |
|---|---|
| All copies of a blob are damaged, each in another part | [Mended earlier](bugs/damaged-copies-are-not-joined.md) |
| A node's memory grows with 6,229 scoring sites | [Mended earlier](bugs/requests-wait-for-the-collector.md) |
| Sites were told that a start was gone | [A likely cause is mended](bugs/tight-disk-drops-every-start.md) |
| Staged pieces wait for large records | [It has an entry](bugs/pieces-wait-for-large-records.md) |
| The plan leaves out the records of a cut extra; staged pieces pass the check of room together; `status` misses a rollback's input | The code now counts each |

Not tried:

- An update of norm 2e-218 was once merged as zero, which promise 4 does not allow.
- A request for scores lists its sites for each version in one ledger value. 16 versions of 17,000 sites may not fit.
- Deleting 100,000 keys at once puts a watch out of step for seconds.
- Real nodes that are short of memory while they merge shards, and full batches.
- `statfs` on a hung disk may stop the event loop.
