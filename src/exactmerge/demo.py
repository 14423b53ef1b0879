"""A whole federation on this machine, checked against a float64 mean that shares no code with the cluster."""

import json
import os
import shutil
import signal
import time
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from msgspec import Struct

from exactmerge.arithmetic.types import BFLOAT16, Array, raw_bytes
from exactmerge.checkpoints.tensorfile import TensorFile, header_for
from exactmerge.client.admin.admin import Admin
from exactmerge.client.site.site import Site
from exactmerge.deploy.local import down, up
from exactmerge.formats.layout import Tensor

MODEL = "demo"
RANKS = (4, 4, 8, 8, 16, 32, 64, 64)  # A site that alone had the top rank would be warned in every round.
ROUNDS, ROUND_WITH_KILL = 4, 2
SHAPES = {
    f"model.layers.{layer}.self_attn.{name}": shape
    for layer in range(2)
    for name, shape in (("q_proj", (256, 256)), ("v_proj", (96, 256)))
}
STEPS, STEP_SIZE = 20, 0.1
TOLERANCE = 1e-6


class RoundReport(Struct):
    """Errors are of the worst matrix, relative to the sum of the norms of its exact updates so far."""

    round: int
    seconds: float
    error: float
    factor_averaging_error: float
    killed: str | None


@dataclass(frozen=True)
class Trained:
    """One site's factors for one matrix, in float64, with the scale multiplied into b."""

    start: Array  # b @ a before training
    b: Array
    a: Array


def _save(path: Path, arrays: Mapping[str, Array], dtype: str) -> None:
    tensors = [Tensor(key, dtype, array.shape, path.name) for key, array in arrays.items()]
    path.write_bytes(b"".join([header_for(tensors), *map(raw_bytes, arrays.values())]))


def _weights(folder: Path) -> dict[str, Array]:
    file = TensorFile(folder / "model.safetensors")
    return {module: file.floats(f"{module}.weight").astype(np.float64) for module in SHAPES}


def _train(site: Site, rank: int, goals: Mapping[str, Array], out: Path) -> dict[str, Trained]:
    """Gradient descent on the distance from this site's goal, saved as PEFT would save it."""
    adapter = site.pull(rank=rank).adapter or Path()
    base, pulled = _weights(site.workspace.base), TensorFile(adapter / "adapter_model.safetensors")
    scale = json.loads((adapter / "adapter_config.json").read_text())["lora_alpha"] / rank
    saved: dict[str, Array] = {}
    trained = {}
    for module, goal in goals.items():
        keys = [f"base_model.model.{module}.lora_{side}.weight" for side in "BA"]
        b, a = (pulled.floats(key).astype(np.float64) for key in keys)
        start = scale * b @ a
        for _ in range(STEPS):
            gap = base[module] + scale * b @ a - goal
            b, a = b - STEP_SIZE * scale * gap @ a.T, a - STEP_SIZE * scale * b.T @ gap
        saved |= {keys[0]: b.astype(np.float32), keys[1]: a.astype(np.float32)}
        trained[module] = Trained(start, scale * saved[keys[0]].astype(np.float64), saved[keys[1]].astype(np.float64))
    shutil.copytree(adapter, out, dirs_exist_ok=True)
    _save(out / "adapter_model.safetensors", saved, "F32")
    return trained


def _means(sites: Sequence[Trained], shares: Array) -> tuple[Array, Array]:
    """The exact mean update, and the update that averaging the zero-padded factors would give."""
    pairs = list(zip(shares, sites, strict=True))
    start = sum(share * site.start for share, site in pairs)
    b = sum(share * np.pad(site.b, ((0, 0), (0, max(RANKS) - len(site.a)))) for share, site in pairs)
    a = sum(share * np.pad(site.a, ((0, max(RANKS) - len(site.a)), (0, 0))) for share, site in pairs)
    return np.asarray(sum(share * site.b @ site.a for share, site in pairs) - start), np.asarray(np.dot(b, a) - start)


def run(folder: Path, on_round: Callable[[RoundReport], None]) -> list[RoundReport]:
    cluster = up(folder / "cluster", nodes=3)
    try:
        urls = [node.url for node in cluster.nodes]
        admin, random = Admin(urls, cluster.admin_token, progress=False), np.random.default_rng()
        (folder / "base").mkdir()
        base = {f"{module}.weight": random.normal(0, 0.02, shape).astype(BFLOAT16) for module, shape in SHAPES.items()}
        _save(folder / "base" / "model.safetensors", base, "BF16")
        # These sites train in NumPy, where the verifier sees nothing. One has the top ranks, and no records to protect.
        admin.create_model(
            MODEL, base=folder / "base", min_sites=len(RANKS), allow_unverified=True, accept_exposure=True
        )
        tokens = admin.add_sites(MODEL, [f"clinic-{number}" for number in range(len(RANKS))])
        sites = [Site(urls, token, folder / name, progress=False) for name, token in tokens.items()]
        exact, examples = _weights(folder / "base"), random.integers(100, 5000, len(RANKS))
        goals = [{module: w + random.normal(0, 0.01, w.shape) for module, w in exact.items()} for _ in sites]
        outs = [folder / f"trained-{name}" for name in tokens]
        moved, drift, reports = dict.fromkeys(SHAPES, 0.0), {module: 0 * w for module, w in exact.items()}, []
        for number in range(1, ROUNDS + 1):
            with ThreadPoolExecutor() as threads:
                trained = list(threads.map(_train, sites, RANKS, goals, outs))
            started, victim = time.monotonic(), cluster.nodes[0] if number == ROUND_WITH_KILL else None
            for position, site in enumerate(sites):
                if victim and position == len(sites) // 2:
                    os.kill(victim.pid, signal.SIGKILL)
                site.push(outs[position], examples=int(examples[position]))
            admin.close_round(MODEL, round=number, wait=True)
            seconds = time.monotonic() - started
            admin.export(MODEL, folder / f"merged-{number}", dtype="float64")
            for module in SHAPES:
                update, averaged = _means([site[module] for site in trained], examples / examples.sum())
                exact[module] += update
                drift[module] += averaged - update
                moved[module] += float(np.linalg.norm(update))
            merged = _weights(folder / f"merged-{number}")
            error = max(float(np.linalg.norm(merged[module] - exact[module])) / moved[module] for module in SHAPES)
            naive = max(float(np.linalg.norm(drift[module])) / moved[module] for module in SHAPES)
            reports.append(RoundReport(number, seconds, error, naive, victim.name if victim else None))
            on_round(reports[-1])
        return reports
    finally:
        down(folder / "cluster")
