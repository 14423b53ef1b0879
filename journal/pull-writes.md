# What a pull must write

## The problem

A pull of a 70B model writes 147 GB for a download of 0.8 GB. The idea was to clone the last start and write only the changed entries, with the tail
kept out of the base as a frozen adapter so that few of them change.

## Why that cannot work

A disk writes blocks, and a round's changes are spread evenly. `python -m journal.code.dirty_blocks` counts them for a bfloat16 matrix of 4096 x 4096 with weights of 0.02:

| RMS of a round's residual | Entries changed, tail folded | Entries changed, no tail | Blocks of 4 KiB changed, no tail |
|---|---|---|---|
| 1e-5, the target's | 52% | 2.3% | 100% |
| 1e-6 | 51% | 0.24% | 99.2% |
| 1e-7 | 51% | 0.02% | 38% |

The first column depends on how far the synthetic head moves. The others do not. So a frozen tail would save no block at any useful learning rate, and
it has [its own faults](training-tail.md) in plain PEFT. **A matrix that was trained is written whole, on any file system.** Only a site that keeps its weights in memory avoids that.

## What can be saved

The tensors that did not change. With every linear layer trained they are 3% of Llama 3.1 70B and 13% of the 8B. With only `q_proj` and `v_proj` they are 91%,
and about as much in a mixture whose experts are not trained.

| Option | Outcome |
|---|---|
| **Hard-link a file that has no trained matrix** | Chosen. It works on ext4, and the page cache is shared too. |
| **Give the fixed tensors files of their own** | Chosen, since otherwise nearly every file has both kinds. Only for a checkpoint that has an index already, so a program that opens `model.safetensors` still finds it, and only from 16 MiB a file. |
| **Clone the other files, where reflinks exist** | Chosen. It also spares single files, matrices that nobody trained, and a repeated pull. |
| `copy_file_range` for each unchanged tensor | It shares blocks only between aligned offsets, which tensors lack, and copies elsewhere. |
| Write into the start before last | It needs no reflinks, but keeps a third copy, and a trainer may still have that one mapped. |
| Serve the base through FUSE | It would write nothing, but needs a process that outlives the pull, and rights that a clinic may not give. |

We feared that overwriting a clone would be slower than writing a new file. On XFS in a loop device it is not: 1 GiB with its sync took 1.35 to 1.62 s into a clone,
and 1.34 to 1.70 s into a new file, in turns, for the same CPU time. Btrfs and ZFS take the same request, and were not tried.

## Knowing what is unchanged

A first design compared the two manifests, ranks and targets. It would have carried a flipped bit from start to start for ever, where a pull had always mended one.
So the pull makes the bytes as before, and writes from the first 128 KiB that differ. A changed tile costs one short read more. A fixed chunk is hashed
where it lies, in place of the workspace's copy, so it is read once as before.

A file is taken over only if its size and time are as its pull left them, so one that the user has changed is still set aside. A linked file is shared with the last start,
and only damage in it is ever written.

## Trying to break it

Checking the time only before the link was not enough. A write into `work/base` during a pull reached the new start too, which then recorded it as right.
The pull now looks again just before the switch, and gives up if a shared file has changed. Mending damage keeps the file's time, so that it is not taken for the user's write.
A descriptor that was opened for writing before a pull could still write into the new start afterwards, so a pull now asks whether there is one:

| Option | Outcome |
|---|---|
| Never link | Right, but without reflinks a site that trains only `q_proj` and `v_proj` would write eleven times as much. |
| Make the files read-only | It does nothing to a descriptor that is open already, or to root. |
| Search `/proc` for writers | It misses other users and other containers. |
| **Take a read lease, and give it back** | Chosen. Linux grants one only if nobody has the file open or mapped for writing. It takes three system calls a file. |

A file that gets no lease is cloned or written, as is every file on a system without leases. The pull asks again just before the switch, for a writer that came meanwhile.

These trials found nothing:

- Five small GPT-2 and Llama models ran 14 versions with two rollbacks. They had tiles down to one row, groups, cut embeddings, extras and another dtype for sites.
  Loaded by transformers and PEFT, all three kinds of export were within 5e-8 of the pushed changes. A site that had missed up to six versions held the same bytes as a new one,
  also after `save_pretrained` into its base, and with its own float32 copy that differed in one entry and was then deleted.
- A pull was killed at each of its 35 changes to the folder. Pulls and exports met a really full disk 70 times, with the check for space turned off.
- Workspaces were copied by `cp` with `-a`, `-r`, `-rL`, `-aL` and `-al`. One was used by 0.6.0 and 0.7.0 in turns, and one with 0.6.0's traces needed only the next patch.
