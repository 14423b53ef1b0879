# The brief's own size

## The questions

The brief's job is 2,000 sites, 224 matrices of 4096 x 4096 and 64 nodes. One machine cannot hold it, and the slow machines that hold its rounds are those of real hosts. So these need 64 servers:

1. What did the safety of 0.11.0 cost at that size, before any work on speed: the second witness, and the earlier third copies? Where does the time go?
2. Does moving late work shorten the tail there, beside 0.10.1 on the same machines?
3. What do ten national layers take now, beside 0.10.1 on the same machines? That needs 16 servers.
