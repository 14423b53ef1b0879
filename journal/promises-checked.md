# The promises of 0.7.0, checked from outside

## The question for separate machines

Batches of uploads, tiles and the ledger's fixed seats have changed what is synced, and when. Does every acknowledged upload, every published
version and a site's workspace survive a power cut of one, two or all machines, each with its own kernel and disk? Three servers, a load machine and a site answer that.
