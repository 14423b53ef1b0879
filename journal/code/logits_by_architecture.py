"""One site's round with plain PEFT, on a tiny model of each class. See journal/leads-of-models.md.

python -m journal.code.logits_by_architecture URL ADMIN_TOKEN [CLASS...]
"""

import contextlib
import json
import logging
import multiprocessing
import os
import resource
import secrets
import signal
import sys
import tempfile
import warnings

import peft
import torch
import transformers
from transformers.models.auto import modeling_auto

import exactmerge.verify.trainer.hooks  # noqa: F401  Each process would load it again.
from exactmerge import Admin, Site
from exactmerge.train import hold_statistics
from tests.train.architectures import SMALL, apart, outputs, tiny

# For a second try, if the class does not run as the tests shrink it.
SMALLER = {"n_routed_experts": 4, "n_group": 1, "topk_group": 1, "kv_lora_rank": 16, "q_lora_rank": 16, "rotary_dim": 4}
SMALLER |= {"qk_rope_head_dim": 8, "qk_nope_head_dim": 8, "v_head_dim": 8, "vocab_size_per_layer_input": 128}
SMALLER |= {"use_cache": False, "qk_head_dim": 16}


def built(name):
    with torch.device("meta"):
        assert tiny(name).num_parameters() < 3e7, "too large"
    tiny(name).save_pretrained("base")
    model = getattr(transformers, name).from_pretrained("base")
    assert apart(outputs(model), outputs(model)) < 1e-5, "its answers are random or not finite"
    model.eval = model.train
    outputs.__wrapped__(model).square().mean().backward()
    return model


def compare(admin, name, found):
    found["stage"] = "without exactmerge"
    try:
        plain = built(name)
    except Exception:
        SMALL.update(SMALLER)
        plain = built(name)
    found["stage"], kind, key = "create", type(plain), f"m{secrets.token_hex(6)}"
    paths = dict(plain.named_modules())
    targets = ["all-linear", *{"experts"} & {path.rpartition(".")[2] for path in paths}]
    norms = [path for path, each in paths.items() if type(each).__name__.endswith("Norm") and list(each.parameters())]
    admin.create_model(key, "base", targets, extras=norms[-1:], min_sites=1, max_update=1e6, max_rank=4)
    found["stage"] = "train"
    start = (site := Site(sys.argv[1], admin.add_site(key, "site"), "work")).pull(rank=2)
    model = peft.PeftModel.from_pretrained(kind.from_pretrained(start.base), start.adapter, is_trainable=True)
    hold_statistics(model)
    optimizer, model.eval = torch.optim.Adam(model.parameters(), 0.01), model.train
    for _ in range(2):
        outputs.__wrapped__(model).sin().mean().backward()
        optimizer.step()
    del model.eval
    model.save_pretrained("trained")
    found["stage"] = "push"
    site.push("trained", 1)
    admin.close_round(key, wait=True)
    found["stage"] = "export"
    admin.export(key, "whole")
    admin.export(key, "lora", lora=2)
    trained = outputs(model)
    found["moved"] = apart(outputs(original := kind.from_pretrained("base")), trained)
    found["whole"] = apart(outputs(kind.from_pretrained("whole")), trained)
    found["lora"] = apart(outputs(peft.PeftModel.from_pretrained(original, "lora")), trained)
    found["stage"] = "done"
    admin.delete_model(key, admin.model_status(key).id)


def attempt(name):
    found = {"class": name}
    resource.setrlimit(resource.RLIMIT_DATA, (8 << 30,) * 2)
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    signal.alarm(60)
    with tempfile.TemporaryDirectory() as folder:
        try:
            os.chdir(folder)
            compare(Admin(*sys.argv[1:3]), name, found)
        except BaseException as error:
            found["error"] = repr(error)[:300]
    print(json.dumps(found), flush=True)


if __name__ == "__main__":
    warnings.simplefilter("ignore")
    logging.disable()
    transformers.logging.disable_progress_bar()
    torch.set_num_threads(1)
    with contextlib.suppress(ImportError):
        import bitsandbytes  # noqa: F401
    tasks = ("MASKED_LM", "CAUSAL_LM", "SEQ_TO_SEQ_CAUSAL_LM", "IMAGE_TEXT_TO_TEXT", "IMAGE_CLASSIFICATION")
    tables = (getattr(modeling_auto, f"MODEL_FOR_{task}_MAPPING_NAMES") for task in tasks)
    classes = {kind: name for table in tables for kind, name in table.items() if isinstance(name, str)}
    with multiprocessing.get_context("fork").Pool(2, maxtasksperchild=1) as pool:
        pool.map(attempt, sys.argv[3:] or sorted(set(classes.values())), 1)
