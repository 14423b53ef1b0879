"""Prints src/exactmerge/checkpoints/float32.json, from the installed transformers. See journal/float32-tensors.md."""

import contextlib
import json
import multiprocessing
import re
from collections import defaultdict

import torch
import transformers
from transformers.models.auto import modeling_auto

from exactmerge.checkpoints.skeleton import quietly


def patterns_of(name):
    """Of what the class keeps in both 16-bit dtypes, and of what it keeps in float16 alone."""
    both, half = set(), set()
    with contextlib.suppress(ImportError, AttributeError):
        model = getattr(transformers, name)
        # A class that its default config cannot build is left with its own two lists.
        with contextlib.suppress(Exception), quietly(), torch.device("meta"):
            model = model._from_config(model.config_class(), dtype=torch.bfloat16)
            wide = (own for own, tensor in model.state_dict().items() if tensor.dtype == torch.float32)
            both = {re.sub(r"\d+", "[0-9]+", ".".join(own.split(".")[-2:])) + "$" for own in wide}
        both |= set(model._keep_in_fp32_modules_strict or ())
        half = set(model._keep_in_fp32_modules or ()) - both
    return tuple(tuple(sorted(glob.replace("*", ".*") for glob in globs)) for globs in (both, half))


if __name__ == "__main__":
    tables = (table for name, table in vars(modeling_auto).items() if re.match("MODEL_.*MAPPING_NAMES", name))
    entries = (entry for table in tables for entry in table.values())
    names = sorted({name for entry in entries for name in ([entry] if isinstance(entry, str) else entry)})
    groups = defaultdict(list)
    with multiprocessing.get_context("fork").Pool(4) as pool:
        for name, patterns in zip(names, pool.map(patterns_of, names, 8), strict=True):
            groups[patterns].append(name)
    del groups[(), ()]
    rows = ({"classes": classes, "in_both": both, "in_float16": half} for (both, half), classes in groups.items())
    print("[\n" + ",\n".join(map(json.dumps, rows)) + "\n]")
