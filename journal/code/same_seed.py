"""Fresh adapters from one seed, round after round, and borrowed starts on the same bases: how many are refused.

python journal/code/same_seed.py RANK [pretrained]
"""

import copy
import sys
import warnings
from collections import Counter
from pathlib import Path

import numpy as np
import torch
import transformers
from peft import LoraConfig, get_peft_model

from exactmerge.arithmetic.ancestry import repeats_the_tail
from exactmerge.arithmetic.borrowing import borrowed_from
from exactmerge.arithmetic.types import Factors, Head

warnings.filterwarnings("ignore")
torch.set_num_threads(1)
RANK, PRETRAINED, STEPS, ROUNDS = int(sys.argv[1]), len(sys.argv) > 2, 30, 6


def model_and_batches():
    torch.manual_seed(0)
    if PRETRAINED:
        name = "sentence-transformers/all-MiniLM-L6-v2"
        pages = [path.read_text().split("\n")[:80] for path in sorted(Path("docs").glob("*.md"))[:8]]
        lines = [(line, label) for label, page in enumerate(pages) for line in page if len(line) > 80]
        tokenizer = transformers.AutoTokenizer.from_pretrained(name)
        texts = [line for line, _ in lines]
        ids = tokenizer(texts, max_length=10, truncation=True, padding=True, return_tensors="pt").input_ids
        labels = torch.tensor([label for _, label in lines])
        model = transformers.AutoModelForSequenceClassification.from_pretrained(name, num_labels=8, num_hidden_layers=4)
    else:
        follows, ids = torch.randint(96, (96,)), torch.randint(96, (240, 16))
        for place in range(1, 16):
            ids[:, place] = torch.where(torch.rand(240) < 0.2, ids[:, place], follows[ids[:, place - 1]])
        sizes = {"hidden_size": 128, "intermediate_size": 128, "num_hidden_layers": 4, "num_attention_heads": 4}
        model, labels = transformers.LlamaForCausalLM(transformers.LlamaConfig(vocab_size=96, **sizes)), ids
    return model, [(ids[rows], labels[rows]) for rows in torch.randint(len(ids), (STEPS, 4))]


def layers(model):
    return [layer for layer in model.modules() if hasattr(layer, "lora_A")]


def trained(base, rate, start=True):
    torch.manual_seed(42)
    config = LoraConfig(r=RANK, lora_alpha=2 * RANK, target_modules="all-linear", init_lora_weights=start)
    model = get_peft_model(copy.deepcopy(base), config)
    optimizer = torch.optim.AdamW([each for each in model.parameters() if each.requires_grad], rate)
    for ids, labels in BATCHES:
        model(input_ids=ids, labels=labels).loss.backward()
        optimizer.step(), optimizer.zero_grad()
    pairs = ((layer.lora_B.default.weight, layer.lora_A.default.weight) for layer in layers(model))
    return model, {at: Factors(b.detach().numpy(), a.detach().numpy(), 2.0, 0) for at, (b, a) in enumerate(pairs)}


def weights(model):
    adapted = get_peft_model(copy.deepcopy(model), LoraConfig(target_modules="all-linear"))
    return [layer.base_layer.weight.detach().numpy() for layer in layers(adapted)]


def head(learnt):
    u, s, v = np.linalg.svd(learnt, full_matrices=False)
    return Head(u[:, :8] * s[:8], v[:8])


FIRST, BATCHES = model_and_batches()
ORIGINAL = weights(FIRST)
for rate in (3e-4, 2e-3, 6e-3):
    base, counts = FIRST, Counter()
    for number in range(ROUNDS):
        pulled = weights(base)
        for start in (True, "pissa", "olora") if number in (2, ROUNDS - 1) else (True,):
            model, fresh = trained(base, rate, start)
            counts[start, "of"] += 1
            counts[start, "before"] += bool(borrowed_from(fresh, pulled.__getitem__, pulled.__getitem__))
            counts[start, "now"] += bool(borrowed_from(fresh, pulled.__getitem__, ORIGINAL.__getitem__))
            if start is True:
                following = model.merge_and_unload()
                if not PRETRAINED:
                    tails = (repeats_the_tail(fresh[at], head(pulled[at] - ORIGINAL[at])) for at in fresh)
                    counts[start, "tail"] += bool(number and any(tails))
        base = following
    print(f"rank {RANK}, rate {rate}:", dict(counts), flush=True)
