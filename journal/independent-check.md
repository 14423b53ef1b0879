# An independent check of the promises

## The problem

The fault tests were written beside the code, so they could share its blind spots. They also kill processes, which
keeps the page cache, so none of them can tell whether `fsync` is called. `tests/independent/` was written from the
design and the manual alone, and run once, before its author read any source.

    python -m tests.independent local                                # as root, about 6 minutes
    python -m tests.independent remote --url URL1,URL2,URL3 --token ADMIN_TOKEN --ca ca.pem --seconds 300

## What is promised

The last column names the function in `judge.py`, or the operator's walk. A dash means that this check does not try it.

| | Promise | Page in `docs/` | Checked by |
|---|---|---|---|
| 1 | An acknowledged upload is on two disks and in the ledger | promises | `durable` |
| 2 | It counts once, in the round after its start; a site counts once a round | promises, sites | `once` |
| 3 | A refused upload never counts, and unknown is never reported as refused | promises, python | `refusals` |
| 4 | The same upload gets the same receipt, also after the close | http | `refusals` |
| 5 | Once any client has a version, no later call gives an older one | promises | `forward` |
| 6 | A version is atomic, and its manifest holds its parent's hash | promises, architecture | `one_chain`, `exact`, `whole_start` |
| 7 | Each matrix is within 1e-6 of the exact mean updates | promises | `exact` |
| 8 | That holds for mixed ranks and scales, rank 0, and matrices left out | arithmetic | `exact` |
| 9 | A close freezes the accepted set, needs `min_sites`, and is safe to repeat | architecture | `closed`, `once` |
| 10 | Without a quorum of ledger or storage, nothing is accepted or published | promises | `quorum` |
| 11 | All nodes serve the same bytes, and like pulls give the same bytes, by patch or whole | promises, sites | `identical` |
| 12 | At any rank a site starts within one unit in the last place of the whole model | promises | `whole_start` |
| 13 | NaN, too large an update, a missing or stale stamp and a revoked token are refused | arithmetic, adapters, security | `guarded` |
| 14 | A fault shows as `Unavailable`, and a retry is safe | python | `honest_errors`, `once` |
| 15 | Any number of crashes, pauses and partitions, and one lost disk at a time, lose nothing | promises | all |
| 16 | Rounds go on around one failure, and within 90 s of a healing | promises | `live` |
| 17 | Blobs regain three sound copies | architecture | `repaired` |
| 18 | Three TLS hosts work behind the shipped haproxy file | deployment | walk |
| 19 | A dead host can be replaced, under its own name or a new one | ledger, operating | walk |
| 20 | A rollback publishes earlier weights as a new version; an audit passes | operating | walk |
| 21 | A restore on empty hosts keeps hashes, tokens and the open round's uploads | operating | walk |
| 22 | The ledger can be recovered from one member | ledger | walk |
| 23 | Promises 7 and 12 hold at round 500, and under cancellation | promises | - |
| 24 | Damage, full or rolled-back disks and wrong clocks lose nothing | promises | - |
| 25 | A lost upload is asked for again, and only an admin can drop it | promises | - |
| 26 | Nodes refuse a ledger that lacks what they saw | ledger | - |
| 27 | The same ledger gives the same bytes; every merge is probed | arithmetic | - |
| 28 | A power cut at a site leaves one whole version; cut transfers resume | sites | - |
| 29 | Access by route, retention, limits, drains, and PEFT's own loading | security, operating, adapters | - |
| 30 | Hosts can be restarted one at a time during a round | operating | walk |
| 31 | A deletion is one write: tokens end, the name is free, and each node erases its files, also one that was down | operating, security | walk on VMs |
| 32 | A deletion needs the model's id, so a repeat cannot reach a later model; a backup can bring the model back | operating, http | walk on VMs: the id only |
| 33 | A ledger grows from 1 member to 3, or 3 to 5, while rounds go on, and then survives 1 or 2 losses | ledger | walk on VMs: 3 to 5 only |
| 34 | A cluster of one or two nodes rises to three copies as nodes join | ledger | - |
| 35 | A member's replaced data is set aside, and releases of etcd that can lose a write are refused | ledger | - |
| 36 | A backup that is cut leaves the one before, and never replaces a newer state or another cluster's | operating | - |
| 37 | A busy node holds an upload for at most 20 s, then says that it is busy | architecture | - |

## How

Twelve sites of ranks 0 to 32 run rounds on 8 small matrices. Two of them run twice at once, and a thirteenth sends only
bad uploads. A plain HTTP reader questions each node. A site leaves its client alone between its receipt and the publish,
since a resend would hide a loss. The oracle sums dense float64 products from the sites' own files. `test_judge.py`
corrupts a true record in each way that a verdict should notice.

`local` builds five TLS hosts, three with a ledger member, each with a network namespace and an ext4 image. A power cut
stops the processes, shuts the file system down without flushing its log, and drops the link. Every run first shows that
this keeps a synced file and loses an unsynced one. A fault is struck from the thread that has just had its receipt,
close or version. There are 15: power cuts of one host and of all in each phase, two-way and one-way partitions, a
pause, a kill, the loss of each quorum, and three emptied disks, one of them during a cut of all.

These are not separate machines. They share a kernel and a clock, and their disks have no volatile cache of their own.

## Results

| Run | Rounds | Acknowledged | Begun without a quorum | Worst merge error | Worst start, in units | Verdict |
|---|---|---|---|---|---|---|
| Seed 1, with the first 14 faults | 38 | 346 | 27 | 1.4e-7 | 0.60 | held |
| Seed 1 | 40 | 357 | 43 | 1.5e-7 | 0.60 | held |
| Seed 2 | 38 | 341 | 45 | 1.3e-7 | 0.60 | held |
| Seed 1, before the recovery was mended | 40 | 361 | 37 | 1.5e-7 | 0.60 | held; the walk failed |
| Seed 1, after all the mends below | 39 | 353 | 37 | 1.3e-7 | 0.60 | held, and so did the walk's 9 steps |
| Seed 1, repeated after the last change to the code | 39 | 344 | 37 | 1.4e-7 | 0.60 | held, and so did the walk |
| Seed 1, at 83c0575 | 39 | 353 | 42 | 1.5e-7 | 0.61 | held, and so did the walk |
| Seed 1, at 468b6eb | 39 | 351 | 39 | 1.4e-7 | 0.60 | held, and so did the walk, run apart |
| Seed 1, at 31a1e0f | 41 | 364 | 41 | 1.5e-7 | 0.60 | held, and so did the walk |
| Seed 1, with nodes that never sync | 18 | 164 | 17 | 1.4e-7 | 0.60 | broken, as it must be |
| The same, at 468b6eb | 19 | 176 | 27 | 1.5e-7 | 0.60 | broken, as it must be |

The last two are `PYTHONPATH=journal/code/unsynced python -m tests.independent local --only plain`. Each lost an acknowledged
upload at the first cut of all hosts. In seed 2 every pull and export once stood still for 18 s and then ended together,
while the nodes answered at once. The clients' shared disk is the likely cause, but that was not shown.

The faults were all found by following the manual:

| Fault | Cause | Mend |
|---|---|---|
| After `--recover` on hosts that had been killed, the members differed. The recovered one was outvoted and wiped itself, and the nodes refused the ledger. | etcd does not sync its commit index. A forced start drops the log's entries beyond it, though the database has applied them, and newcomers replay the log. With bare etcd, the last acknowledged write was missing on the newcomer in 2 of 2 trials. | Recovery goes through a snapshot, and replaced data is set aside. |
| The shipped haproxy file did not start. | `maxconn 20000` needs 40,110 open files. Its own test overrode that on the command line. | The line and the override are gone. |
| With TLS, 4,193 of the 4,525 lines in a member's log were one warning. | etcd warns at every call through its gateway. | etcd logs only errors. |
| The manual left out steps. | Installing the command and haproxy; the balancer and `nodes forget` after a change of name; a wrong port in one example. | Added. |

## On separate VMs

`remote` ran on a sixth VM against five of 2 cores each, with TLS and etcd 3.4.23. A cut there kills the programs and drops
the disk's unsynced writes. Two things in the check had to be mended first. Its hold at "uploading" stopped the sites but
not the close, so a cut would have missed that phase. It also knew of no faults, so promises 10 and 16 went untried.

| Fault | What the nodes' status said before it | To two more versions, s |
|---|---|---|
| Power cut of all | round open, 6 uploads | 4.9 |
| The same | version just published, 12 blobs short of a copy | 4.3 |
| The same | round closed, 2 of 8 matrices recorded | 4.6 |
| Power cut of the ledger's leader | round open, 6 uploads | 2.6 |
| The same | version just published, 5 blobs short of a copy | 3.0 |
| The same | round closed, some matrices recorded | 4.3 |
| The leader's host is cut off both ways; hears nobody; is heard by nobody | | 6.5; 7.6; 7.6 |
| Three sides, none with a majority | round open, 7 uploads | 2.0 |
| The leader's host is paused past its lease | | 10.8 |
| Two ledger hosts are paused | round open, 6 uploads | 2.9 |
| The leader's VM is destroyed, and later replaced by an empty one | round open, 6 uploads | 8.6 |
| Power cut of another member, so that the replacement must vote | round open, 7 uploads | 2.7 |
| Power cut of all under full load, and one member's disk is emptied | | 6.1 |

Times run with the fault in force, or from the healing where there was no quorum. They start seconds late, so they show
that rounds go on and are no measure of failover. A cut came up to 45 s after its phase was reached, where `local` strikes
at once. Every verdict held, over 129 rounds, 1,150 acknowledged and 1,171 refused uploads, 20,125 answers about the
newest version, and 823 distinct pulls. The worst start was 0.62 units.

The operator's walk on three VMs behind haproxy found what the local one could not, since that kills its nodes outright:

| Fault | Evidence | Mend |
|---|---|---|
| A node that is told to stop may never end. | In a restart after a host had been replaced, a node still ran two minutes after SIGTERM. It served nothing and held its data folder, so its successor was refused. | The other side reset a connection just after the node had closed it, as haproxy's checks do. Such a connection was never released, so descriptors leaked and the stop waited for ever. It is released now. |
| The manual's restart waited only for `/ready`. | A node is ready while its own host's member is still away, so restarting the next host could cost the quorum. | It also waits for `serving as voter`. |
| The manual left out `libssl-dev`. | A node's native module is built against it. | Added. |
| The manual assumed a node on every host. | A host given by `--ledger-host` has no `node.toml`. | It says to leave that unit out. |

With the stop mended, the whole walk held, once. Each round was compared with the oracle.

| Step | Seen |
|---|---|
| A host loses power in mid-round, and is replaced under a new name | The round closed without it. Every blob regained three copies. |
| Five restarts by SIGTERM behind haproxy, each in an open round | Nodes ended in 0.12 to 0.22 s and members in at most 1.3 s. Both served again within 3.7 s. |
| Open descriptors, with a check from haproxy each second | 22 to 37 in every reading of nodes up to 91 s old, with no rise with age. |
| Audit, rollback, backup, and a restore on emptied hosts | The same 5 hashes. The open round went on with its upload and the old tokens. |
| The ledger grows from 3 to 5 in an open round, and two of the first three hosts lose power | That round and the next were published without them. |
| A model is deleted while a host is down | Nothing went without the id. An old token was refused, and a repeat spared a new model of that name. No file was left, and the host that was down had erased its 61 when looked at 15 s after its return. |

### The control held, and should not have

With `fsync` turned off in the nodes, all five VMs lost power while a round had 6 uploads. Every verdict held, over 42 rounds
and 395 acknowledged uploads. It was run once.

The cut did drop unsynced data. The two hosts without a ledger member lost their whole blob folder, and the other three
found their `witness.json` damaged. But those three kept 20 to 25 blobs each, and none was reported damaged.

Traced on one machine, a node of the control made no sync call, but within seconds called `posix_fadvise(DONTNEED)` 58 times
for 60 blobs. A check of a copy, as in the scrub, does that so as to read the disk. On Linux it starts writing the file
out, and etcd's next `fsync` on the same file system would commit its size and name. A cut on the VMs comes seconds after
the last upload, which is time to scrub so small a model, whereas `local` strikes at once. So that run was no evidence that the nodes sync.

### A stricter check, and what it found

`tests/independent/strict` now turns `posix_fadvise` off in the nodes, and so does the control. Each cut follows its phase
within a few seconds. Both changes were made at once, so the runs do not say which of them mattered. The code was 83c0575.

| After a cut of all five VMs in round 4 | Blob files | Empty | Then |
|---|---|---|---|
| Nodes that never sync | 100, and two hosts had none | 100 | All 7 accepted uploads were lost, and all 73 blobs. The round stood still. |
| Nodes that sync | 165 | 0 | Two more versions within 5.1 s |

The control was ended there, on the cluster's own status, before the judge's deadlines had passed.

The 15 faults were then repeated with `fsync` on, once. Thirteen verdicts held, over 174 rounds, 1,588 acknowledged and 1,048
refused uploads, 16,998 answers about the newest version and 1,051 distinct pulls. One broke: a site with a valid token was
refused 195 times, until the run ended.

| Time, s | Event |
|---|---|
| 301.7 | The host of the ledger's leader is paused. |
| 302.0 to 307.0 | The admin revokes a token. The call takes 5 s, as when the client gives up on one node and asks another. |
| 307.0 to 310.3 | The admin issues a new token, revokes it, and issues another, which works. |
| 315.3 | The host is about to wake. Within a second the admin log gains a revocation that no call stands for. |

A revocation does not name the token that it ends. The request that waited in the paused node was therefore applied a second
time, after three later changes.

### After the mend

Since 468b6eb each call of the admin's client carries an `Idempotency-Key`, which the ledger records with the outcome.
A node also drops such a change if its caller has hung up. The check was repeated on that commit, unchanged, once.

All 14 verdicts held through the 15 faults, over 130 rounds, 1,196 acknowledged and 914 refused uploads, 15,622 answers about
the newest version and 830 distinct pulls. The worst start was 0.63 units. The admin log has 71 revocations and 71 new
tokens, for 71 calls of each. The operator's walk was not repeated on the VMs.

This time the control ran to its verdict. All five VMs lost power while round 2 had 6 uploads. Two hosts came back with no
data folder, and all 71 blob files of the others were empty. Four verdicts broke, and the first named all 6 uploads as lost.

No admin's call was held up by either pause of the real run, so its passing says little about the mend. One pause was
therefore aimed, on a new cluster of the same VMs under load. Four revocations were sent to the paused node and repeated
at another. Each site then got a new token, and the node woke.

| The revocation that waited in the paused node | The new token |
|---|---|
| From the Python client, which turned to another node after 5 s | works |
| With a key, on a connection left open | works |
| With no key, on a connection that the caller closed | works |
| With no key, on a connection left open | is revoked |

The last row shows that the trial can see the fault, and is what remains of it. The node cannot tell that request from
a new one, so a caller that repeats a change by plain HTTP must send the key. `tests/ops/test_late_changes.py` keeps the case on one
machine. Two of its three tests fail on the commit before the mend.

### On the final source

One change followed, 31a1e0f, which lets a slow node step aside before the ledger knows. The check was repeated on that
source, unchanged, once on one machine and once on the separate VMs, with the strict set-up and `fsync` on.

On the VMs all 14 verdicts held through the 15 faults, over 149 rounds, 1,379 acknowledged and 1,002 refused uploads, 15,636
answers about the newest version and 965 distinct pulls. None of the 22 uploads begun without a quorum was acknowledged. The
worst merge error was 1.5e-7 and the worst start 0.62 units. Two more versions came within 8.7 s each time, timed as above.

Neither control was repeated, nor was the operator's walk on the VMs. No fault here slows a disk, so the run shows that the
change broke no promise under these faults, and not that it works.

## Release 0.3.0

Each run was made once, at c2a66b3, on one machine of 32 cores where other runs kept the load average near 20. None broke one of
the six promises. The 500 rounds failed their limit on memory. Neither the VMs nor the control without `fsync` were repeated.

| Run | Faults | Versions | Acknowledged | Worst merge error | Worst start, in units | Verdict |
|---|---|---|---|---|---|---|
| `local`, seed 1 | 15 | 39 | 344 | 1.5e-7 | 0.60 | held, and so did the walk |
| `schedules`, seeds 100 to 111 | 1,176 | 1,731 | 6,317 | 1.5e-7 | 0.62 | held |
| `schedules --lasting`, seeds 4 and 5 | 18 | 52 | 204 | 1.1e-7 | 0.63 | held |
| `rounds` | 40 | 500 | 2,276 | 1.4e-7 | 0.60 | failed: memory grew 1.108 times, and may grow 1.1 |
| Large blobs | 12 | 37 | 313 | 1.5e-7 | 0.58 | held |
| Upgrade from 0.2.0 | 7 | 37 | 335 | 1.5e-7 | 0.60 | held |

The last two used the hosts, load and verdicts of `local`, through scripts that are not in the repository.

**Large blobs.** Ten sites sent uploads of up to 92 MB, most over 32 MiB, for four matrices of 8 to 17 million entries. Hosts
were killed, paused and emptied. Links were slowed to 40 or 80 Mbit/s, and one disk and all merges by added sleeps. All hosts
lost power three times, once with a result partly written. The nodes logged 502 cold writes, 9 repeated copies and 20 reads given
up as slow, and made way for a merge 9 times. A separate dense oracle checked each float64 export. No round's own step was
off by more than 1.7e-7 of its update. Only one upload began without a quorum, so this says little about promise 10.

**Upgrade.** Five hosts changed release one at a time under load. No residual was packed until the last had. A node that then
went back to 0.2.0 exited with "upgrade exactmerge", and rounds went on without it.

The list above lacked these promises:

| | Promise | Stated in | Checked by |
|---|---|---|---|
| 38 | Hosts can be upgraded one at a time, and a node refuses a newer format | operating, architecture | upgrade |
| 39 | The residual's grid costs at most 1e-7 of a round's update, and its packing is lossless | `head.py`, `residual.py` | large blobs: only the whole error |
| 40 | A slow node steps aside, and its work goes to others | architecture | large blobs |
| 41 | Memory, disk and ledger stay within their limits over 500 rounds | promises | `rounds` |
| 42 | A repeated change with an `Idempotency-Key` takes effect once | http | the aimed pause above |
| 43 | Patches and heads are lossless for any bits | patches | - |
| 44 | An export appears whole; a pull spares open files and sets changed ones aside | python, sites | - |
| 45 | Copies lie in different zones | architecture | - |
| 46 | Tokens are stored only as hashes, TLS is required beyond loopback, and a cache refuses what the cluster would | security, deployment | - |

### Why memory grew

The node's heap fragments. What `malloc` has handed out stays near 17 MB, while the free space between those blocks grows.
A packed residual has another size in each round, and glibc's per-thread cache keeps freed blocks from joining their
neighbours. Taking away either stops it. Each row is one run of `rounds` with a probe in the node, read near round 370.

| Nodes | Resident, MB | In use, MB | Free inside the heap, MB |
|---|---|---|---|
| 0.2.0 | 82.9 | 16.9 | 2.2 |
| 0.3.0 | 89.4 | 17.3 | 8.5 |
| Without the mergers' niceness | 88.4 | 17.1 | 8.3 |
| With a full collection every 2 s | 87.6 | 16.6 | 10.4 |
| With `malloc_trim` every 15 s | 86.4 | 17.4 | 9.4 |
| Without packing | 84.9 | 17.4 | 4.1 |
| Packing, but storing the plain values | 83.9 | 17.2 | 4.0 |
| Packing, padded to a fixed size | 83.2 | 16.9 | 4.2 |
| With `GLIBC_TUNABLES=glibc.malloc.tcache_count=0` | 83.9 | 17.2 | 1.6 |

The growth slows, but was not seen to end: 93, 100 and 105 MB at rounds 500, 1,000 and 1,500, where 0.2.0 had 85, 87 and 92.
That run of 0.3.0 failed the limit too, at 1.105. Growth with large matrices was not measured.

### With the residual padded

Since a69c5ea a packed residual is padded to coarse sizes. All runs but the upgrade were repeated at b57f385, unchanged, once
each, side by side at a load average near 19. Memory grew 1.046 times, to about 85 MB. No run went past 500 rounds.

| Run | Faults | Versions | Acknowledged | Worst merge error | Worst start, in units | Verdict |
|---|---|---|---|---|---|---|
| `local`, seed 1 | 15 | 39 | 338 | 1.6e-7 | 0.61 | held, and so did the walk |
| `schedules`, seeds 100 to 111 | 1,172 | 1,589 | 5,222 | 1.6e-7 | 0.62 | held |
| `schedules --lasting`, seeds 4 and 5 | 18 | 50 | 174 | 1.0e-7 | 0.61 | held |
| `rounds` | 40 | 500 | 2,315 | 1.5e-7 | 0.61 | held |
| Large blobs | 12 | 37 | 328 | 1.6e-7 | 0.58 | held; promise 10 went untried |

With large blobs no read was given up as slow, against 20 before. While one host sent at 40 Mbit/s, two rounds took 34 and 22 s
from close to publish, against 9 s each. The likely cause is d2cfa9f: a read is judged only against 8 or more from the last
10 s, and these rounds have few reads and lie 20 s apart. No run isolated that change.

### With the ageing of reads taken back

b8ac448 reverts d2cfa9f. The same runs were repeated at 306a452, unchanged, once each, side by side at a load average near 24.
Memory grew 1.053 times.

| Run | Faults | Versions | Acknowledged | Worst merge error | Worst start, in units | Verdict |
|---|---|---|---|---|---|---|
| `local`, seed 1 | 15 | 39 | 340 | 1.6e-7 | 0.61 | held, and so did the walk |
| `schedules`, seeds 100 to 111 | 1,174 | 1,494 | 4,916 | 1.6e-7 | 0.63 | held |
| `schedules --lasting`, seeds 4 and 5 | 18 | 49 | 174 | 9.2e-8 | 0.62 | held |
| `rounds` | 40 | 500 | 2,321 | 1.1e-7 | 0.61 | held |
| Large blobs | 12 | 37 | 324 | 1.6e-7 | 0.58 | held; promise 10 went untried |

Slow reads are given up again: 18 with large blobs, each while a link was slowed. With the host at 40 Mbit/s, the two rounds took
10 and 9 s from close to publish. They held 6 and 7 uploads, where those of 34 and 22 s held 9 each.

### As the manual of 0.3.0 gave them

Over seeds 100 to 111, 12,365 pulls and 35,090 downloads were checked, and two more versions came a median of 2.2 s after each of 360
healings, and 9.4 s at worst. Under one lasting fault they came within 2 to 9 s, and in 31 s with one of three nodes at 8 kB/s. Over 500
rounds the worst start was 0.61 units, and memory, disk and ledger grew 1.05, 1.00 and 1.06 times.

## Release 0.4.0

The check was extended from the promises and the manual alone, and run before its author read any of the package's source. It had one
lossless bfloat16 model whose admin only closed rounds, and so tried none of what this release adds.

### What is newly promised

The last column names a function in `judge.py`, `rounding.py` or `decisions.py`. Number 38 above no longer holds: this release is
installed with all nodes stopped.

| | Promise | Page in `docs/` | Checked by |
|---|---|---|---|
| 47 | Only an admin's logged action sets an upload aside. It then does not count, and the receipts list it | promises, reviewing | `set_aside`, `durable` |
| 48 | Its site is told, and a repeat of its push is refused | reviewing | `told` |
| 49 | After an exclusion at any moment, the version is the exact mean of the rest | reviewing | `exact`, `steps` |
| 50 | No site can fetch a held version. An approval publishes the merge that it names, as it was exported | reviewing | `held` |
| 51 | A rollback or a discard publishes an earlier version's very weights | operating, reviewing | `rolled_back` |
| 52 | `min_sites` holds for each tensor that a round changes, also after an exclusion | reviewing | `covered`, `once` |
| 53 | A cap refuses a larger claim, and holds a round that has accepted one | reviewing | `capped` |
| 54 | A frozen node cannot repeat a change after a later one, and a change survives a power cut | http, architecture | `last_word` |
| 55 | An accepted upload still counts after its site is revoked, and a new site counts at once | operating | `durable` |
| 56 | A rounded update is within the tolerance in each matrix. `exact`, a tolerance of 0 and extras are never rounded | uploads | `steps` |
| 57 | Promise 4 holds for what was sent, and a receipt states the true error | uploads | `sole_rounder`, `audited` |
| 58 | Rounding has no bias, and a version states its combined error | uploads | `unbiased`, `stated` |
| 59 | The same adapter gets the same receipt, whatever the tolerance has become | sites, uploads | `refusals` |
| 60 | Extras are averaged with the same weights and promises, and one that is left out does not change | adapters | `exact`, `steps`, `whole_start` |
| 61 | With `site_dtype`, every tensor comes in that dtype, within one of its units | operating, arithmetic | `whole_start` |
| 62 | Patches, whole grids and `pull.tar` give the same bytes, at any lag | patches, http | `identical` |
| 63 | A report has the true shares, norms, metrics and means, and sites get the newest settings | reviewing | `reported`, `last_word` |
| 64 | A backup is one moment, with all that was acknowledged before it, and its round goes on after a restore | operating | `restored`, walk |
| 65 | An adapter that did not move, or was made afresh, is refused | adapters | `guarded` |
| 66 | A running node whose folder is emptied stops counting as a holder | architecture | `durable`, `repaired` |
| 67 | A refusal is final, even against a paused node | http | `refusals`, but no fault is aimed at it |
| 68 | No site dominates a round, and outliers are flagged or refused | reviewing | - |
| 69 | A site is told when a restore gives a version's number to other weights | operating | - |
| 70 | Data of earlier releases opens, and earlier clients are refused clearly | changelog | - |
| 71 | Proxies, limits on memory, rotation of secrets, deadlines, quantized bases and differential privacy | sites, security, training | - |

### Judging rounded uploads without their decoder

Only the product's decoder can say what a rounded upload holds, and an oracle that used it would share its faults. So the step between
two float64 exports is judged instead. Where one site alone rounds, the step less the others' exact updates is what that site sent. Its
distance from the exact update must be the receipt's figure to 0.1%. With the start added it must also have the site's rank, so its
singular values beyond that rank are the merge's own error, and must be within 1e-6. Noise of 2e-6 hidden under a rounding of 10% is
caught that way. Where many round, only the bound, the stated size and the bias are judged, and later rounds go on from the export.

### What it found

| Fault | Evidence | Cause | Mend |
|---|---|---|---|
| A push that counted was refused when repeated | 6 times in 13 rounds, with no fault | An upload was known by its bytes. The site dropped those at the publish, and coded the adapter anew under another tolerance. | The cluster knows a repeat by the exact factors and the examples, on every route. |
| The ledger grew with the rounds | 1.83 times over 500 rounds, where 1.2 is allowed | Every close now left an outcome, kept until there were 10,000. | A close's outcome goes once its round is published: 1.03. |
| Buffers outlived their transfers | In 15 s, 88 cycles of closures, which held blobs' buffers | `Peers.first_of` had an inner function that called itself, and a node collects cycles only every 20,000 objects. | It calls the method. |
| A node's memory grew | 1.106 times over 500 rounds, where 1.1 is allowed | The heap fragments, as in [0.3.0](#why-memory-grew). Coded uploads and patches have new sizes in every round. | Nodes start without malloc's thread caches: 1.03. |
| A frozen node deleted a model during its restore | Once, in `schedules --admins`. The log shows a second deletion, of the unfinished model, as the node woke. A second restore worked. | The client sent the ledger's revision with every change but a deletion. | It sends it. |
| `from exactmerge import Factors` failed | It is a public name | It was never exported. | It is. |

For the memory, each row is one run of `rounds` with a probe in the node. All have the cycle mended.

| Nodes | Free inside the heap after 150 s, MB | After 400 s, near round 190 | Resident then |
|---|---|---|---|
| As they were | 7.6 | 12.7 | 98 |
| With `malloc` in place of `aligned_alloc`, which was my guess at the cause | 9.8 | stopped | |
| With `tcache_count=0` | 4.6 | 4.8 | 90 |

glibc reads that setting only as a program starts, so a node replaces itself once, before its slow imports. Setting it in the service
file and in `up` would have missed every other way to start one. On 200 sites and 3 TLS nodes of a busy machine, four rounds cost the
nodes 34 to 38 s of CPU each with the caches and 36 to 38 s without, and the turnaround was 6.6 to 7.3 s against 6.8 to 7.4 s. That does not
rule out a cost of a few percent. Peak memory was 3 to 7% lower. It was not compared at full size.

Twice the oracle was wrong, and was changed:

| Verdict | Why it was no fault | Now |
|---|---|---|
| An extra was off by 1.4%, with a float16 model and a site that saved in bfloat16 | The product takes the start as cast to the site's dtype, so that a cast is no update. The manual did not say so. | The manual says it, and the oracle does it. |
| A float32 start was 3 units off, in a bias that began at zero | It was held against the exact mean. That may be 1e-6 from the merged weights, which is many units of float32. Against those it was 0.83. | Every start is held against the export, and one of 16 bits against the exact mean too. |

Both models first ran in one process, on one cluster. Its 135 threads then spent half their time handing over the interpreter's lock,
and a round took 20 s. Each model now has its own process and hosts.

### The manual of 0.3.0 against this release

A script ran the examples of its README and of its pages on Python, HTTP, sites, training, operating and patches against both releases,
with a small Llama and real PEFT, and the commands that write a cluster's settings. It compared every option, signature, route, metric
and field of `--json`. None has gone. One example fails: `encode_patch` and `apply_patch` now take grids. The changelog did not name
them, and now does. The HTTP example had to train its adapter first, since one that did not move is refused; the changelog has that.
The steps under systemd and the benchmarks' commands were not run.

### Runs

All on one machine of 32 cores, at load averages of 20 to 100. Nothing was run on separate machines, and no upload was over 100 kB.
"Final" is 09332b4. Two changes followed: a cap on the default scale, and the deletion's mend. Only the last three runs have them.

| Run | Source | Faults | Versions | Acknowledged | Verdict |
|---|---|---|---|---|---|
| `governed`, float16 served in bfloat16 | bdf09a3 | 13 | 33 | | broken: the repeated push |
| `rounds` | bdf09a3 | 41 | 500 | 2,591 | failed on memory and on the ledger |
| `governed` by `remote`, float16 | after the mends of those two | 0 | 10 | 99 | held, by the corrected oracle |
| `governed`, float32 | the same | 13 | 32 | 343 | held, by the corrected oracle |
| `rounds` | a068626 | 41 | 500 | 2,487 | held; memory 1.035 |
| `plain`, and the walk | final | 17 | 46 | 421 | held |
| `governed`, seed 1 | final | 13 | 30 | 319 | the six promises held, and rounds stopped under one fault: see below |
| The same, with the schedule mended | final | 13 | 33 | 360 | held |
| `governed`, float32 served in bfloat16 | final | 13 | 32 | 359 | held |
| `plain`, with nodes that never sync | final | 4 | 10 | 106 | broken, as it must be |
| `schedules --admins`, seeds 100 to 103 | final | | | | three held, and one waited for a repair in vain: see below |
| The same, with that wait mended | final | 232 | 181 | 486 | three held; in one a late deletion ended a restore: see above |
| `schedules --lasting`, seeds 4 and 5 | final | 18 | | | held |
| `rounds` | final | 41 | 500 | 2,525 | held; memory 1.045, so it still creeps |
| `plain`, and the walk, seed 47 | 8691b8e | 17 | 45 | 427 | held |
| `governed`, float16, seed 47 | 8691b8e | 13 | 37 | 408 | held |
| `schedules --admins`, seed 101 | 8691b8e | 58 | 46 | 126 | held, with 13 restores |

Those three were each run once. A seed does not fix the timing, so the evidence for the deletion's mend is `test_late_deletion.py`.

Two runs failed by faults of their harness. Each was mended and repeated with the same seeds, which do not fix the timing.

| Failure | Evidence | Mend |
|---|---|---|
| No round for 98 s while one ledger host was cut off | Another member had been emptied, and had begun to rejoin 8 s before. It could not vote yet, so two of three were away. Rounds went on at the healing. Why that rejoin took over 8 s, and another 1 s, was not found. | The schedule waits for `serving as voter`, as the manual asks, and fails if that takes 90 s. |
| A blob did not regain its copies in 90 s | No site ever had its model's id, and a creation was under way as the ledger lost its quorum, so it was taken for one that had been started over. The harness meant to skip such blobs, but knew them by hash, and a live model had the same one. | It knows a blob by model, round and hash. |

## Release 0.5.0

The check was extended from the promises, the manual and the changelog. Its author read the package's source only to call its reader of
uploads, and to learn which line of the log shows a doubled sum.

### What is newly promised

The last column names a function in `judge.py`, `rounding.py` or `decisions.py`.

| | Promise | Stated in | Checked by |
|---|---|---|---|
| 72 | Once faults end, rounds go on without an operator, however many nodes were away | promise 7 | `live`, with up to five of five away |
| 73 | A close, exclusion or rollback is refused if `if_hold` or `if_uploads` no longer holds | http | `as_shown`; not `if_enough` |
| 74 | An approval needs a storage quorum | reviewing | `quorum` |
| 75 | Revoking a site that has pulled does not lower the default `min_sites` | reviewing | `leaver` |
| 76 | A record in int8 is within the tolerance, its receipt has the true error, and the merge is exact for what was sent | uploads | `as_sent`, `sole_rounder`, `unbiased` |
| 77 | Replicas are identical, also where two nodes summed one matrix | promise 6 | `identical`, `repaired` |
| 78 | Waiting sites that share a ledger write never get a stale version | architecture | `forward` |
| 79 | A site is served nothing of a version that is held or unpublished, though nodes have fetched it | promise 3 | `not_early`, `forward`, `held` |
| 80 | Requests between nodes are bounded, and load does not cost a node its lease | changelog | - (five nodes are too few) |
| 81 | A slow node steps aside within seconds | changelog | `live`: only that rounds go on |
| 82 | A false statement of rounding is refused, and rounding never passes `max_update` | uploads | - |
| 83 | After a rollback, honest sites are not refused | changelog | `guarded` |
| 84 | A report flags exposed sites and identical adapters, and counts a mean's senders | reviewing | - |
| 85 | A round of any size can be discarded, and ledgers and backups of earlier formats open | changelog | - |
| 86 | A node stays within its memory and open files | changelog | - |
| 87 | What `train`, a `Learner` and `push` refuse, and the privacy budget | training, security | - |

`as_sent` is the one verdict that uses the product's decoder. It holds the decoded factors against the site's own files, and the export
against their mean. So promise 4 is now judged to 1e-6 where many sites round, too. `sole_rounder` still needs no decoder.

### On separate VMs

Five servers of 2 cores, three with a ledger member, with TLS and the strict set-up. Two more VMs each ran one `plain` and two `governed`
models at once, so a fault met six rounds in different phases. Each run was made once, and no upload was over 100 kB.

| | At ce0dd62 | At 2cfb95b |
|---|---|---|
| Faults | 12 | 7 |
| Power cuts of all five; of one to four | 4; 3 | 4, one with a member's disk emptied; 2 |
| Other faults | four nodes killed before an approval, one host cut off, three sides, a pause, and a host with a slow link, disk and CPU | a host that nobody hears |
| Calls: done, refused, unknown | 71,344; 50,244; 42,127 | 30,382; 21,568; 26,577 |
| Versions; acknowledged uploads; those set aside; those lost | 235; 2,549; 253; 0 | 94; 1,014; 115; 0 |
| Rounded uploads decoded, and their records in int8 | 360; 2,640 | 152; 1,136 |
| Uploads and approvals begun without a quorum, and those done | 152; 0 | 27; 0 |
| Answers to long polls; requests for the next version's files | 6,190; 60,056 | 2,953; 28,400 |
| Admins' changes; conditional actions; backups; restores | 815; 381; 55; 29 | 325; 160; 32; 24 |
| Times that a node began to sum a peer's matrices | 54 | 35 |
| Worst merge error; worst start, in units | 1.6e-7; 0.90 | 1.7e-7; 0.91 |
| From a healing to each model's next version, s | 4 to 14 | 9 to 41 |
| Verdicts broken | 0 | 0 |

In the second run the control shared the servers, and the next cut often came before a slow model's next version, hence the 41 s.
Backups were restored on a cluster of one node, not on the five.

**Few cuts met a merge.** These merges are over before a cut from outside arrives. The first run's aimed cut met none, by the record of
answered closes. In the second, two cuts of all each met one model between its close and its publish. `local` strikes inside the merge every time.

**The control lost its data, but gave no verdict in time.** A second cluster, whose nodes never sync, ran on the same disks through the same
cuts. Its status then named all 8 uploads of its round as lost, and all 57 blobs as out of reach, and it published nothing more. Its judge was
still waiting for rounds and repairs when the VMs had to go. A run that is stuck now skips those waits.

### On one machine

Each was run once, at 2d5570d with seed 1. The walk was not repeated.

| Run | Faults | Versions | Acknowledged | Verdict |
|---|---|---|---|---|
| `governed` | 14 | 34 | 393 | held |
| `plain` | 18 | 46 | 438 | `live` broke, by a fault of the harness; the others held |
| `plain`, with nodes that never sync | 3 | 6 | 63 | broken in 7 verdicts at the first cut of all, as it must be |

`live` wants two versions while one host is down. The new long polls saw version 17 just before a cut, but the schedule counted from the
readers' 16, and so healed at version 18, after 8 s. The long polls now move the schedule's count too, which keeps such a fault in force for longer.
The verdict is unchanged.

### Repeated with large uploads

The runs above had three gaps: no upload over 100 kB, few cuts in a merge, and no cut of a site. Nodes have also since gained worker processes, `push` syncs
its copy while it sends, and sites leave a silent node in a new way. The additions were written from the manual, without reading the package's source.

| | Promise | Stated in | Checked by |
|---|---|---|---|
| 88 | The promises hold for uploads of many MB, lossless and rounded, whose transfers are cut | sites, uploads | the model `large` |
| 89 | If a worker dies, a thread does its work | architecture | `large`: `exact` and `live`, after a kill of all workers |
| 90 | A site goes on through another node when its own falls silent | sites, failures | `large`: `live`, but not the 5 s |
| 91 | A receipt's upload survives the site's power cut, and is sent again if every copy is lost | sites | `outbox` |
| 92 | A power cut in a pull leaves one whole version, and a push that was cut counts once | sites | `outbox` |
| 93 | Workers end with their node and give memory back, and the bytes are the same with any number | architecture, arithmetic | - |
| 94 | `export --lora` is the best adapter of its rank, and a crowded node's `Retry-After` is followed | exports, http | - |

Thin matrices give large uploads with a cheap dense oracle: 65536 x 72 at rank 64 has about as many factor values as entries. Rounding leaves 3 to 6 bits
a value, so rounded uploads reach only 4.3 MB. The record's arrays are kept in files, 15 GB for 46 rounds, and judging them took four minutes.

One run at 05a560d had `large` on one VM, and `plain`, `governed` and the control on another. [Fault runs](fault-runs.md#power-cuts-on-separate-machines) has
its figures. Every verdict held, and no node or member exited by itself.

- **Cuts now meet merges.** The load stops just before its close or its pushes, and the cut follows the release by 0.3 to 2 s. A clock on each server gives the
  cut's moment. Six cuts fell between an answered close and any sight of its version, 0.02 to 0.8 s after the answer. Five of those met `large`. Five cuts met 13 of its pushes.
- **Workers were used.** They spent 33 s of CPU, and the nodes logged the loss of all ten that were killed.
- **The control gave its verdict this time.** It lost all 8 uploads of its round at the first cut, and broke four verdicts.
- **Few uploads met a silent node.** One push of `large` took 6.1 s when a host went silent and lost power. None seems to have been at the paused node.
- Only 20 uploads and approvals were begun without a quorum, since most outages were marked for 3 s.

On one machine, at the same commit, `large` held through 8 faults, 21 versions and 98 uploads, and so did all 17 verdicts of `outbox`. With the syncs of its push
switched off, the site could not send its upload again, and `outbox` failed as it must. `plain` (18 faults), `governed` (14) and the walk held on commits of the half hour before.

### The manuals of 0.3.0 and 0.4.0 against this release

At d5793b9, all 44 and 59 commands that they show were parsed. A script then ran their examples for sites, admins, training, Python, HTTP and backups on
three nodes, with a small Llama and real PEFT. It shortened the training loops, and gave DistilBERT's name to a small local model. All passed, but
for the two breaks of 0.3.0 above. The systemd steps and the benchmarks were not run, and of the example on patches only the imports.

Every option, default, parameter and route of 0.4.0 is still there. Since 0.3.0, four defaults of `train` have moved into the settings with the same values,
and two routes between nodes have gone.

`tests/upgrade` had tried 9e8d54a only on SQLite and b617721 only on etcd. It now opens all three releases on both ledgers and from their backups, and all six pass.

## Tests that their authors changed

| Change | As strict? |
|---|---|
| Promise 6 over 500 rounds: a ceiling of 0.635 units replaced "no growth from round 1" | The first form asked for something false, since weights start on the grid. Run to 3,000 rounds in three dtypes, the worst was 0.60 in the first 300 and 0.59 in the last 300. Sites at full rank reach 0.43, and have since been given a lower ceiling. |
| An unanswered close was allowed to raise the base error, and later was not | Looser for 16 minutes, then as strict as before. |
| Five kinds of fault count only if they act, and so may be absent from a schedule | The counts are more honest, but the test would pass if those five never acted. A new test demands that each does. |
| The ledger's growth is judged without the admin log | Fair only if the log is trimmed, which no test showed. One does now. |
| Sizes in `test_residual.py` are taken without trailing zeros, and shape (4, 5) became (4, 7) | Yes, since 306a452. Two bounds that had been loosened by 1 and 8 bytes are tight again. At 52 bits the old shape pads to exactly the plain size and must stay unpacked, and a test now fails if it is packed. |
| The storm waits for a rejoining member to vote | For the stated limits, yes, and a rejoin must now end in 90 s. It no longer strikes during a rejoin. At seed 47 four rejoins took 0.5 to 7.3 s, and the slow one is still unexplained. |
| A harmed blob is known by model, round and hash | Yes. The name made from the ledger's key is the file's name, so every listed blob must still regain its copies. |
| An extra's start is cast to the dtype that it was saved in | The tolerance is the same, but the definition now follows the product. The old oracle fails all 37 versions of seed 47, by up to 0.84%, so the case is well exercised. |
| A float32 start is judged against the export | Looser for float32 alone, and it is what promise 6 says. Every export is still held to promise 4. Starts of 16 bits are judged more strictly. Seed 47 has no float32 start. |
| An empty served file is held to the manifest's hash | Stricter. The manifest's size, not the served bytes, now decides whether a piece is hashed. |
| Other edits to `tests/faults/` before this check | Additions, or mends of the harness. No limit, seed or deadline was eased. |
