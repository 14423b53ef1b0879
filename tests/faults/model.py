"""A small bfloat16 checkpoint, and a stand-in for training that needs only numpy."""

import json
import math
import shutil
from collections import defaultdict
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import ml_dtypes
import numpy as np
from blake3 import blake3
from safetensors.numpy import load_file, save_file

from exactmerge.arithmetic.grid import Shared
from exactmerge.arithmetic.rounding import fold_tail
from exactmerge.codec.shard import bases_in, grids_in, spill_bases_in, spills_in
from exactmerge.errors import Damaged
from tests.faults.record import Weights

MAX_RANK = 16
WEIGHT_RMS = 0.02
# Large enough that the next version is many bfloat16 units away, so a matrix from another round stands out.
STEP_RMS = 0.002
PREFIX = "base_model.model."


def write_base(folder: Path, rng: np.random.Generator, layers: int, width: int, long_side: int) -> Weights:
    """Four matrices a layer: square, tall, wide, and one narrower than the largest rank. With no layers, two alike."""
    shapes = {
        "self_attn.q_proj": (width, width),
        "self_attn.v_proj": (MAX_RANK - 4, long_side),
        "mlp.up_proj": (width + 8, width),
        "mlp.down_proj": (width, width + 8),
    }
    matrices = {f"model.layers.{layer}.{name}": shape for layer in range(layers) for name, shape in shapes.items()}
    matrices = matrices or {f"model.{name}": (width + 8, long_side) for name in ("q_proj", "up_proj")}
    fixed = {"model.embed_tokens": (24, width), "model.norm": (width,), "lm_head": (24, width)}
    tensors = {
        module: (WEIGHT_RMS * rng.standard_normal(shape)).astype(ml_dtypes.bfloat16)
        for module, shape in (matrices | fixed).items()
    }
    config = {"tie_word_embeddings": False}
    folder.mkdir(parents=True)
    (folder / "config.json").write_text(json.dumps(config | {"dtype": "bfloat16"}))
    save_file({f"{module}.weight": tensor for module, tensor in tensors.items()}, folder / "model.safetensors")
    return {module: tensors[module].astype(np.float64) for module in matrices}


def read_matrices(folder: Path, modules) -> Weights:
    tensors = load_file(folder / "model.safetensors")
    return {module: tensors[f"{module}.weight"] for module in modules}


def hash_of(*arrays: np.ndarray) -> str:
    return blake3(b"".join(array.tobytes() for array in arrays)).hexdigest()


@dataclass(frozen=True)
class Adapter:
    config: dict
    factors: dict[str, tuple[np.ndarray, np.ndarray]]  # by module: B and A

    @property
    def scale(self) -> float:
        return self.config["lora_alpha"] / (math.sqrt if self.config.get("use_rslora") else float)(self.config["r"])

    @staticmethod
    def read(folder: Path) -> "Adapter":
        tensors = load_file(folder / "adapter_model.safetensors")
        modules = sorted({key.removeprefix(PREFIX).rsplit(".", 2)[0] for key in tensors})
        return Adapter(
            json.loads((folder / "adapter_config.json").read_text()),
            {module: tuple(tensors[f"{PREFIX}{module}.lora_{side}.weight"] for side in "BA") for module in modules},
        )

    @staticmethod
    def fresh(base: Weights, rank: int, rng: np.random.Generator) -> "Adapter":
        config = {"peft_type": "LORA", "r": rank, "lora_alpha": 2 * rank, "target_modules": list(base)}
        factors = {}
        for module, matrix in base.items():
            rows, columns = matrix.shape
            a = rng.standard_normal((rank, columns), np.float32) / np.float32(math.sqrt(columns))
            factors[module] = (np.zeros((rows, rank), np.float32), a)
        return Adapter(config, factors)

    def write(self, folder: Path) -> None:
        shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir(parents=True)
        (folder / "adapter_config.json").write_text(json.dumps(self.config))
        tensors = {
            f"{PREFIX}{module}.lora_{side}.weight": factor
            for module, pair in self.factors.items()
            for side, factor in zip("BA", pair, strict=True)
        }
        save_file(tensors, folder / "adapter_model.safetensors", metadata={"format": "pt"})

    def trained(self, rng: np.random.Generator) -> "Adapter":
        """Both factors take a random step, which moves each weight by about STEP_RMS."""
        factors = {}
        for module, (b, a) in self.factors.items():
            rank, columns = a.shape
            b_step = STEP_RMS / self.scale * math.sqrt(columns / rank) * rng.standard_normal(b.shape)
            a_step = 0.02 / math.sqrt(columns) * rng.standard_normal(a.shape)
            factors[module] = ((b + b_step).astype(np.float32), (a + a_step).astype(np.float32))
        return Adapter(self.config, factors)

    def product(self, module: str) -> np.ndarray | float:
        if module not in self.factors:
            return 0.0
        b, a = self.factors[module]
        return self.scale * b.astype(np.float64) @ a.astype(np.float64)

    def minus(self, start: "Adapter") -> dict[str, tuple[np.ndarray, np.ndarray]]:
        """The update since `start`, as factors. Scales are powers of two, so float32 holds it exactly."""
        return {
            module: (
                np.hstack([self.scale * b, -start.scale * start.factors[module][0]]),
                np.vstack([a, start.factors[module][1]]),
            )
            for module, (b, a) in self.factors.items()
        }


def shared_hashes(layout, manifest, files) -> frozenset[str]:
    """Of each matrix's shared base with its spill, from a version's whole files, with no patch and no workspace."""
    found, left, bases = defaultdict(list), dict(files), {}
    for shard, result in zip(layout.shards, manifest.shards, strict=True):
        pieces = {kind: data[: result.piece(kind).size] for kind, data in left.items()}
        left = {kind: data[result.piece(kind).size :] for kind, data in left.items()}
        named = {kind: result.piece(kind).hash for kind in pieces if result.piece(kind).size}
        if any(blake3(pieces[kind]).hexdigest() != hash for kind, hash in named.items()):
            continue  # Only what the manifest names is published, so a site that holds these bytes is reported.
        with suppress(Damaged):  # Then no site's base will match, and the weights are still checked.
            shared = map(Shared, bases_in(pieces["base"], shard), grids_in(pieces["grid"], shard))
            bases.update(zip(shard.heads, spill_bases_in(pieces["spill"], shard), strict=True))
            spills = spills_in(pieces["spill"], shard, bases.get(shard.matrices.start))
            for tile, each, spill in zip(shard.tiles, shared, spills, strict=True):
                found[tile.matrix].append(fold_tail(each, None, 0, each.base.dtype, tile.number, spill=spill))
    return frozenset(hash_of(*tiles) for tiles in found.values())
