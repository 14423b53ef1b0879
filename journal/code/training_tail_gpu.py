"""What the tail adds to a training step, for each way of applying it. See journal/training-tail.md.

python -m journal.code.training_tail_gpu [LAYERS] [WIDTH]
"""

import itertools
import statistics
import sys
import time

import torch
import transformers
from peft import LoraConfig, get_peft_model

from exactmerge.train.command import steps
from exactmerge.train.data.tokens import Piece

DEVICE = "cuda" if torch.cuda.is_available() else "cpu"
RANK, HEAD = 16, 64
LENGTH, VOCABULARY = (512, 32000) if DEVICE == "cuda" else (32, 1000)


def three_operations(layer, x):
    return torch.nn.functional.linear(x, layer.weight) + x @ layer.a.T @ layer.b.T


def added_in_place(layer, x):
    flat = x.reshape(-1, x.shape[-1]).to(layer.a.dtype)
    output = torch.nn.functional.linear(x, layer.weight)
    output.view(len(flat), -1).addmm_(flat @ layer.a.T, layer.b.T)
    return output


def added_by_the_product(layer, x):
    flat = x.reshape(-1, x.shape[-1])
    output = torch.nn.functional.linear(x, layer.weight)
    return torch.addmm(output.view(len(flat), -1), flat @ layer.a.T, layer.b.T).view_as(output)


class BothWays(torch.autograd.Function):
    @staticmethod
    def forward(context, x, weight, b, a):
        context.save_for_backward(weight, b, a)
        return (x @ weight.T).addmm_(x @ a.T, b.T)

    @staticmethod
    def backward(context, gradient):
        weight, b, a = context.saved_tensors
        return (gradient @ weight).addmm_(gradient @ b, a), None, None, None


def own_backward(layer, x):
    flat = x.reshape(-1, x.shape[-1]).to(layer.a.dtype)
    return BothWays.apply(flat, layer.weight, layer.b, layer.a).view(*x.shape[:-1], -1)


def no_tail(layer, x):
    return torch.nn.functional.linear(x, layer.weight)


def step_ms(model, batch, count=6):
    ends = []

    def batches():
        while True:
            ends.append(time.perf_counter())
            yield batch

    steps.train(model, batches(), count + 3, 1e-5)  # Each step waits for its loss.
    return 1000 * statistics.median(later - earlier for earlier, later in itertools.pairwise(ends[2:]))


def main(layers=32, width=4096):
    sizes = {"hidden_size": width, "intermediate_size": width, "num_hidden_layers": layers}
    with torch.device(DEVICE):
        config = transformers.LlamaConfig(vocab_size=VOCABULARY, **sizes)
        model = transformers.AutoModelForCausalLM.from_config(config, dtype=torch.bfloat16)
        linear = [module for module in model.model.modules() if isinstance(module, torch.nn.Linear)]
        for layer in linear:
            layer.b, layer.a = (
                1e-3 * torch.randn(shape).bfloat16() for shape in ((width, HEAD - RANK), (HEAD - RANK, width))
            )
    model = get_peft_model(model, LoraConfig(r=RANK, target_modules="all-linear"))
    for records in (1, 8):
        batch = [Piece(tokens, tokens, 0) for tokens in torch.randint(VOCABULARY, (records, LENGTH)).tolist()]
        for way in (no_tail, three_operations, added_in_place, added_by_the_product, own_backward) * 2:
            for layer in linear:
                layer.forward = way.__get__(layer)
            print(f"{records} x {LENGTH} tokens, {way.__name__}: {step_ms(model, batch):.1f} ms", flush=True)


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
