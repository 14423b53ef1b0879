# Whole copies, or erasure-coded stripes

## The problem

An upload must be durable before it is acknowledged, and each merger needs its slice of it. With whole copies a node
takes in every byte three times: from the site, as the second copy, and as slices. That is 23 s of a full-size round's
floor of about 60 s. Stripes can make the copy and the shuffle the same transfer, by sending each data stripe straight
to its merger and a little parity elsewhere.

## Both, on the same plumbing

`code/stripes/` has both schemes with the same HTTP, TLS, hashing and syncing, and real Reed-Solomon parity (6.2 GB/s
a core). It leaves out the ledger, the products and the third copy. Every node learns of a fault 3 s after it begins.

Eight servers in network namespaces on one shared 32-core VM, each behind 100 MB/s both ways; 240 sites, 28 matrices of
4096 x 4096, so 0.44 GB of uploads a server; rows of 6 + 2. Healthy cases ran twice and faults once. Stripes have not run
on separate machines.

| Case | Scheme | Acknowledgement p99 | All slices at their mergers | GB in a node | GB written a node |
|---|---|---|---|---|---|
| Healthy | Copies | 12.3, 13.2 s | 13.4, 13.7 s | 1.21 | 0.88 |
| Healthy | Stripes | 10.4, 10.2 s | 10.5, 10.7 s | 0.96 | 0.60 |
| A server lost halfway | Copies | 14.5 s | 15.4 s | 1.36 | 0.98 |
| A server lost halfway | Stripes | 12.2 s | 15.6 s | 1.40 | 0.60 |
| A server runs a tenth of the time | Copies | 14.7 s | 15.4 s | 1.35 | 0.98 |
| A server runs a tenth of the time | Stripes | 14.8 s | 16.3 s | 1.41 | 0.61 |

The chance that a given acknowledged upload is lost when nodes die at once, from `code/stripes/survival.py`:

| Nodes | Scheme | 2 die | 3 die | A zone of 3 dies |
|---|---|---|---|---|
| 8 | 2 copies, as at the acknowledgement | 3.6% | 10.7% | 0 |
| 8 | 3 copies | 0 | 1.8% | 0 |
| 8 | 6 + 2, at the acknowledgement | 75% | 100% | 90% |
| 8 | 6 + 2, all landed | 0 | 100% | 67% |
| 64 | 2 copies | 0.05% | 0.15% | 0 |
| 64 | 3 copies | 0 | 0.002% | 0 |
| 64 | 14 + 4, at the acknowledgement | 0 | 5.1% | 100% |
| 64 | 14 + 4, all landed | 0 | 0 | 100% |

## The choice: copies

Stripes are faster when nothing fails: 22% of the intake, which would be about 5 s, or 8%, of a full-size round. They
also write a third less. We expected their acknowledgement to suffer from waiting for many disks, and that was wrong:
in a rush the queue for the wire decides it, and they put less on the wire.

They lose on failure:

- One lost or slow node takes the whole gain away, since rebuilding a slice reads six others.
- No code of 1.3x can survive the loss of one zone in three; that takes 1.5x. Two copies survive it from the start.
- Data stripes must go to the mergers, so all uploads share a layout. A fatal set of deaths loses the whole round, where
  copies lose a few uploads that their sites can send again.
- On three nodes they gain nothing, so small clusters would need the copies anyway: two paths to keep right.

On 64 nodes in one zone, 14 + 4 survives more independent deaths than copies do, and would be the better scheme.
