# The code against the programs and libraries that it relies on

Tests show that the code works with the releases that are installed. These checks read the other side's source, or ran
other releases, to find what it only assumed.

## etcd

**Run.** Debian's 3.4.23, 3.5.16 and 3.5.30 each passed `tests/ledger`, `tests/deploy`, the independent check and a
schedule of 42 faults. 3.5 needed no change. Three members also went from 3.4.23 through 3.5.16 to 3.5.30 one at a time,
and kept their writes and their ids. Neither Debian nor conda-forge had a build of 3.6 or 3.7, so those were only read.
For 0.5.0, `tests/ledger` and `tests/deploy` were repeated on 3.5.16 and 3.5.30, and all 124 passed on each. The fault runs were not.
For 0.6.0 the two folders passed on both again, with the new writes to etcd's log. conda-forge still had nothing after 3.4.16.

**Read.** Mainly 3.6.14, with 3.4.23, 3.5.33 and 3.7.1 for what differs, and the changelogs.

| Subject | Outcome |
|---|---|
| Settings | 3.7 drops the `experimental-` name of the setting that trusts a peer for its certificate alone. It would have ignored ours, and turned away a peer behind NAT. 3.6 refuses both names at once, so the name now follows the version. |
| Environment | An inherited `ETCD_CONFIG_FILE` voids every other setting, and `ETCD_WAL_DIR` hides the log from the supervisor. These and two more are no longer passed on. |
| Durability | Before 3.4.21 and 3.5.5, a sole member acknowledges a write before syncing it. Those releases are now refused for a ledger of one. |
| Limits | As assumed: 128 guards and 128 writes, 1.5 MiB, leases of 2 s or more. The gateway caps a reply only at 2 GiB, so a page of 2,000 keys fits. |
| Errors | The three that the client retries are all given before a proposal. Every other one counts as an unknown outcome. |
| Guards, watches, leases | A guard on an empty range compares with zero. The last fragment of a watch reply is unmarked. Renewing a lost lease gives a time of 0, not an error. All as assumed. |
| Gateway | 3.6 has a new JSON encoder, set to the same field names and to leaving zeros out. |
| Learners | One at a time, promoted at 90% of the leader's log, and deaf to all but status and local reads. Before 3.4.24 and 3.5.7 one that never started could be promoted; here only its own supervisor asks, once it answers. |
| Log files | Frames and records are the same from 3.4 to 3.7. |
| Upgrades | 3.5.20, 3.5.24 and 3.5.26 mend how membership is stored, which a rejoin changes. The manual asks for 3.5.26 before 3.6. |

### Growing from one member

New members needed nothing new: with no log and a quorum beside them, they rejoin as learners. The founder did.
Restarted with a list of three before the others had joined, it waited for a majority that could not exist. And with a
disk from before the growth it would have resumed beside the quorum, elected itself, and forked the ledger.

Both need the supervisor to know who votes according to its own disk. A marker file was considered and not built, since
it is written before or after the promotion, never with it, and existing data has none. The supervisor instead reads the
voters from etcd's newest snapshot and the changes logged after it. A first version still had a gap: a member that had
been asked while it was a learner went on reporting one voter. `tests/ledger/test_growth.py` has each case.

`cluster add` does not grow the ledger by itself. An operator who then set up only the new host would be left with two
voters, and a ledger that stops if either does. It prints the command instead.

## safetensors

The reader and the writers were read against `tensor.rs`. Then 30,000 small files, with random dtypes and shapes and up
to two random edits of the header, were given to the reader and to safetensors 0.8.0. They agreed on 29,763.

| Files | Difference | Outcome |
|---|---|---|
| 165 | `C64`, `F8_E8M0`, `F8_E4M3FNUZ` and `F8_E5M2FNUZ` were refused as unknown | A mismatch: such a buffer need only be carried along |
| 46 | `F4`, `F6_E2M3` and `F6_E3M2` are refused | Left at first, since they are parts of a byte. Now carried along |
| 26 | A repeated field, or `-0` as an offset, is read here and refused there | Left at first, since every header that goes out is written afresh. Now refused |

An adapter's header may have 16 MiB here and 100 MB there. The writers put the widest tensors first and pad with spaces, as the
library does.

## systemd

The deployment page was followed on three Debian 13 containers under systemd-nspawn, with etcd 3.5.16 and Python 3.13,
from packages fetched beforehand. Rounds went through haproxy. A killed node, supervisor and etcd were each restarted,
and stopping both units took about a second and left no process. A ledger founded on one host grew to three, and a round
was published after the founder's disk was erased. The units needed no change.

Recovery did. Run as root, as the rest of that page is, it left files that the service's user could not open. The member
then took its data for gone and removed itself from the ledger. Now `--recover` and `--accept-ledger` refuse root where
the data is another user's, and a member that may not read its data stops.

## aiohttp and PEFT

| Library | Read | Outcome |
|---|---|---|
| aiohttp 3.14.0 and 3.14.5 | How it retries by itself | After a cut, 3.14.0 sends a `PUT` again with only what is left of its stream, and a node refuses that as no pack. 3.14.5 does not, so it is the oldest that is allowed. |
| PEFT 0.22 | All fields of `LoraConfig`, how patterns are looked up, the scale, and the `orthogonal`, `mica` and `nora` starts | They agree with the code. Three fields that the code does not list are refused if they are set. |

## What 0.5.0 newly relies on

| Subject | Read or run | Outcome |
|---|---|---|
| `SO_RCVLOWAT` | Linux's `tcp_set_rcvlowat`, in an older and a newer form | Lowering the mark signals at once, so an edge-triggered poll misses nothing. Raising it grows the socket's buffer to about twice the mark, which is the kernel's memory and outside the node's plan. An abandoned body leaves the mark high, but its connection is then closed. |
| aiohttp's private `_get_ssl_context` | Its callers in 3.14.5 | The request to a proxy has no proxy of its own and the tunnelled one has, which is how the override tells them apart. If the name goes, a proxy is trusted by `--ca` alone, so nothing more is trusted, and `tests/ops/test_proxies.py` fails. |
| aiohttp's `StreamReader` | 3.14.5 | `total_bytes` counts bytes after decompression. A wrong count can only delay a read until the timer. |
| dp-accounting 0.6 | `PLDAccountant` and the Gaussian's distribution | Its defaults are what the manual states: one record added or removed, and losses rounded up. |
| The stable ABI | `abi3audit` on all six modules | No symbol is outside it or newer than 3.11. No argument format has `#`, whose meaning on 3.11 depends on the headers that built it. |
| AVX-512 VNNI | GCC's `cpuinfo.h` | It is reported only if the system also saves the registers. The other four sets that the kernel uses are not asked for; a hypervisor would have to hide one of them and leave VNNI. |
| Forked workers | CPython 3.11's `multiprocessing` | A dead worker is reaped only when another `Process` starts or at exit, and a node starts none later. An ignored `SIGCHLD` would reap it at once, so the node resets that signal. So its id is not reused, and the node cannot kill or measure a stranger. They are forked before the data folder is locked, so one that outlives a killed node does not block the restart. Their sockets are closed on exec, so the ledger's child does not keep them alive. |
| A worker's silence | socket(7) and signal(7), and a trial | The kernel's timeout reaches Python as an `OSError`, which gives the work to a thread. A node that is stopped and continued gets `EINTR`, and the call is repeated. A whole VM that is frozen for 30 s in mid-call can lose that worker, which costs only speed. |
| Syncing an upload while it is sent | fsync(2) | A sync through a descriptor that was opened later still writes the file's pages, but may miss an earlier error. And the folder is synced first, so a power cut can leave a name with damaged bytes. Both harm only the site's spare copy, whose hashes are checked when it is read. `sync_file_range`, which makes nothing durable, is used nowhere. |
| SQLite's `group_concat` | Its documents on aggregates, limits and rowids | The order is arbitrary, so the rows are sorted by `rowid` afterwards, and one statement sees one snapshot. A value may have 1 GB, so a watch's 1,000 revisions would have to hold 500 MB to fail. |
| Free-threaded Python | The native modules' static variables | All are filled at import. The second event loop, which renews the lease, has its own etcd client and calls no pump. |
