"""The probe both ways, on a tiny model of each of transformers' classes. See journal/altered-code.md.

python -m journal.code.probe_architectures [CLASS...]
"""

import contextlib
import json
import logging
import multiprocessing
import resource
import signal
import sys
import tempfile
import warnings
from types import SimpleNamespace

import torch
import transformers
from transformers.models.auto import modeling_auto

from exactmerge.train.model import frozen
from exactmerge.verify.trainer import probing
from journal.code.probe_limits import split_sums
from tests.train.architectures import outputs, tiny

WAYS = {
    "harmless": lambda _, __, output: output,
    "other rounding": split_sums,
    "harmful": lambda _, __, output: output + torch.rand_like(output),
    "last position": lambda _, __, out: torch.cat([out[:, :-1], out[:, -1:].flip(-1)], 1) if out.ndim == 3 else out,
}


def judged(kind, folder, dtype):
    model = kind.from_pretrained(folder, dtype=dtype)
    frozen._check_unsaved(model, model)
    setup, model.eval = frozen.Setup(model, folder), model.train
    with contextlib.suppress(Exception):
        outputs(model)
    setup.check()
    probe, held = probing.Probe(lambda: model), SimpleNamespace(weights={})
    found = {"plain": probe.objection(held, lambda: None, True), "altered": bool(probe._judged[0])}
    layers = [each for each in model.modules() if isinstance(each, torch.nn.Linear | torch.nn.Conv2d)]
    tower = [each for path, each in model.named_modules() if "vis" in path and type(each) is torch.nn.Linear]
    for name, hook in WAYS.items():
        with contextlib.ExitStack() as undo:
            for layer in layers:
                undo.enter_context(layer.register_forward_hook(hook))
            found[name] = probe.objection(held, lambda: None, True)
    for layer in tower:
        layer.forward = lambda inputs, own=layer.forward: own(inputs) + 9 * torch.rand_like(own(inputs))
    if tower:
        found["tower"] = probe.objection(held, lambda: None, True)
    return found


def attempt(name):
    found = {"class": name}
    resource.setrlimit(resource.RLIMIT_DATA, (5 << 30,) * 2)
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    signal.alarm(60)
    with tempfile.TemporaryDirectory() as folder, torch.no_grad():
        try:
            with torch.device("meta"):
                assert tiny(name).num_parameters() < 2e7
            tiny(name).save_pretrained(folder)
            getattr(transformers, name).from_pretrained(folder)
            found["built"] = True
            for dtype in ("float32", "bfloat16"):
                found[dtype] = judged(getattr(transformers, name), folder, dtype)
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
    with multiprocessing.get_context("fork").Pool(2, maxtasksperchild=1) as pool:
        pool.map(attempt, sys.argv[1:] or sorted(set(classes.values())), 1)
