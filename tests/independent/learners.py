"""Runs the sites of learner.py beside a load, kills them now and then, and closes and exports their rounds."""

import json
import os
import random
import subprocess
import sys

import numpy as np

from tests.independent import tensors
from tests.independent.line import Line
from tests.independent.overlap import ROWS_A_SITE, STEP_NORM, TRACE

NAMES = ("learner-0", "learner-1")
KEY = "model.layers.0.mlp.up_proj.weight"
LIFE_S = (40, 100)


class Learners:
    def __init__(self, load):
        import transformers  # The other loads run without it.

        self.load, self.model, self.folder = load, f"{load.model}-learners", load.folder / "learners"
        sizes = {"hidden_size": 8, "intermediate_size": ROWS_A_SITE * len(NAMES), "vocab_size": 8}
        config = transformers.LlamaConfig(num_hidden_layers=1, num_attention_heads=1, **sizes)
        transformers.LlamaForCausalLM(config).save_pretrained(base := self.folder / "base")
        policy = {"min_sites": 1, "allow_unverified": False}
        load.admin.create_model(self.model, base=base, targets=["up_proj"], max_rank=4, tile_weights=50_000, **policy)
        self.tokens = load.admin.add_sites(self.model, NAMES)
        self.weights = tensors.read(base / "model.safetensors")[KEY].astype(np.float64)
        self.rng = random.Random(load.seed)

    def jobs(self):
        return [(self.close_rounds,), *((self.run_site, name) for name in NAMES)]

    def run_site(self, name):
        load = self.load
        login = {"EXACTMERGE_URL": ",".join(load.urls), "EXACTMERGE_TOKEN": self.tokens[name]}
        login |= {"EXACTMERGE_CA": load.ca} if load.ca else {}
        first_row = str(NAMES.index(name) * ROWS_A_SITE)
        command = [sys.executable, "-m", "tests.independent.learner", self.folder / name, first_row]
        with (self.folder / f"{name}.log").open("ab") as log:
            while not load.stopped.is_set():
                with subprocess.Popen(command, env=os.environ | login, stdout=log, stderr=log) as process:
                    if load.until(lambda: process.poll() is not None, self.rng.uniform(*LIFE_S)):
                        raise RuntimeError(f"{name} exited by itself; see {log.name}")
                    process.kill()

    def close_rounds(self):
        load, number = self.load, 1

        def close(_):
            load.admin.close_round(self.model, round=number, wait=True)

        while not load.stopped.wait(self.rng.uniform(1, 4)):  # So a site is often late.
            if load.insist("learners' close", close, may=("too_few_sites",))["outcome"] == "done":
                load.insist("learners' version", self.examine, version=number)
                number += 1

    def examine(self, event):
        load, out = self.load, self.folder / "export"
        line = Line(self.rng.choice(load.urls), load.token, load.ca)
        counted = json.loads(line.ask(f"/v1/models/{self.model}/versions/{event['version']}/receipts"))["counted"]
        load.admin.export(self.model, out, dtype="float64", version=event["version"])
        weights = tensors.read(out / "model.safetensors")[KEY]
        moved, self.weights = np.linalg.norm(weights - self.weights, axis=1) / STEP_NORM, weights
        event["examples"] = {receipt["site"]: receipt["examples"] for receipt in counted}
        event["moved"] = {int(row): float(moved[row]) for row in np.flatnonzero(~(moved <= TRACE))}

    def finish(self):
        for name in NAMES:
            for text in (self.folder / f"{name}.jsonl").read_text().splitlines():
                self.load.note(**json.loads(text))
