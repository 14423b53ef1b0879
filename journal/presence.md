# Presence

`site list` printed the same line for a site that was dead and one that was training. When a mistyped setting had ended every `train`, `status` said only
"waiting for 1 more upload".

## How a site tells

| Option | Cost with 6,229 sites | Verdict |
|---|---|---|
| A ledger write for each poll | About 780 writes a second, computed from a poll every 8 s | No |
| A heartbeat request | Twice the requests | No |
| **A header on the requests that are made anyway** | 71 bytes, and 2.3 µs of the node's loop | A site that trains already polls for the close, and one that waits polls for the version |

Only a site's last word, as it ends, takes a request of its own.

The header holds words from two fixed lists. Sending the message, with the records filtered out, was the first thought. But chat templates and tokenizers
quote their input in their errors, and no filter can know them all. Where the cluster has itself refused an upload, it shows its own message instead.
A private site names no error: that it ran out of memory can tell of one long record, and a dominant claim tells of a count that is not paid for yet.
No site tells its step, which at a private one would give away the records' lengths.

## How the nodes agree

Each node keeps a table in memory. A reader's node asks every other for what has changed since it last asked. That alone loses what a stopped site said last,
once its node is gone, and such a site never says it again. So each node also copies from the next in a ring, and saves its table.

| With 6,229 sites that have all changed | CPU time, the least of nine |
|---|---|
| Giving the news, 0.8 MB | 3.5 ms; 0.2 ms if nothing has changed |
| Taking it in | 14 ms |
| Coding the file | 4.7 ms |
| These three, every 31 s | 0.07% of one core |
| Making the list, off the loop | 14 ms |

Those were timed in one process. A whole round was not timed with and without, since the difference is far below the noise of a run.

- The order of a site's words cannot come from the nodes' clocks: its last poll and its farewell are milliseconds apart, at different nodes. So the site numbers them.
- Between runs, ages on steady clocks decide. A copy is taken to be as old as it can be, so one that has gone round the ring never replaces its source.
- At first the time that was shown came from those ages. It then differed between two reads in a row, which a test that compares two lists found. Now the time of day travels with the sighting, only to be shown.
- A site's own dashboard uses its token every two seconds, and would have hidden `blocked`. It says that it only looks.

Recent rounds were first a row of bits in each site's ledger entry. The book of who counted has the same fact, so that was removed, and an upload writes nothing more.
