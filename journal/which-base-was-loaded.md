# Which base was loaded

The adapter's stamp shows which adapter a trainer loaded. Of the base, PEFT saves only the path that it was given, in
`README.md`, and the manual's `work/base` is the same for every version. Only the last option was built.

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

- Its `README.md` or MLX config names the workspace's base.
- No base with the same matrices was read before. The pull hashes them, so that a repeated pull changes nothing.
- An earlier base was read, and so was the pulled adapter if there is one. At first the adapter was enough, which
  [refused a trainer with a read-only base](bugs/read-only-base-refused.md).

We expected a round whose whole update fits into the adapter to leave the base as it was, so that keeping it in memory would be
right. It does not: the head's rounding goes into the base. On a matrix of 96 by 96, one such round changed 3% of the entries and
0.3% of the norm, a tenth of what it had taught. A stale copy of the folder was already refused for that, and now this is too.

A wrong refusal needs a trainer whose reads are not noted, and another reader of an earlier base whose reads are.
 `--assume-start` overrides it.
