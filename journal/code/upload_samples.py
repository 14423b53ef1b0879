"""Real uploads to study: eight sites train SmolLM2-135M's last four layers, merged by the product's own arithmetic.

    python journal/code/upload_samples.py OUT RATE STEPS ROUNDS notes|prose|code

Writes OUT/ROUND.pickle, which holds the round's heads, each site's factors, and those of two sites that made the
mistake of training a fresh adapter. Those two are not merged. With `code`, no site sees a text twice.
"""

import pickle
import random
import sys
from pathlib import Path
from pydoc_data.topics import topics

import numpy as np
import torch
from transformers import AutoModelForCausalLM, AutoTokenizer

from exactmerge.arithmetic.grid import typical_step
from exactmerge.arithmetic.head import Scale, advance, first_head, starting_factors
from exactmerge.arithmetic.sums.accumulate import Accumulator
from exactmerge.arithmetic.types import BFLOAT16, Factors
from examples.clinic_notes import CLINICS, training_notes

NAME, TOKENS, BATCH, SAMPLES = "HuggingFaceTB/SmolLM2-135M-Instruct", 32, 4, 64
out, rate, steps, rounds, text = Path(sys.argv[1]), float(sys.argv[2]), int(sys.argv[3]), int(sys.argv[4]), sys.argv[5]
out.mkdir(parents=True, exist_ok=True)
torch.manual_seed(0)
model = AutoModelForCausalLM.from_pretrained(NAME, dtype=torch.bfloat16).requires_grad_(False)
tokenizer, layers = AutoTokenizer.from_pretrained(NAME), model.model.layers
prose = " ".join("".join(topics.values()).split())
source = " ".join("".join(path.read_text() for path in sorted(Path(random.__file__).parent.glob("*.py"))).split())
every_layer, last_layers = layers, layers[-4:]


def samples(number, round):
    own = " ".join(training_notes(CLINICS[number])) if text == "notes" else prose[number * 30000 :]
    own = source[number * 400000 + round * 20000 :] if text == "code" else own
    ids = torch.tensor(tokenizer(own[:20000]).input_ids[: SAMPLES * TOKENS]).view(SAMPLES, TOKENS)
    model.model.layers = every_layer
    return ids, model.model(ids, output_hidden_states=True).hidden_states[-5]


data = [[samples(number, round) for round in range(rounds if text == "code" else 1)] for number in range(8)]
model.model.layers = last_layers
linears = [module for module in model.model.layers.modules() if isinstance(module, torch.nn.Linear)]
for linear in linears:
    linear.register_forward_hook(lambda m, x, y: y + (2 * (x[0].float() @ m.a.T) @ m.b.T).to(y.dtype))
originals = [linear.weight.double().numpy() for linear in linears]
heads = [first_head(*weight.shape, 64, seed) for seed, weight in enumerate(originals)]
residuals = [np.zeros_like(weight) for weight in originals]

for round in range(1, rounds + 1):
    sites, sums = [], [Accumulator(head, round) for head in heads]
    for number in (*range(8), 0, 4):
        clinic, (ids, hidden), fresh = CLINICS[number], data[number][(round - 1) % len(data[0])], len(sites) >= 8
        rank = clinic.rank
        for linear, original, residual, head in zip(linears, originals, residuals, heads, strict=True):
            tail = head.b[:, rank:].astype(np.float32) @ head.a[rank:].astype(np.float32)
            linear.weight.copy_(torch.from_numpy(original + residual + tail))
            linear.b, linear.a = (torch.tensor(x, requires_grad=True) for x in starting_factors(head, rank, 2.0, 0))
            if fresh:
                torch.nn.init.zeros_(linear.b), torch.nn.init.kaiming_uniform_(linear.a, a=5**0.5)
        optimizer = torch.optim.AdamW([x for linear in linears for x in (linear.b, linear.a)], rate, weight_decay=0)
        for _ in range(steps):
            batch = random.sample(range(SAMPLES), BATCH)
            loss = model(inputs_embeds=hidden[batch], labels=ids[batch], use_cache=False).loss
            loss.backward()
            optimizer.step()
            optimizer.zero_grad()
        sites.append([Factors(linear.b.detach().numpy(), linear.a.detach().numpy(), 2.0, rank) for linear in linears])
        for total, factors in zip(sums, sites[-1], strict=True) if not fresh else ():
            total.add(factors, clinic.records)
    (out / f"{round}.pickle").write_bytes(pickle.dumps((heads, sites[:8], sites[8:])))
    print(round, float(loss.detach()), flush=True)
    for matrix, total in enumerate(sums):
        total.close(sum(clinic.records for clinic in CLINICS))
        mean, original = total.mean(total.rows), originals[matrix]
        scale = Scale(mean.norm, typical_step(np.linalg.norm(original), original.size, BFLOAT16))
        heads[matrix], residuals[matrix] = advance(heads[matrix], residuals[matrix], mean.update, round, scale=scale)
