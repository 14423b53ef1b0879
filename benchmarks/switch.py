"""Times what stops a site's training in an overlapping round, on a model of Gemma 3 27B's shapes and random weights.

    python -m benchmarks.switch --layers 62                 on a GPU with 70 GB
    python -m benchmarks.switch --layers 2 --narrow 8       anywhere

The Learner is the real one. A stand-in for the cluster takes each upload at once and makes up the next version, so
nothing here times coding, decoding or a link: those run beside the training, and `benchmarks.overlap` has them.
"""

import argparse
import contextlib
import functools
import json
import struct
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import torch
import transformers

from exactmerge.arithmetic.types import BFLOAT16, Head
from exactmerge.checkpoints.base import Checkpoint
from exactmerge.checkpoints.peft.stamp import Stamp
from exactmerge.client.site.fates import Fate
from exactmerge.client.site.workspace import Workspace
from exactmerge.formats.api import Latest
from exactmerge.formats.presence import Announcer
from exactmerge.train import Learner
from exactmerge.train import round as round_module
from exactmerge.train.model.live import LiveModel

ROUND_S = 1200


def make_model(layers, narrow, device):
    sizes = {"hidden_size": 5376, "intermediate_size": 21504, "vocab_size": 262208}
    sizes |= {"num_attention_heads": 32, "num_key_value_heads": 16}
    sizes = {name: size // narrow for name, size in sizes.items()}
    config = transformers.Gemma3TextConfig(num_hidden_layers=layers, head_dim=128, **sizes)
    with torch.device(device):
        return transformers.AutoModelForCausalLM.from_config(config, dtype=torch.bfloat16)


def layout_of(model, folder):
    """From a checkpoint whose weights are a hole in the file."""
    header, end = {}, 0
    for name, weight in model.named_parameters():
        header[name] = {"dtype": "BF16", "shape": weight.shape, "data_offsets": [end, end := end + weight.nbytes]}
    text = json.dumps(header).encode()
    model.config.architectures = [type(model).__name__]
    model.config.save_pretrained(folder)
    with (path := folder / "model.safetensors").open("wb") as file:
        file.write(struct.pack("<Q", len(text)) + text)
        file.truncate(file.tell() + end)
    layout = Checkpoint(folder).layout(None)
    path.unlink()
    return layout


@functools.cache
def normal(shape, deviation, seed):
    return (deviation * np.random.default_rng(seed).standard_normal(shape, np.float32)).astype(BFLOAT16)


@functools.cache
def positions(size, share):
    gaps = np.random.default_rng(0).geometric(share, int(size * share)).cumsum()
    return gaps[gaps < size].astype(np.int32)


class StandIn:
    """For a `Site` and its cluster."""

    name = "site"

    def __init__(self, folder, layout, moved):
        self.workspace, self.layout, self._moved, self._version = Workspace(folder), layout, moved, 0
        self.transport = SimpleNamespace(presence=Announcer(), get=lambda *_: None)

    def latest(self):
        return Latest(self._version, f"v{self._version}", True, None, [], model_id="model")

    def push_factors(self, *_, **__):
        self._version += 1

    def fate(self, work, onto):
        return Fate("counted", "", work.stamp.version)

    def run(self, listening):
        listening.close()

    def fetch(self, since, each):
        for matrix, spec in enumerate(self.layout.matrices):
            rank, seed = self.layout.head_rank(matrix), self._version
            head = Head(normal((spec.rows, rank), 1e-3, seed), normal((rank, spec.columns), spec.columns**-0.5, seed))
            moved = positions(spec.rows * spec.columns, self._moved) if self._moved < 1 else None
            entries = None if moved is None else (moved, normal(moved.shape, 0.02, seed))
            whole = functools.partial(normal, (spec.rows, spec.columns), 0.02, 0)
            each(matrix, SimpleNamespace(changed=bool(since), sparse=lambda it=entries: it, whole=whole), head)
        origin, published = SimpleNamespace(model_id="model"), SimpleNamespace(digest=f"v{self._version}")
        return SimpleNamespace(origin=origin, published=published, version=self._version, write_base=None, heeded="")


class Given(Learner):
    """Around a model that is in memory already."""

    def _write_files(self):
        layout = self.site.layout
        return layout, Stamp("model", 0, "v0", 0, tuple(range(len(layout.matrices))))

    def _load_model(self, load):
        return LiveModel(load(None), self.layout)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--layers", type=int, default=62)
    parser.add_argument("--narrow", type=int, choices=(1, 2, 4, 8, 16), default=1, help="divide each side by this")
    parser.add_argument("--rank", type=int, nargs="+", default=[16, 64])
    parser.add_argument("--moved", type=float, default=0.02, help="the share of the weights that a version changes")
    parser.add_argument("--rounds", type=int, default=1, help="that are timed")
    parser.add_argument("--tokens", type=int, default=128, help="in a step")
    parser.add_argument("--device", default="cuda" if torch.cuda.is_available() else "cpu")
    args = parser.parse_args()
    model, seconds = make_model(args.layers, args.narrow, args.device), defaultdict(float)
    tokens = torch.randint(model.config.vocab_size, (1, args.tokens), device=args.device)
    round_module.gains_by_training_on = lambda *_: True

    @contextlib.contextmanager
    def timed(name):
        began_at = time.perf_counter()
        yield
        torch.get_device_module(model.device).synchronize()
        seconds[name] += time.perf_counter() - began_at

    def step(round, optimizer, name):
        with timed(name):
            round.model.train()(input_ids=tokens, labels=tokens, use_cache=False).loss.backward()
            optimizer.step()
            optimizer.zero_grad()

    with tempfile.TemporaryDirectory() as name:
        learner = Given(StandIn(Path(name), layout_of(model, Path(name)), args.moved), load=lambda _: model)
        parts = {"check": learner, "switch": learner, "declare_start": learner, "put_in": learner.carrier}
        for part, owner in (parts | {"values": learner.live}).items():
            setattr(owner, part, timed(f"of these, {part}")(getattr(owner, part)))
        weights = sum(spec.rows * spec.columns for spec in learner.layout.matrices)
        print(f"{len(learner.layout.matrices)} matrices with {weights / 1e9:.2f} G weights, on {model.device}")
        for learner.rank in args.rank:
            turns = learner.rounds(overlap=True)
            round = next(turns)
            for number in range(args.rounds + 1):
                seconds.clear()
                optimizer = torch.optim.AdamW(learner.live.trained(), 1e-5, fused=True)
                step(round, optimizer, "first step")
                if number:
                    learner.trip.brought()
                with timed("switch"):
                    assert not round.time_is_up() and not round.is_ahead
                step(round, optimizer, "second step")
                with timed("a save"):
                    learner.carrier.save(0.5, "", learner.check)
                learner.carrier.flush()
                with timed("push"):
                    round.push(1)
                    round = next(turns)
                pause_s = seconds["switch"] + seconds["push"]
                if number:
                    print(f"rank {learner.rank}: stopped for {pause_s:.2f} s, {pause_s / ROUND_S:.2%} of 20 minutes")
                    print("   ", "; ".join(f"{part} {spent:.2f}" for part, spent in seconds.items()), flush=True)
            turns.close()
            learner.carrier.forget()
    if model.device.type == "cuda":
        print(f"{torch.cuda.get_device_name()}, at most {torch.cuda.max_memory_allocated() / 1e9:.1f} GB")


if __name__ == "__main__":
    main()
