"""How far training at rank 1 turns the rows of a pretrained model, and whether a fresh one stands out.

python journal/code/lone_rows.py RATE
"""

import sys
from pathlib import Path

import numpy as np
import torch
import transformers
from peft import LoraConfig, get_peft_model

torch.set_num_threads(1)
torch.manual_seed(0)
RATE, NAME = float(sys.argv[1]), "sentence-transformers/all-MiniLM-L6-v2"
pages = [path.read_text().split("\n")[:80] for path in sorted(Path("docs").glob("*.md"))[:8]]
texts, labels = zip(*((line, at) for at, page in enumerate(pages) for line in page if len(line) > 80), strict=True)
tokenizer = transformers.AutoTokenizer.from_pretrained(NAME)
ids = tokenizer(list(texts), max_length=10, truncation=True, padding=True, return_tensors="pt").input_ids
base = transformers.AutoModelForSequenceClassification.from_pretrained(NAME, num_labels=8, num_hidden_layers=4)
model = get_peft_model(base, LoraConfig(r=1, lora_alpha=2, target_modules="all-linear"))
pairs = [(it.lora_B.default.weight, it.lora_A.default.weight) for it in model.modules() if hasattr(it, "lora_A")]


def turns(steps, fresh=None):
    """Each row's tangent with its start after a round, over the median of them. Also the same for each entry."""
    for b, a in pairs:
        b.data, a.data = b.data * a.data.norm(), a.data / a.data.norm()
    starts = [a.detach().clone() for _, a in pairs]
    if fresh is not None:
        torch.nn.init.zeros_(pairs[fresh][0]), torch.nn.init.kaiming_uniform_(pairs[fresh][1], 5**0.5)
    optimizer = torch.optim.AdamW([each for pair in pairs for each in pair], RATE)
    for rows in torch.randint(len(ids), (steps, 4)):
        model(input_ids=ids[rows], labels=torch.tensor(labels)[rows]).loss.backward()
        optimizer.step(), optimizer.zero_grad()
    cosines = np.array(
        [float(torch.cosine_similarity(a.detach(), it)) for (_, a), it in zip(pairs, starts, strict=True)]
    )
    tangents = np.sqrt(1 / cosines**2 - 1)
    by_entry = tangents / np.sqrt([start.numel() for start in starts])
    at = tangents.argmax() if fresh is None else fresh
    return f"{tangents[at]:.2f}, {tangents[at] / np.median(tangents):.1f}, {by_entry[at] / np.median(by_entry):.1f}"


for steps in (30, 30, 100, 300):
    print(RATE, steps, "right:", turns(steps), flush=True)
for fresh in (2, 9, 17, 23):
    print(RATE, 100, "WRONG:", turns(100, fresh), flush=True)
