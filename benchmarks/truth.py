"""Checkpoints and adapters of noise for `operations`, and checks of what a cluster makes of them."""

import json
import shutil

import numpy as np
from safetensors import safe_open
from safetensors.numpy import load_file, save_file
from threadpoolctl import threadpool_limits

from exactmerge.arithmetic.types import BFLOAT16

RANK = 32
WEIGHT_RMS, UPDATE_RMS = 0.02, 1e-3  # An update must stand well clear of bfloat16's rounding to be checked.
WEIGHTS = "adapter_model.safetensors"


def llama(layers, width, narrow, inner, words):
    shapes = {"model.embed_tokens": (words, width), "model.norm": (width,)}
    parts = {"self_attn.q": (width, width), "self_attn.k": (narrow, width), "self_attn.v": (narrow, width)}
    parts |= {"self_attn.o": (width, width), "mlp.gate": (inner, width), "mlp.up": (inner, width)}
    for layer in range(layers):
        shapes |= {f"model.layers.{layer}.{name}_proj": shape for name, shape in parts.items()}
        shapes[f"model.layers.{layer}.mlp.down_proj"] = (width, inner)
        shapes |= {f"model.layers.{layer}.{name}_layernorm": (width,) for name in ("input", "post_attention")}
    return shapes


TARGETS = ["q_proj", "k_proj", "v_proj", "o_proj"]
SIZES = {
    "tiny": llama(2, 64, 64, 128, 256),
    "135m": llama(30, 576, 192, 1536, 49152),  # the shapes of SmolLM2-135M
    "wide": {f"model.layers.0.self_attn.{name}": (4096, 4096) for name in TARGETS},
}


def require(condition, what):
    if not condition:
        raise SystemExit(f"wrong answer: {what}")


def folder_bytes(*folders):
    return sum(path.stat().st_size for folder in folders for path in folder.iterdir())


def factor_keys(module):
    return [f"base_model.model.{module}.lora_{side}.weight" for side in "BA"]


def scale_of(adapter):
    config = json.loads((adapter / "adapter_config.json").read_text())
    return config["lora_alpha"] / config["r"]


def product(factors, module):
    b, a = (factors[key].astype(np.float64) for key in factor_keys(module))
    return b @ a


class Truth:
    """A new checkpoint, and what two of its matrices must be in the newest version."""

    def __init__(self, folder, shapes):
        self.folder, self._random = folder, np.random.default_rng()
        self.trained = [module for module in shapes if module.endswith(tuple(TARGETS))]
        tensors = {f"{name}.weight": self._noise(shape, WEIGHT_RMS).astype(BFLOAT16) for name, shape in shapes.items()}
        folder.mkdir()
        save_file(tensors, folder / "model.safetensors")
        (folder / "config.json").write_text(json.dumps({"tie_word_embeddings": False}))
        self._weights = {name: tensors[f"{name}.weight"].astype(float) for name in (self.trained[0], self.trained[-1])}
        self._original = {name: weights.copy() for name, weights in self._weights.items()}
        self.size, self.entries = folder_bytes(folder), sum(tensors[f"{name}.weight"].size for name in self.trained)

    def _noise(self, shape, rms):
        return np.float32(rms) * self._random.standard_normal(shape, np.float32)

    @threadpool_limits.wrap(1)  # Idle BLAS threads would spin on into the next timing.
    def train(self, start, out, share):
        before, after, scale = load_file(start / WEIGHTS), {}, scale_of(start)
        for b, a in map(factor_keys, self.trained):
            columns = before[a].shape[1]
            after[b] = before[b] + self._noise(before[b].shape, UPDATE_RMS / scale * (columns / RANK) ** 0.5)
            after[a] = before[a] + self._noise(before[a].shape, 0.1 / columns**0.5)
        shutil.copytree(start, out, dirs_exist_ok=True)
        save_file(after, out / WEIGHTS)
        for module, weights in self._weights.items():
            weights += share * scale * (product(after, module) - product(before, module))

    @threadpool_limits.wrap(1)
    def check(self, base, adapter=None):
        factors = adapter and load_file(adapter / WEIGHTS)
        with safe_open(base / "model.safetensors", "numpy") as file:
            for module, weights in self._weights.items():
                found = file.get_tensor(f"{module}.weight").astype(float)
                found += scale_of(adapter) * product(factors, module) if adapter else 0
                require(np.linalg.norm(found - weights) < 2**-7 * np.linalg.norm(weights), f"{module} in {base}")

    @threadpool_limits.wrap(1)
    def check_lora(self, adapter):
        """Its error is at right angles to it, as that of a best approximation is, and it holds much of the change."""
        factors = load_file(adapter / WEIGHTS)
        for module, weights in self._weights.items():
            change, found = weights - self._original[module], scale_of(adapter) * product(factors, module)
            held = np.vdot(found, found)
            require(abs(np.vdot(change, found) - held) < 1e-3 * held, f"{module} in {adapter}")
            require(held > 0.1 * np.vdot(change, change), f"the size of {module} in {adapter}")
