# Catching up in one step

## The problem

A site that had missed rounds fetched every patch, or the whole grid once a patch had expired. Under `--sample` that is every site in every turn, so a twelfth of the sites still took 85% of the egress.
The goal was that 8 missed rounds cost at most 3 rounds' bytes and 12 at most 4, also past the kept versions, and with nothing kept that retention has removed.

## The design

A node takes the polar transform of each bit plane of the newest counts, and sorts the result by how much each bit tells. A site reads a prefix of each plane, and decodes it against the counts that it has.
