# A move that runs past its time loses its sums at both ends

Found by a run of the national slice with a long round. No release has it, and no result is wrong.

One node took 11 tiles, with at most 1.5 GB of sums, from a node that was behind. It logged that they did not come in time, and began them again. The publish came 24 s later.

The taker allows a whole move 6 s, and 16 s for each GB, whether or not its bytes keep coming. The giver drops the sums as it begins to send them. So a busy giver can lose in one move what it has summed in a minute.

Open. To try: limit the silence and not the whole, and leave a giver that only trickles to [the repeats](../repeating.md).
`tests/simulation/test_open_handovers.py` shows it: none of three moves ends if the giver pauses for 1.2 s between its pieces.
