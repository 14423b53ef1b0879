Superseded by [one rule for starts](one-rule-for-starts.md). A start is now measured in the trainer, and the check described here is gone.

# Telling a borrowed start from training

PiSSA and LoftQ do not start the product at zero, and PEFT's own recipes for them leave `init_lora_weights` at `true`. Only the factors can show it.

## The test

Let Q be an orthonormal basis of B's columns, and P the product. PiSSA, OLoRA, CorDA and Astra all start at a multiple of `Q Q^T W`. LoftQ starts at
a multiple of `Q Q^T E`, where E is what rounding W to 4 bits loses, which NumPy can work out from W. So one number serves for all: the cosine of
`Q^T P` with `Q^T W` or `Q^T E`.

An adapter is refused if two of three small matrices have a cosine above 0.4 and above 4 / sqrt(columns), and hold at least 0.1 of that source.
The three matrices with the largest products are judged in the same way against E, since [LoftQ may replace only a few](bugs/loftq-in-some-layers.md).
Matrices with a side under 32, or whose B is zero, are not judged.

## Margins

Real PEFT and AdamW, every linear layer. "Right" is the default start and MiCA and QLoRA; on the small model also `false`, `gaussian` and `orthogonal`.
The cosine is the median over an adapter's matrices. CorDA and Astra were not run.

| Model | Start | Rate | Cosine | Refused |
| --- | --- | --- | --- | --- |
| Four layers of SmolLM2-135M, ranks 1 and 8, 20 steps | Right | 2e-4, 2e-3 | 0.02 at most | 0 of 9 |
| | PiSSA, OLoRA | 2e-4, 2e-3 | 0.98 to 1 | 6 of 6 |
| | LoftQ, NF4 and FP4 | 2e-4, 2e-3 | 0.93 to 1 | 6 of 6 |
| A random Llama of width 96, ranks 1 to 16, 40 steps | Right | 2e-4 to 1e-2 | 0.11 at most | 0 of 51 |
| | PiSSA, OLoRA | 2e-4, 2e-3 | 0.65 to 1 | 12 of 12 |
| | | 1e-2 | 0.31 to 0.41 | 1 of 6 |
| | LoftQ | 2e-4 | 0.97 to 0.98 | 6 of 6 |
| | | 2e-3 | 0.38 to 0.53 | 4 of 6 |
| | | 1e-2 | 0.14 to 0.17 | 0 of 6 |
| The same, ranks 4 and 32, 600 steps | Default, QLoRA | 3e-4, 2e-3 | 0.14 at most | 0 of 8 |

No single matrix of a right adapter was above 0.31.

## After long training

Training turns the product away from its source, but it only adds to each component. So component i still leans to the source's i-th singular vectors,
or for OLoRA to its i-th of a QR decomposition, in both factors. The leaning is the product of those two cosines, less the mean of the other components' for the same
vectors. Right training may learn a source, but has no reason to learn it in order, so the signs are random. An adapter is refused if the sum over about 48 components
is 4.5 times their norm. That takes 21 components at least.

A decomposition is dear. It is made only of the smallest matrices, with a side of at most 1,024, and only if the product leans to that source by 3 deviations. For the base
it must also have a cosine of 0.2, which spares a converted adapter, whose first half is in order too.

A random Llama of width 128 and three layers of MiniLM were trained at 2e-3 for 60 steps and at 1e-2 for 20 and 60. One kind of right training does nothing but repair the quantized model.

| Refused before, and now | Rank 1 | Ranks 4 and 16 |
|---|---|---|
| WRONG: LoftQ | 2, **2** of 6 | 2, **12** of 12 |
| WRONG: PiSSA | 3, **3** of 6 | 12, **12** of 12 |
| WRONG: OLoRA | 3, **3** of 6 | 9, **12** of 12 |
| Right: the default start, MiCA, QLoRA, QLoRA that repairs | 0, **0** of 24 | 0, **0** of 48 |
| Right: PiSSA and OLoRA, converted | 0, **0** of 12 | 0, **0** of 24 |

Over nine matrices, right adapters reached 2.1 times the norm, and wrong ones of rank 4 had 5.4 to 6, which is the most possible. On matrices of 1,024 by 4,096, LoftQ at rank 16
was found under noise of 0.03 an entry, also with double quantization. A right push took 0.9 s of CPU for 0.6, and one that is decomposed took 3 to 4 s.

## After earlier rounds

The figures above are from a first round. Later the base at rank 0 is `W + D`, where D is what the rounds have taught. A site that keeps its seed has the
rows of A that D grew from, and goes on along D, so its product came to lie along the base. A borrowed start holds W and D alike, and training holds D alone. So the direction of
`Q^T D` is taken out of the product and of the base, and the smaller of the two cosines counts. At rank 1 that also decides whether to test the order, since a lone component is always in order.

From `python journal/code/same_seed.py RANK [pretrained]`: six rounds of 30 steps from one seed, at 3e-4, 2e-3 and 6e-3, with PiSSA and OLoRA on the bases of rounds 3 and 6.

| Refused before, and now | Random Llama, rank 1 | Rank 2 | Rank 8 | Four layers of MiniLM, rank 4 |
|---|---|---|---|---|
| Right, of 18 | 12, **0** | 10, **0** | 4, **0** | 0, **0** |
| WRONG: PiSSA and OLoRA, of 12 | 12, **12** | 12, **12** | 12, **12** | 12, **12** |

Comparing with W alone was the first idea, and was not run. Where D outweighs W's strongest components, PiSSA takes mostly D, and its cosine with W is low too.

## What was tried or weighed

- A threshold of 0.5, with 5 / sqrt(columns), refused no right adapter either, and fewer wrong ones at a rate of 2e-3.
- `<P, W> = |P|^2` holds for PiSSA, but OLoRA's product is the scale times that, and it says nothing of LoftQ. Not run.
- The fear that QLoRA learns the rounding, and so looks like LoftQ, was wrong: its cosine with E stayed at 0.03 or less in 600 steps.
- A lower threshold cannot catch the rest. Long right training reaches 0.14 along the base, and a single matrix of a right adapter reaches 0.2 along
  E, which is where LoftQ ends up after hard training.
- LoRA-GA starts from a gradient on the site's records, which cannot be worked out again. Only its flag shows it.
