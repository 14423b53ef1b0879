Superseded by [one rule for starts](one-rule-for-starts.md). A start is now measured in the trainer, and the check described here is gone.

# Which base was loaded

The adapter's stamp shows which adapter a trainer loaded. Of the base, PEFT saves only the path that it was given, in
`README.md`, and the manual's `work/base` is the same for every version. Access times were built, and later a watch for opens. A trainer that
resolves the path needs none, since a start's folder is named for its version and its matrices.

| Option | Why not |
|---|---|
| The version in the base's `config.json` | `from_pretrained` overwrites `_name_or_path`, and PEFT saves no other entry that we could choose |
| The version in the tokenizer's files | Only some trainers save them, and the tokenizer is loaded apart from the weights |
| A path of its own in `Start.base` | It leaves the manual's `work/base` as it was, and a program that keeps its first `Start` loses the folder at the next pull |
| A link for each version, all to the current base | The same gap, and `cp -rL` of the workspace would copy the base once for each |
| A pull that waits while the base is open | A loader closes the files before it opens the adapter, and a base in memory needs none |
| Access times (chosen) | Blind under `noatime`, and once anything else has read the new base |

A pull dates the access to each file of weights 2 s before its last change. Under `relatime`, Linux's default, the first read or
map moves that date. A copy that keeps no times looks read, and so passes.

An unread base alone proves nothing, since a trainer may see the folder through a read-only mount, which notes no reads. So
the push is refused only if all of these hold:

- Its folder names no base that could be compared and found right.
- One of the files is unread, and held other matrices when it was last read. The pull hashes them file by file, so that a repeated
  pull changes nothing, and a pull between two shards shows.
- An earlier base was read, and so was the pulled adapter if there is one. At first the adapter was enough, which
  [refused a trainer with a read-only base](bugs/read-only-base-refused.md).

We expected a round whose whole update fits into the adapter to leave the base as it was, so that keeping it in memory would be
right. It does not: the head's rounding goes into the base. On a matrix of 96 by 96, one such round changed 3% of the entries and
0.3% of the norm, a tenth of what it had taught. A stale copy of the folder was already refused for that, and now this is too.

A wrong refusal needs a trainer whose reads are not noted, and another reader of an earlier base whose reads are.
`--assume-start` overrides it, and the workspace then forgets the earlier reads.

## Looking again for better evidence

**Something that travels with the model.** A mark was put under seven keys of `config.json`, in the generation config, in the weights' metadata and in the base's
card. With transformers 5.27 and PEFT 0.22, none reached any file that PEFT saved. One way does work: an `attribute_map` in `config.json` can send the loaded path to
another attribute, so that `_name_or_path` keeps our mark and the card shows it. It lost for two reasons. It replaces the class's own map, which 234 of 849 configs have:
Llama loaded, and GPT-2 and BLOOM raised AttributeError. And any mark outside the weights refuses a trainer that keeps its model and loads each new base's weights into it,
which is right. A mark inside the weights is never saved.

**The page cache.** The pull would drop 2 MiB of the base from the cache, and a push would ask `cachestat` whether they have come back, with the next 2 MiB as a control.
That needs no access times. On ext4 under Linux 7.3:

| Since the pull | Pages cached, of 512 | In the control | Verdict |
|---|---|---|---|
| Nothing read it | 0 | 512 | Unread |
| It was read | 512 | 512 | Read |
| It was read, and then dropped from the cache | 0 | 0 | Unknown |
| It was read with `O_DIRECT` | 0 | 512 | Unread, wrongly |
| Nothing read it, on tmpfs | 512 | | Read, wrongly |

So it moves the wrong refusal to `noatime`, where there is none today: one backup on the host would bar a trainer that reads directly or from another machine. It is as blind
as access times once something else has read the base, and needs Linux 6.5. It was not built.

**A mark in the spelling of `Start.base`**, through an empty folder and `..`, would lead to the current base and cost no space. But a program that loads its first
`Start.base` anew in each round is right, and would be refused. It was not built.

**The maps of running processes** show a deleted base that is still held, but only while the model is on the processor and was not cast. It was not built.

**A watch for opens (built).** inotify reports an open through any mount, but only to a process that is still there. A trainer that keeps a base in memory is such a
process, and if it also pulls and pushes, `client/site/opens.py` adds what it sees to the access times. The rule is the same, so a file system that reports nothing bars no one.

- Opens count only for the process that watched. If another one took them for access times, it would refuse every right push under `noatime`.
- A pull opens the base that it replaces. So once one has begun, the watch says nothing.
- It watches opens and not reads, since a map makes no event.

It costs one descriptor for each process that has pulled. Under `noatime`, a trainer on another machine now needs `--assume-start` once if something on this one opened an earlier
base, as it already did elsewhere. The command line's `pull` ends before training begins, so for it both limits stay, each with a test that is expected to fail.
