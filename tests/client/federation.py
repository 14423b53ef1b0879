"""A small model on a real cluster, with training that is random and a merge that is worked out independently."""

import json
import os
import secrets
import shutil
import signal
import sys

import ml_dtypes
import numpy as np
from safetensors.numpy import load_file, save_file

from exactmerge import Admin, Site

WEIGHTS, CONFIG = "adapter_model.safetensors", "adapter_config.json"


def make_base(folder, width=96, layers=2, dtype=ml_dtypes.bfloat16):
    random = np.random.default_rng(0)
    shapes = {"model.embed_tokens.weight": (50, width), "lm_head.weight": (50, width), "model.norm.weight": (width,)}
    for layer in range(layers):
        shapes[f"model.layers.{layer}.self_attn.q_proj.weight"] = (width, width)
        shapes[f"model.layers.{layer}.self_attn.v_proj.weight"] = (width // 2, width)
    folder.mkdir(parents=True)
    tensors = {key: random.normal(0, 0.02, shape).astype(dtype) for key, shape in shapes.items()}
    save_file(tensors, folder / "model.safetensors", {"format": "pt"})
    config = {"tie_word_embeddings": False}
    (folder / "config.json").write_text(json.dumps(config))
    (folder / "tokenizer.json").write_text("{}")
    return folder


def weights(folder):
    return {key: value.astype(np.float64) for key, value in load_file(folder / "model.safetensors").items()}


def contents(folder):
    return {path.name: path.read_bytes() for path in folder.iterdir()}


def with_adapter(base, adapter):
    """What PEFT would compute with."""
    total = weights(base)
    if adapter is not None:
        config, factors = json.loads((adapter / CONFIG).read_text()), load_file(adapter / WEIGHTS)
        for key in (key for key in factors if "lora_A" in key):
            product = factors[key.replace("lora_A", "lora_B")].astype(np.float64) @ factors[key]
            scale = config["lora_alpha"] / config["r"] ** (0.5 if config.get("use_rslora") else 1)
            total[key.removeprefix("base_model.model.").replace(".lora_A", "")] += scale * product
    return total


def distance(found, expected):
    return max(np.linalg.norm(found[key] - expected[key]) / np.linalg.norm(expected[key]) for key in expected)


def pull_until_killed(urls, token, folder, steps):
    """For a process of its own, which is killed at its next change to the folder after that many."""
    site, left = Site(urls, token, folder), iter(range(steps, 0, -1))
    changes = ("os.rename", "os.symlink", "os.mkdir", "os.truncate", "shutil.rmtree")
    site.latest()
    sys.addaudithook(lambda event, _: event in changes and not next(left, 0) and os.kill(os.getpid(), signal.SIGKILL))
    site.pull(rank=4)


class Federation:
    def __init__(self, cluster, folder, width=96, **options):
        self.cluster, self.folder = cluster, folder
        self.urls = [node.url for node in cluster.nodes]
        self.model = f"m{secrets.token_hex(4)}"
        self.base = make_base(folder / f"{self.model}-base", width)
        self.admin = Admin(self.urls, cluster.admin_token, ca=cluster.ca)
        self.admin.create_model(self.model, base=self.base, **{"min_sites": 1} | options)
        self.tokens = {}
        self._random = np.random.default_rng(1)

    def site(self, name="a", urls=None, folder=None, **options):
        if name not in self.tokens:
            self.tokens[name] = self.admin.add_site(self.model, name)
        return Site(urls or self.urls, self.tokens[name], self.folder / (folder or name), ca=self.cluster.ca, **options)

    def train(self, start, step=1e-3, fresh_rank=None):
        """A folder as PEFT would save it: the pulled adapter after some steps, or a fresh one."""
        out = self.folder / f"trained-{secrets.token_hex(4)}"
        if fresh_rank is None:
            shutil.copytree(start.adapter, out)
            factors = load_file(out / WEIGHTS)
        else:
            out.mkdir()
            config = {"peft_type": "LORA", "r": fresh_rank, "lora_alpha": fresh_rank, "target_modules": ["q_proj"]}
            (out / CONFIG).write_text(json.dumps(config))
            width = weights(self.base)["model.norm.weight"].size
            name = "base_model.model.model.layers.0.self_attn.q_proj"
            shapes = {f"{name}.lora_A.weight": (fresh_rank, width), f"{name}.lora_B.weight": (width, fresh_rank)}
            factors = {key: np.zeros(shape) for key, shape in shapes.items()}
        moved = {key: value + self._random.normal(0, step, value.shape) for key, value in factors.items()}
        save_file({key: value.astype(np.float32) for key, value in moved.items()}, out / WEIGHTS)
        return out

    def close(self):
        return self.admin.close_round(self.model, wait=True, timeout=120)

    def advance(self, rounds=1, step=1e-3):
        """Rounds made by a site that the test does not look at."""
        site = self.site("other")
        for _ in range(rounds):
            site.push(self.train(site.pull(rank=8), step), examples=10, assume_start=True)
            self.close()

    def export(self, **options):
        out = self.folder / f"export-{secrets.token_hex(4)}"
        self.admin.export(self.model, out, **options)
        return out
