# One reader of the whole ledger

## The problem

There were two readers, and each read everything at one revision, which etcd compacts after a minute or two. [A node's](bugs/node-rereads-large-ledger.md) also dropped all its pages when one call failed.
[A supervisor's](bugs/new-member-never-votes-on-large-ledger.md) took small pages of one range, for each of which etcd walks all later keys.

## The rule

`server/ledger/etcd_pages.py` walks the tables in growing pages, and each page is read at a revision that is recent just then.

- A node opens a watch once the first page shows that there are more. It reads each page at the watch's revision, and at the end applies all the watch's changes. The result is the ledger at the watch's last revision.
  The watch needs no leader, so it lasts as long as the member's process. That also shows that all pages are of one history.
- A supervisor reads all members in step, each page at a revision that its own member has just reached. Their digests can then be compared, though they are of no single revision.

A member is waited for, and asked again, for as long as the read has taken so far. That is what leaving it would cost.

| Option | Outcome |
|---|---|
| Keep history for longer | Not built. It moves the size at which the read fails, and the quota pays for it. |
| After a compaction, ask for the keys with a later revision | Not built. etcd loads every value to filter them, and deletions would not show. |
| Go on at another member | Not built. Two members may differ, and a view must be of one. |
| Grow pages only while they come quickly | Removed. A starved member so got the most pages, and walked the most keys. |

With 1,000,545 keys, a write each second and a load of 60 on 32 cores, a new member voted after 58 s, in which its etcd used 48 CPU s. Before, it had not voted after 302 s and 311 CPU s. Each is one run.

## Costs

A small ledger's read takes one more call. A member that hangs in the middle of a node's read is left after 10 s, where its probe took 1.6 s.
