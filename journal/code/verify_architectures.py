"""The verifier both ways, on a tiny model of each of transformers' classes. See journal/matching-everything.md.

python -m journal.code.verify_architectures [CLASS...]
"""

import contextlib
import inspect
import json
import logging
import multiprocessing
import os
import re
import resource
import signal
import sys
import tempfile
import warnings
from pathlib import Path

import peft
import torch
import transformers
from transformers.models.auto import modeling_auto

from exactmerge.checkpoints.base import Checkpoint
from exactmerge.checkpoints.config import refusal_of
from exactmerge.checkpoints.peft.stamp import Stamp
from exactmerge.checkpoints.peft.starting import target_modules
from exactmerge.checkpoints.text.padding import reads_padding
from exactmerge.train import hold_statistics
from exactmerge.verify.pulls import leave, pull_in
from exactmerge.verify.starts import start_of
from exactmerge.verify.trainer.examining import Examination
from exactmerge.verify.trainer.held import Held
from exactmerge.verify.trainer.verifier import Verifier, WrongStart
from tests.train.architectures import outputs, tiny


def right_run(load, layout):
    config = peft.LoraConfig(r=2, target_modules=target_modules(layout, layout.matrices))
    hold_statistics(model := peft.get_peft_model(load(), config))
    optimizer, model.eval, has_run = torch.optim.SGD(model.parameters(), 1e-6), model.train, False
    with contextlib.suppress(WrongStart):
        for _ in range(2):
            with contextlib.suppress(Exception):
                outputs.__wrapped__(model).float().square().mean().backward()
                has_run = True
            optimizer.step()
    return model.get_base_model(), has_run


def unnoticed(model, layout):
    """One of each kind of tensor is changed in turn."""
    start, compared = start_of(pull_in(Path.cwd())), {}
    tensors = {re.sub(r"\d+", "", name): each for name, each in (*model.named_parameters(), *model.named_buffers())}
    held = Held(model, layout)
    for name, each in tensors.items():
        if "lora_" not in name and each.numel():
            each.data, before = each.data.clone(), each.data
            last = before.flatten()[-1]
            each.data[(-1,) * each.ndim] = ~last if each.dtype == torch.bool else 77 - last
            if Examination(held, start, compared, (), False).origin(Verifier.of(model).run.origin).state == "verified":
                yield name
            each.data = before


def acting_settings(kind):
    """Those that a site may change, and that change an evaluation."""

    def answer(config):
        model = kind.from_pretrained("base", config=config)
        torch.manual_seed(0)
        return outputs(model)

    first = answer(published := kind.config_class.from_pretrained("base"))
    for name in inspect.signature(type(published)).parameters:
        with contextlib.suppress(Exception):
            value = getattr(config := kind.config_class.from_pretrained("base"), name)
            setattr(config, name, not value if isinstance(value, bool) else 5 if isinstance(value, int) else 0.37)
            if not refusal_of(config.to_dict(), published.to_dict(), reads_padding(kind)):
                other = answer(config)
                if other.shape == first.shape and not torch.allclose(first, other, 1e-4, 1e-5, True):
                    yield name


def attempt(name):
    found, kind = {"class": name}, getattr(transformers, name, None)
    resource.setrlimit(resource.RLIMIT_DATA, (5 << 30,) * 2)
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    signal.alarm(40)
    with tempfile.TemporaryDirectory() as folder:
        try:
            os.chdir(folder)
            with torch.device("meta"):
                assert tiny(name).num_parameters() < 3e7
            tiny(name).save_pretrained("base")
            layout = Checkpoint(Path("base")).layout(None)
            leave(Path(folder), Path(folder), layout, Stamp(name, 1, "manifest", 0, (0,)))
            for dtype in ("bfloat16", "float32"):
                model, found["ran"] = right_run(lambda dtype=dtype: kind.from_pretrained("base", dtype=dtype), layout)
                found[dtype] = Verifier.of(model).verdict().reason
            if not found["float32"]:
                found["unnoticed"] = list(unnoticed(model, layout))
            found["acting"] = list(acting_settings(kind)) if found["ran"] else []
        except BaseException as error:
            found["error"] = repr(error)[:150]
    print(json.dumps(found), flush=True)


if __name__ == "__main__":
    warnings.simplefilter("ignore")
    logging.disable()
    transformers.logging.disable_progress_bar()
    torch.set_num_threads(1)
    tasks = ("", "FOR_IMAGE_CLASSIFICATION_", "FOR_MASKED_LM_", "FOR_CAUSAL_LM_", "FOR_SEQ_TO_SEQ_CAUSAL_LM_")
    tables = (getattr(modeling_auto, f"MODEL_{task}MAPPING_NAMES") for task in (*tasks, "FOR_IMAGE_TEXT_TO_TEXT_"))
    classes = {kind: name for table in tables for kind, name in table.items() if isinstance(name, str)}
    with multiprocessing.get_context("fork").Pool(4, maxtasksperchild=1) as pool:
        pool.map(attempt, sys.argv[1:] or sorted(set(classes.values())), 1)
