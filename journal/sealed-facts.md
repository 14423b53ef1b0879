# A checksum on each fact

etcd checks its log and not its database, and SQLite checks neither. A node that read one flipped bit
[published wrong weights](bugs/flipped-bit-in-member.md). Each value now ends with a CRC-32 of its key and itself (`rounds/state/checksums.py`).

## Where the checksum goes

| Option | Why not |
|---|---|
| A prefix, such as `@1f2e3d4c` | The first plan. 0.5.0 would then say that the ledger is malformed JSON, where it should ask for an upgrade. Leaving the key `cluster` unsealed mends that, at the price of a special case |
| A member of the JSON object | Counts, marks and the list of figures are not objects |
| A second key beside each fact | Twice the keys and watch events, and transactions pass etcd's 128 operations |
| 16 characters of white space after the value | Chosen. Every value is still JSON, for `etcdctl get` and for earlier releases |

No value of an earlier release ends in white space, so the last byte tells a sealed value from an old one. A flip in that byte either leaves
white space, and the checksum fails, or leaves something that JSON refuses. `tests/rounds/test_checksums.py` tries every bit of an entry's key and value.

## Old facts are not sealed in place

A fact's revision has meaning: it orders a round's uploads and the log, it is a node's incarnation, and it dates a model for late requests.
Writing the old facts again would change all of those, so they stay as they are until their next write.

Demanding a seal of every fact written after the format was raised was also dropped. A node of 0.5.0 can have a write on its way at that
moment, and that one fact would shut every node out for good.

So an upload that 0.5.0 accepted can still be misread, in the one round that is under way at the upgrade. For that, and for a bit that flips in
a node's memory, a result names the weights that it used, and results that disagree are never published together. Such a round waits until
an admin discards it. Treating the odd results as missing would keep it going, but the node with the wrong view would think the same of the
right ones, and could end by merging every matrix itself.

We later tried that, as one more condition in `has_result`. The round then went on once the wrong view had healed. But while it lasted, its node replaced both right results
of the test's model and published the wrong version alone. That trades a wait for a wrong answer, so we took it back. A sound rule would let a node replace a result only
after it has read every weight afresh under a seal, and a view records neither. The wait now [names its cause](bugs/disputed-weight-is-not-named.md).

## What is not covered

- The revision, which the writer does not know. A changed order of uploads changes what a result names, so it is not mixed with others.
- A key whose damage moves it out of `/exactmerge/`. The same holds for an upload, and the members' comparison finds the rest.

The cost is 16 bytes a fact, and one CRC at each write and read.
