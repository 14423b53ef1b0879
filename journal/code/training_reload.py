"""Two ways to get a site to the next version: patch the model in memory, or pull folders and load them again.

Run from the repository's root: python -m journal.code.training_reload
"""

import tempfile
import time
from pathlib import Path

import torch
from peft import PeftModel
from transformers import AutoModelForCausalLM

from exactmerge import Admin, Site
from exactmerge.deploy.local import down, up
from exactmerge.train import Learner
from exactmerge.train.command import steps
from examples.clinic_notes import CLINICS, training_notes


def timed(action, *arguments):
    began = time.perf_counter()
    result = action(*arguments)
    return result, time.perf_counter() - began


def reload(site):
    start = site.pull(rank=4)
    return PeftModel.from_pretrained(AutoModelForCausalLM.from_pretrained(start.base), start.adapter, is_trainable=True)


def measure(cluster, folder):
    admin = Admin(cluster.url, cluster.admin_token)
    admin.create_model("notes", "HuggingFaceTB/SmolLM2-135M-Instruct", keep_versions=2)
    sites = [Site(cluster.url, admin.add_site("notes", name), folder / name) for name in ("large", "kept", "pulled")]
    large, kept = Learner(sites[0], rank=64), Learner(sites[1], rank=4)
    kept.load_newest()
    reload(sites[2])
    pieces = steps.tokenize(training_notes(CLINICS[0]), large.tokenizer, 128)
    for round in large.rounds(3):
        steps.train(round.model, steps.shuffled_batches(pieces, 8, "0"), 2, 2e-4)
        round.push(1)
        admin.close_round("notes", wait=True)
        _, kept_s = timed(kept.load_newest)
        pulled, pulled_s = timed(reload, sites[2])
        step_s = [
            timed(steps.train, m, steps.shuffled_batches(pieces, 8, "0"), 4, 2e-4)[1] / 4 for m in (kept.model, pulled)
        ]
        print(
            f"next version {kept_s:.1f} s against {pulled_s:.1f} s; a step {step_s[0]:.2f} s against {step_s[1]:.2f} s"
        )


if __name__ == "__main__":
    torch.set_num_threads(1)
    with tempfile.TemporaryDirectory() as scratch:
        try:
            measure(up(Path(scratch, "cluster"), nodes=1), Path(scratch))
        finally:
            down(Path(scratch, "cluster"))
