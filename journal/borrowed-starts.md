# Telling a borrowed start from training

PiSSA and LoftQ do not start the product at zero, and PEFT's own recipes for them leave `init_lora_weights` at `true`. Only the factors can show it.

## The test

Let Q be an orthonormal basis of B's columns, and P the product. PiSSA, OLoRA, CorDA and Astra all start at a multiple of `Q Q^T W`. LoftQ starts at
a multiple of `Q Q^T E`, where E is what rounding W to 4 bits loses, which NumPy can work out from W. So one number serves for all: the cosine of
`Q^T P` with `Q^T W` or `Q^T E`.

An adapter is refused if two of three small matrices have a cosine above 0.4 and above 4 / sqrt(columns), and hold at least 0.1 of that source.
Matrices with a side under 32 are not judged.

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

## What was tried or weighed

- A threshold of 0.5, with 5 / sqrt(columns), refused no right adapter either, and fewer wrong ones at a rate of 2e-3.
- `<P, W> = |P|^2` holds for PiSSA, but OLoRA's product is the scale times that, and it says nothing of LoftQ. Not run.
- The fear that QLoRA learns the rounding, and so looks like LoftQ, was wrong: its cosine with E stayed at 0.03 or less in 600 steps.
- A lower threshold cannot catch the rest. Long right training reaches 0.14 along the base, and a single matrix of a right adapter reaches 0.2 along
  E, which is where LoftQ ends up after hard training. Training turns B, and nothing in the folder keeps the first one.
- LoRA-GA starts from a gradient on the site's records, which cannot be worked out again. Only its flag shows it.
