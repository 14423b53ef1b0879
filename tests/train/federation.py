import re
import time

import torch
from transformers import AutoModelForCausalLM

from exactmerge import Admin, Site
from exactmerge.train import Learner
from exactmerge.train.command import steps
from examples.clinic_notes import CLINICS, training_notes

TOKENS = torch.arange(2, 40)[None]


class Federation:
    def __init__(self, cluster, folder, base, targets=None, **options):
        self.url, self.folder, self.model = cluster.url, folder, folder.name[-60:].strip("_")
        self.admin, self._tokens = Admin(cluster.url, cluster.admin_token), {}
        self.admin.create_model(self.model, base, targets, **{"max_update": 10, "min_sites": 1, **options})

    def token(self, name):
        if name not in self._tokens:
            self._tokens[name] = self.admin.add_site(self.model, name)
        return self._tokens[name]

    def learner(self, name, patience_s=30, **options):
        return Learner(Site(self.url, self.token(name), self.folder / name, patience_s=patience_s), **options)

    def close(self):
        return self.admin.close_round(self.model, wait=True)

    def merged(self):
        self.admin.export(self.model, self.folder / "merged", dtype="float64")
        return AutoModelForCausalLM.from_pretrained(self.folder / "merged")


def train(learner, round, clinic=CLINICS[0], count=3):
    pieces = steps.tokenize(training_notes(clinic)[:64], learner.tokenizer, 64)
    steps.train(round.model, steps.shuffled_batches(pieces, 8, str(round.number)), count, 5e-3)


def take_version(round):
    limit = time.monotonic() + 120
    while round.is_ahead:
        assert time.monotonic() < limit
        round.time_is_up()
        time.sleep(0.01)


@torch.no_grad()
def gap(model, reference):
    expected = reference.eval()(input_ids=TOKENS).logits
    return float((model.eval()(input_ids=TOKENS).logits - expected).norm() / expected.norm())


def as_the_card_says(adapter, base):
    code = re.search(r"```python\n(.*?)```", (adapter / "README.md").read_text(), re.DOTALL)[1]
    exec(code, scope := {"BASE": base, "ADAPTER": adapter})
    return scope["model"]
