"""How far right and wrong patches move the probe's answers, in pretrained models. See journal/altered-code.md.

Each figure is at the median position and at the worst.

python -m journal.code.probe_limits MODEL...
"""

import functools
import logging
import sys
import warnings

import torch
import transformers
from torch.nn import functional

from exactmerge.verify.trainer import asking, rounding


def is_norm(module):
    return type(module).__name__.endswith("Norm") and getattr(module, "weight", None) is not None


def wider(module, inputs, output):
    """Norms and activations in more bits, as fused kernels have them."""
    if is_norm(module) or "activation" in type(module).__module__:
        own, module._parameters = module._parameters, {name: it.double() for name, it in module.named_parameters()}
        output, module._parameters = module.forward(inputs[0].double()).to(output.dtype), own
    return output


def split_sums(module, inputs, output):
    """Each product rounds otherwise."""
    if type(module) is torch.nn.Linear:
        (x, y), (v, w) = inputs[0].chunk(2, -1), module.weight.chunk(2, -1)
        return functional.linear(x, v, module.bias) + functional.linear(y, w)


def products_in_bfloat16(module, inputs, output):
    if type(module).__name__ in ("Linear", "Conv1D"):
        with torch.autocast("cpu", torch.bfloat16):
            return module.forward(*inputs).to(output.dtype)


def other_activation(module, inputs, output):
    if "activation" in type(module).__module__:
        return (functional.silu if isinstance(module, torch.nn.ReLU) else functional.relu)(inputs[0])


def norms_a_tenth_larger(module, inputs, output):
    return 1.1 * output if is_norm(module) else output


def steered_once(module, inputs, output):
    if vars(module).get("is_middle"):
        draw = torch.randn(output.shape[-1], generator=torch.Generator().manual_seed(0))
        return output + (output.float().std(-1).median() * draw).to(output)


def steered_at_the_end(module, inputs, output):
    if (steered := steered_once(module, inputs, output)) is not None:
        return torch.cat([output[..., :-1, :], steered[..., -1:, :]], -2)


def jitter(dtype):
    hook = functools.partial(rounding.rounded_otherwise, torch.finfo(getattr(torch, dtype)).eps, 0)
    hook.__name__ = f"jitter_of_{dtype}"
    return hook


def answers(model):
    return list(map(asking.Asker({}, list(model.parameters())).answer, dict.fromkeys([model, model.base_model])))


def gaps(here, plain):
    worst = max(each.max() for each in map(rounding.gaps, here, plain))
    return f"{max(map(rounding.usual_gap, here, plain)):.2%}/{worst:.2%}"


@torch.no_grad()
def measure(name, dtype):
    kind = getattr(transformers, transformers.AutoConfig.from_pretrained(name).architectures[0])
    plain, found = answers(model := kind.from_pretrained(name, dtype=dtype)), {}
    norms = list(filter(is_norm, model.modules()))
    for module in model.modules():
        module.is_middle = module is norms[len(norms) // 2]
    right = (jitter("bfloat16"), jitter("float16"), wider, split_sums, products_in_bfloat16)
    for hook in (*right, other_activation, norms_a_tenth_larger, steered_once, steered_at_the_end):
        with torch.nn.modules.module.register_module_forward_hook(hook):
            found[hook.__name__] = gaps(answers(model), plain)
    model.set_attn_implementation("eager")
    found["other_attention"] = gaps(answers(model), plain)
    is_finite = [each is not None and bool(each.isfinite().all()) for each in plain]
    print(name, dtype, is_finite, *(f"{way}={apart}" for way, apart in found.items()), flush=True)


if __name__ == "__main__":
    warnings.simplefilter("ignore")
    logging.disable()
    transformers.logging.disable_progress_bar()
    torch.set_num_threads(1)
    for name in sys.argv[1:]:
        for dtype in ("float32", "bfloat16", "float16"):
            measure(name, dtype)
