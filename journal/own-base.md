# A site's own copy of the base

## The problem

A first pull of a 27B model is 54 GB: 71 minutes at 100 Mbit/s, and over 300 TB from the nodes for 6,229 sites. Most bases are public, so a site often has
the same bytes already, or can get them from a nearer source.

## Options

| Option | Outcome |
|---|---|
| Compare whole files by hash | The origin has no such hashes, so it would need a new format and miss old models. One changed tensor, or other file boundaries, would lose everything. |
| Read the user's files in every round, and keep no copy | Saves a checkpoint's room. But clearing the hub's cache would then cost hours in the middle of a round, and every command would have to know the place. |
| Hard links into the workspace | Pieces are not files of the checkpoint, and an edit in place would reach both. |
| **Copy each piece that matches the manifest's hash** | Chosen. It needs no new format and no trust, and all later code sees an ordinary workspace. |

Since the hash decides, the search can be generous at no risk. It takes a tensor from any safetensors file in the folder, under its key or a name that transformers gives it,
and casts it to the model's dtype. That covers the commonest copy that is not byte for byte: a model that was loaded and saved again, which for GPT-2 changes every key.
For the same reason the hub's cache is searched unasked, in every revision, since most revisions change only the card or the config.

The cache's place comes from its documented variables and not from `huggingface_hub`, which a site that only pulls does not have.

## Smaller choices

- A `--base` that names nothing usable is refused, since a typing error would otherwise cost the whole download. That holds only for a first pull: a script that keeps the option must go on after the copy is deleted.
- The copy ends before the download begins. Overlapping them would save little, and the message about what is missing would come too late to act on.
- A group of small matrices is one piece, so one that differs costs its neighbours' bytes too, at most 32 MB in bfloat16.

## Figures

SmolLM2-135M-Instruct from the hub's cache: 12.6 MB are downloaded in place of 285 MB. Those are the heads, which no checkpoint has.
On loopback the pull takes 2.6 CPU s against 2.9. The times at 27B above are computed.
