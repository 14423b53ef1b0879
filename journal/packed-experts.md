# LoRA on packed experts

## The problem

transformers 5 holds a layer's experts in 3-D parameters, `gate_up_proj` and `down_proj`. PEFT adapts them with
`target_parameters`, which it sets by itself on Qwen3-MoE for the usual seven names. Such an adapter was refused,
because a matrix had to be one stored tensor and one module.

## What a matrix is

PEFT gives each expert its own B and A, and keeps a parameter's in one pair of tensors. A has one expert's rows after
another's, but B interleaves their columns. Gate and up share one A. Only the last option below was built. The figures
are computed from Qwen3-30B-A3B's shapes, not measured.

| A matrix is | Matrices | Values in a component of gate and up | Otherwise |
|---|---|---|---|
| A stored tensor | 18,624 | 5,632, since A is sent twice | Gate and up get different heads, which one A of that rank cannot hold |
| A packed parameter | 288 | | The update's rank is 128 times the site's |
| One expert's slice of that parameter | 12,480 | 3,584 | Pull and push are as for any layer |

So a matrix now says where its entries are stored: `offset` for a slice of a tensor, and `then` for further tensors.
Exports keep the original keys, and the merger knows nothing of this. A layout that uses these fields states format 3,
since an older reader would pass over them.

A matrix is oriented as PEFT's `B @ A`, which need not be the layer's (out, in). gpt-oss and Llama 4 both store
(in, out), but only gpt-oss says so with `is_transposed`, and PEFT goes by that.

## Names

PEFT wraps the owner once for each parameter, so a file has `experts.lora_A` and `experts.base_layer.lora_A`, and no
parameter's name. The layout keeps the model's order, and the config says which were adapted. If the file has other
depths than those give, it is refused. A pulled config lists `target_parameters` in full, because PEFT doubles the rank
when it converts the usual names.

An adapter from a PEFT before 0.22 is refused if its experts are square, where no shape would show swapped sides.
That is a precaution: no earlier release was tried.

## In memory

A `Learner` keeps a layer's tail as factors and adds it to the output. An expert's output cannot be hooked. Adding the
tail to the weight in each pass would round it to nearest in bfloat16, and lose most of it. So each version is folded
into the experts with a pull's dither. The cost is that every expert is rebuilt at each version, and with overlap all of
them wait in host memory or a file. That has not been timed at real shapes.

PEFT registers a parametrization in each pass, which rebinds the parameter. The verifier therefore ignores autograd's
count of writes for it. It compares every entry at the first step, and samples after that.

## Checks

`tests/train/test_experts.py` takes Qwen3-MoE, Mixtral, gpt-oss and Llama 4 through two rounds with four sites of mixed
ranks and targets. Each tensor of the export is within 1e-6 of its change from the mean of PEFT's float64 merges.

A single sweep tried 59 classes of transformers 5.27 whose code mentions experts, each tiny and in float32, with two
rounds, an export and a `Learner`. 48 passed and none failed. Two had no packed experts, and nine could not be built that
small: DBRX, Bailing, Gemma 4, Dots1, Kolibri, Kimi Linear, LFM2-MoE, MiMo V2 and Zaya.
