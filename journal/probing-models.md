# Measuring what a model does with the end of its input

## The problem

`train` pads on the right and gives a language model no mask, and it pads a classifier's texts and trusts the mask. Lists of families said where that is wrong. They lacked [PaliGemma](bugs/paligemma-sees-its-answers.md) and [five classifiers](bugs/padding-changes-a-score.md), and a setting can move a family from one side to the other.

## Options

| Option | Verdict |
|---|---|
| Longer lists | Each release of transformers adds families. The sweep below found four more classifiers than the testers had. |
| Compare logits within a tolerance | Enough in float32. But a mixture's logits move by rounding when another token changes, and in 16 or 8 bits that is as large as a weak true effect. A false refusal stops a site for good. |
| **Compare logits, and let a gradient decide** | A masked position has a gradient of exactly zero, in any dtype, and also through experts and 8-bit layers. |
| Probe the model itself | A short input switches BigBird's attention for good. So a copy of the modules runs, on the same weights. To share the parameters themselves broke 8-bit models, whose first pass moves the scales from a parameter to its module. |

A language model whose first six logits keep every bit when the next six tokens change is causal, and takes no backward pass.
A classifier may be padded only if its logits agree within a tolerance and no gradient reaches the padding. Doubt costs only speed there, since each text then gets a pass of its own.
A script's own model is never probed, because [that runs its hooks](after-0.7.0.md).

## The sweep

Every class that transformers 5.27 offers for the two tasks was built tiny, with random weights of 0.15. The truth was whether four texts had the same logits in a padded batch as alone, in float32. The probe ran in float32 and in bfloat16.

| | Built and ran | Agreed in both dtypes | The others |
|---|---|---|---|
| Classifiers | 103 | 99 | I-BERT and Longformer go unpadded without need. Funnel's effect of 0.6% is seen only in float32. FNet does not run in bfloat16. |
| Language models | 202 | 201 | ProphetNet is causal, but its logits depend on the batch's width. |

Besides the testers' five, MobileBERT, Funnel and both T5Gemmas read their padding. Another 84 classes could not be shrunk in this way, and were not tried.

## Limits

The probe has 12 tokens, so it misses what begins only at a greater length, such as rotary frequencies that switch with the batch's width.

## Cost

On two busy cores, a load takes 0.7 s more for a Llama of 135 million weights, and 1.4 s more for BERT-base.
In bfloat16 a tolerance of 3% left SmolLM2 unpadded for one of three heads, so it is 10%.
