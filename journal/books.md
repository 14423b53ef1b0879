# Records that outlive the ledger's room for them

## The problem

Every node holds the whole ledger in memory. The log, who counted in each version, and sites' scores must be kept for years. A line of the log takes 300 bytes, and the names of 5,000 sites take 75 kB a round.

## The design

A row is written in the transaction that it tells of, so it cannot be missed. Past 200 rows or 512 KiB, one node moves the oldest 100 into a blob, and deletes them in the write that names the blob.
etcd's limit of 128 operations sets the 100. A blob for each such batch would cost two keys for 100 rows, so the last blob is written anew until it has 1 MiB.

The sweep may delete an unlisted blob only once no write can name it, and rounds decide that. A model's volumes therefore belong to the round in which they are made, and deletion, backup and recovery treat them as they do its other blobs.
The log has no model. As an orphan, its blob would have been safe for ten minutes only, which a paused node can outlast. So the log counts rounds of its own.

With 30,814 lines (9.2 MB) on three nodes, the ledger had 159 keys besides its 6,229 sites. Streaming the log took 0.2 s, verifying it 1.0 s, and erasing a site from it 1.1 s.
The ledger still grows, by two keys for each MiB of records. A tree of volumes would end that, and we judged it not worth its code.

## Who counted

| Option | Cost |
|---|---|
| A list of rounds in each site's entry | It grows, and is rewritten on the path of every upload |
| Names in a row for each version | 75 kB a round, or 2 GB a year, all read for one site's history |
| A background job that copies receipts | Retention would have to wait for it |
| A bit for each site, written by the publish (chosen) | 1 kB a round at 6,229 sites. Each site needs a number, which is never given out again |

These sizes are computed, and only the last was built.
