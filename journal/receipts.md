# Receipts for a model's life

## The problem

A receipt expired with its version, and an upload's name depends on its start. To learn whether a refused adapter had counted before, the client read it against every start that it could have had,
compared file times with its pulls, and took "not found" for "never counted". Three known bugs came of that: an adapter that had counted was called refused once its version had expired,
or after a take-over, and one unreadable version hid the refusal of any adapter without a stamp. The search had also [made late sites later](bugs/late-site-searches-itself-late.md).

## The design

An adapter has a second name, the digest of its values and their modules. It needs no start, and is the same for the client, a form, and a model that took the site over.
After a publish, one node copies the version's receipts into [a book](books.md), in pages of 2,000 site numbers. A version expires only once its pages are there.
One function answers every route from the site's latest entry and that book. It reads a version's own receipts only while they have yet to be filed.

A page is written even if it has no line, so a missing page means "not on record" and never "no upload". That one rule covers the rounds that 0.7.0 let expire, a lost volume, and a version that a recovery dropped.
No rule that accepts or counts an upload reads the book, so counting once does not depend on it.

A line names its site by number. An erasure removes the site's lines. A page is guarded by its version's key, which the erasure changes first, so a slow node cannot file the site again.
Backups, restores, recoveries and deletions already carry any book, and needed no change.

## Where to write the pages

| Option | What it costs | Built |
|---|---|---|
| One row in the publish, with 12 bytes an upload | 800 kB of base64 at 50,000 sites, in a transaction that may also hold a megabyte of exclusions. A repeat could not get its receipt, since that has a 32-byte name | No, computed |
| The same with whole receipts | 6.7 MB, against etcd's 1.5 MiB | No, computed |
| Pages that are written as a version expires | The publish is untouched. But kept versions still answered for themselves, so a damaged one still hid refusals, and a search decoded 20 MB for each at 50,000 sites | First |
| Pages that are written after the publish (chosen) | One more write a round for each 2,000 sites | Yes |

The note on books had rejected a background copy because retention would have to wait for it. It does wait, but only for a version whose receipts are on a node that is down, and other versions pass it.

The publish's transaction is unchanged. Its receipts file grows by the new digest. These are CPU times on one core, the best of five, with made-up receipts:

| Sites | Receipts file, before and after | Encoding it, before and after | Filing: decode and cut | Pages | Largest page | Book a round |
|---|---|---|---|---|---|---|
| 5,000 | 1.86 and 2.00 MB | 6 and 5 ms | 24 ms | 3 | 266 kB | 0.66 MB |
| 50,000 | 18.7 and 20.1 MB | 57 and 54 ms | 335 ms | 26 | 268 kB | 6.7 MB |

Reading one site's page takes 0.9 ms. No cluster of that size was run for this. The book costs 133 bytes an upload, so hourly rounds of 5,000 sites add 5.8 GB a year, and two keys of the ledger for each MiB.

## When the answer is "unknown"

An adapter that names its start has one round in which it can have counted, and only a gap in that round is a reason for doubt. One that names none is sought in the last 262,144 lines, which are 52 rounds of 5,000 sites.
If any earlier round of the site is beyond that or not on record, a `wrong_start` becomes `unknown`.

Its other refusals stand, such as `round_closed`, since the push itself claims the pull's start and the cluster has judged it for that round.
Doubting those too would have turned every late push of a fresh adapter into an error, for good, at each site of an upgraded model.

File times used to tell a repeat from the same bytes made again. The answer now says whether the first upload was set aside or rolled back. Only then can training give it again, and the site hears both facts.

## Wrong guesses

- We first answered `unknown` for every model that a site has left. That would have hidden `moved`, the ordinary refusal after a take-over. The new model now looks in the old one's book.
- Uploads of 0.7.0 have no digest of their values. On a model made by that release, stamped adapters of kept rounds went from a receipt to `unknown`. The stamp gives the older digest without any download, so the question now has both.
- We found the models that a site had left by its name and `moved_to`. A site then got the receipt of a namesake at an unrelated model, and a revocation, an erasure or a rotation hid where it had been, so that a counted adapter was called refused.
  [The site's record](site-identity.md) names its models for good. One of those that can no longer answer is a gap.
- To see whether a model had receipts to file, each node sorted through the rows of all books. For 100 models with 150 rows in each of two books, that held its loop for 237 ms, up to four times a second. Looking up the newest version's last page takes 0.5 ms.

## Under faults

`tests/simulation/test_records.py` kills or pauses a node at a different moment after each publish, with one version kept, and then asks for every receipt.

The script `lost_upload_gets_receipt_after_upgrade` makes its model on 0.4.0 with today's client, which no longer serves old clusters. With 0.4.0's own commands for that step, it passes.
`test_another_coding_gets_no_receipt_while_the_upload_is_lost` has its fault without the old release.

## What remains

- Without a stamp, or with extras, an upload of 0.7.0 is found only by the folder that sent it. Others get `unknown`. So does a saved copy of extras that were pushed from memory.
- `recover --list` reads only the pages that are still in the ledger, which are the last 100 rounds or more of a small model, and the last round of one with thousands of sites. It names an earlier upload as given up even if a rebuilt ledger has counted it.
  It works without running nodes, and would have to read the book's volumes from their disks.
- A form that is sent to a model which the site has left is read there, since that model takes no upload of the site and can only give a receipt or `moved`. If the model is deleted, or has revoked or erased the site, the answer is `forgotten`.
