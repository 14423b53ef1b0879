# Shorter guides

The README and the guides for sites and admins had about 21,500 words. A model that tried the product as a new user could not act on most of the known issues,
found the stamp's section to be forensics where five rules were wanted, and looked for the policy and the settings on the wrong pages.

An earlier shortening had left out nouns and kept every case, which made the sentences hard. This one leaves out cases. Tables of options went, since `--help` has them.
So did cases whose message says what to do when they occur. Each page begins with its command.

## The first screen

`simulate` is the one command that trains and judges, and it needed only records. Three rounds of three steps took 7 minutes on four busy cores.
On all clinics' notes the loss was 2.63, against 5.14 alone and 0.76 pooled. On its own notes each of the eight clinics did better alone, and the README says so.

## The figure for NVFlare

NVFlare took 5.1 s for a round of 8 sites of rank 16 and 56 matrices of 4096 x 4096, on a busy machine on which our 0.6.0 took 52 s. It averaged the factors, and made no dense weights.
That script was not kept. Our later figure is from a quiet machine, where 0.6.0 took 47 to 50 s. So the two are only roughly comparable.

## Details that left the guides, and still hold

Models and adapters:

- In a model with code of its own, `fan_in_fan_out` covers the layers whose kind neither their bias nor the code shows. Without it they count as the other layers' kind, or as Linear.
  Without `tie_word_embeddings`, the embedding and `lm_head` count as tied if the file has only one of them.
- For `max_update`, an extra's norm counts as at least that of a tensor of ones.
- Without proof, a float32 base that was loaded in 16 bits and then had its extras widened may pass, and its rounding then counts as training. With proof, the rounded start is subtracted.
- The verifier allows for the rounding of two calls of `unmerge_adapter`. Without `exactmerge run`, it stops only a model that came from the pull; another gets a warning, and its push is refused.
- A changed config, a missing layer, and a cast that rounds a tensor which transformers keeps in float32 also leave a run unverified.
- `--assume-start` sends an adapter that was accepted before only if it has a stamp, comes from memory, or repeats a latest upload that was set aside or rolled back.
- `export --lora` pads small matrices with zeros. Pulls and exports use about an eighth of the machine's memory, and `--lora` a quarter.

Sites:

- A client leaves a node that does not answer after 5 s, or after up to 23 s while it waits for a version. It retries on a proxy's 202, 408, 425, 429 and 5xx.
- Training stops ahead of a deadline by 1.2 times the slowest of the last five pushes, plus 2% of the round and at least 2 s. Private steps are planned for 60% of the time.
- Without a deadline, a site overlaps if it idled for at most 60% of the time between its last two pushes. Carried work is pushed at half of a round's steps, or a quarter after two misses.
- A budget file from before 0.6.0 takes its `id` from its noisy count. If two on one machine agree by chance, the one that has spent less is refused as an old copy. Set its `id` to 32 other hex digits.

Admins:

- A site that the new model has enrolled itself stays behind at `site take-over`. `site import` moves tokens that are no longer in force to `FILE.dead`.
- After a discard or a rollback, the next round draws the same sites, unless the draw had been doubled. A site that is away loses its turn.
- Among 8 or more sites, an outlier lies 4 deviations from the median on a logarithmic scale.
- The last three versions that lost the lead for want of scores, or to a new `--best`, are kept.
- `round approve --manifest` takes the first 12 characters or more, and needs a storage quorum.
- `FUZZ_SEED` and `FUZZ_EFFORT=20` make `tests/ops/test_limits.py` fuzz for longer.
