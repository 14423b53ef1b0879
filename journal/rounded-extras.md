# An extra that went through 16 bits

With plain PEFT, a float32 extra that is loaded in 16 bits and widened again starts from its rounding, and the push takes that for training.
The first rule looks for the rounding in the change. It is blind where a tensor began on the 16-bit grid, as a norm of ones or a widened
checkpoint does. The rounding is then just minus what has been learnt, and any such file could also come from a right start.

## Removing the cause

| Option | Why not |
|---|---|
| Pull the extra already rounded, and take the change against that | It is certain. But every float32 site would start 400 to 21,000 units from the merged norms of the runs below, where promise 6 allows one. That harms the sites that follow the manual, to spare those that do not. |
| A mark in the pulled values that a cast destroys | It has to outlast training, which moves an entry by 1e-4 or more. That is some thousand units too. |
| A tensor in PEFT's folder that shows the base's dtype | PEFT widens the factors before it loads them. It saves a frozen tensor only for an embedding that is adapted or resized, and all else that it saves is trained. |

## The factors as a witness

What the extra alone cannot tell, the rest of the upload can. A site that trains against the others does so with its factors too. We
expected the two directions to be loosely related at best. In right uploads the extras' cosine with what they had learnt was about that of the
factors' update with the heads, or higher. So a push is refused if all of these hold (`checkpoints/peft/rounded.py`):

- The factors go onward: a cosine above 0.1, over up to 8 matrices. At rank 0 it is taken within the span of A. Without that it is always near 0.
- The extras whose rounding is mostly what they have learnt go backward, and lag by 0.5 and by 4 / sqrt(entries).
- With the rounding taken out, they lag by under half of that.

The direction of the tensor itself is left out, since weight decay takes it whatever the records are.

## Figures

From `python journal/code/rounded_extras.py CACHE`: five rounds through the real heads, with 1 or 3 members, at rates of 3e-5 to 1e-3, and a quarter of the
uploads at rank 0. The extras are the last norm, or all norms. The pretrained models are rounded to bfloat16 first. The random one also has SGD, weight decay,
a decaying rate, and extras at a tenth or five times the factors' rate. Newcomers never count, and include other labels, noise and a negated loss.

| Uploads refused before, and now | Random Llama | DistilGPT2 | MiniLM, as a classifier |
|---|---|---|---|
| WRONG: every site, from the first round | 0, **358** of 672 | 8, **50** of 64 | 3, **26** of 64 |
| WRONG: a member, in one round | 2, **336** of 672 | 3, **44** of 64 | 0, **25** of 64 |
| WRONG: a newcomer | 9, **153** of 1,344 | 6, **72** of 96 | 2, **19** of 96 |
| Right: a member | 0, **0** of 672 | 0, **0** of 64 | 0, **0** of 64 |
| Right: a newcomer | 0, **0** of 1,344 | 0, **0** of 96 | 0, **0** of 96 |

One refusal has a program mended. Of 200 sites that were wrong in every round, 7 were refused in some round before, and 157 are now.

The limits were chosen with these runs in view, and with room to spare:

| Least lag | Least cosine of the factors | Wrong, refused of 3,136 | Right, refused of 2,336 |
|---|---|---|---|
| **0.5** | **0.1** | **1,083** | **0** |
| 0.3 | 0.1 | 1,146 | 0 |
| 0.2 | 0.1 | 1,152 | 3 |
| 0.4 | 0 | 1,321 | 0 |
| 0.5 | None | 1,759 | 2 |

## Still open

A wrong site passes if its factors do not go onward, as when its records are unlike the others', or if its extras go onward in spite of the rounding.
