"""What test_careless.py shares with other tests."""

import json
import shutil
import subprocess

import numpy as np
from safetensors.numpy import load_file, save_file

from exactmerge.formats.proof import PROOF_FILE
from tests.client.federation import CONFIG, WEIGHTS


def curl(federation, folder, query="", site="a"):
    url = f"{federation.urls[0]}/v1/models/{federation.model}/adapters?examples=1{query}"
    form = ["-F", f"config=@{folder / CONFIG}", "-F", f"weights=@{folder / WEIGHTS}"]
    form += ["-F", f"proof=@{folder / PROOF_FILE}"] * (folder / PROOF_FILE).exists()
    command = ["curl", "-sS", "-H", f"Authorization: Bearer {federation.tokens[site]}", *form, url]
    return json.loads(subprocess.run(command, capture_output=True, check=True).stdout)


def moved(folder, name, kept, step):
    """The same A, and a B that holds so much of the folder's."""
    out, random = shutil.copytree(folder, folder.with_name(name)), np.random.default_rng(2)
    factors = load_file(out / WEIGHTS)
    for key, values in factors.items():
        if "lora_B" in key:
            factors[key] = (kept * values + random.normal(0, step, values.shape)).astype(np.float32)
    save_file(factors, out / WEIGHTS)
    return out
