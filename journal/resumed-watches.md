# A broken watch goes on at another member

## The problem

After any break in its watch, a node read the whole ledger again. That was how it noticed a ledger that had been rolled back or swapped. At 406,000 keys, one member's restart left nodes unready for 14 to 20 s,
and their memory grew from 0.9 to 3.4 GiB.

## What the member must show

| Option | Verdict |
|---|---|
| Its cluster's id, and a revision at least as high as the view's | A ledger that was rolled back and has moved on passes both |
| That it includes the view's [position](named-history.md) | The first plan, and not enough. Heartbeats take revisions and no position. A ledger that lost only those may have used their revisions for facts, which a watch from the view's revision would skip for good |
| Watch from the position, and compare what comes | The position of a quiet cluster was compacted long ago |
| **Its stretches, heartbeats and three single keys as of the view's revision, which must all equal the view's** | Chosen. Every write of facts writes its stretch's key, so this proves the whole state equal. It is one read of a few keys |

The same read is guarded by the node's own last write, which the view may not show yet. The watch then runs on the member that answered.
Whenever the proof fails, the node reads everything and judges it as before. So the proof can only save time, and each refusal has the cause and the words that it had.

A watch is resumed only after its member failed, or after it was found stuck having moved before. A damaged fact, a recovery's first write or a change too large to arrive in time would end a resumed watch again, for ever.
SQLite keeps no earlier values, and has no other member, so it always reads afresh.

`tests/ledger/test_resuming.py` gives two real ledgers the same writes, parts them, and swaps one for the other under a node.
