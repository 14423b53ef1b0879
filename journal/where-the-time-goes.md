# Where the time goes

## The questions

One machine of 32 cores holds two national layers on three nodes, and its loopback and disk are far quicker than the target's. So these need separate machines:

1. With real training's moves, which part of a national round is longest, and are the machines busy in it or waiting? Ten layers on 16 servers are the smallest slice whose nodes face a crowd like the target's.
2. What do a pilot's disk of 125 MB/s and its 32 GiB cost? Every figure for a pilot so far had a fast disk, and memory for all its files.
