# The last sums and results

## The problem

On 64 servers, one with 65% of its cores stolen had its sums 0.4 s after the close and its results at 6.8 s, against a median of 1.9 s.
It had kept up with the uploads, so nothing trailed, and a repeat after the close must sum every upload again.

## A node that keeps up and is slow

The uploads set the pace of the sums, which hides a slow node. The time that its sums take does not hide it. Its heirs now ask for that, and compare it with their own for the same uploads.
At twice the usual they repeat its shards while the round is still open.
