"""A model small enough for hundreds of rounds on one core, and real text that every Python has.

    python -m examples.small_model small/

The model reads bytes. It first learns English from Python's own help topics. Each site then holds the source of one
part of the standard library, so the sites differ, and there is more text than the model can ever absorb.
"""

import argparse
import math
import random
import sysconfig
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from pydoc_data.topics import topics

import torch
import transformers

from exactmerge.train.command import steps
from exactmerge.train.data.tokens import Piece

LENGTH = 64
RANKS = (4, 16, 8, 64, 4, 16, 8, 32)  # repeated over the sites
HELD_OUT_PIECES = 512  # over all sites
NOT_PROSE_OR_CODE = {"site-packages", "test", "encodings", "pydoc_data", "lib-dynload"}


@dataclass(frozen=True, eq=False)
class Holder:
    """A site, and the text that it holds."""

    name: str
    rank: int
    training: list[Piece]
    held_out: list[Piece]

    @property
    def records(self) -> int:
        return len(self.training)


def pieces(text: bytes) -> list[Piece]:
    cuts = (list(text[start : start + LENGTH]) for start in range(0, len(text) - LENGTH, LENGTH))
    return [Piece(cut, cut, number) for number, cut in enumerate(cuts)]


def holders(count: int, cut: Callable[[bytes], list[Piece]] = pieces, held_out: int = HELD_OUT_PIECES) -> list[Holder]:
    """The largest packages and modules, in the order of their names."""
    texts = {}
    for part in Path(sysconfig.get_path("stdlib")).iterdir():
        if part.name not in NOT_PROSE_OR_CODE:
            files = [part] if part.suffix == ".py" else sorted(part.rglob("*.py"))
            texts[part.stem] = b"".join(file.read_bytes() for file in files)
    found, kept = [], held_out // count
    for number, name in enumerate(sorted(sorted(texts, key=lambda name: -len(texts[name]))[:count])):
        own = cut(b" ".join(word for word in texts[name].split(b" ") if word))  # Indentation is too easy.
        random.Random(name).shuffle(own)
        found.append(Holder(name, RANKS[number % len(RANKS)], own[kept:], own[:kept]))
    return found


def pretrain(folder: Path, count: int = 800, width: int = 192) -> None:
    torch.manual_seed(0)
    sizes = {"hidden_size": width, "intermediate_size": 2 * width, "num_hidden_layers": 2, "num_attention_heads": 4}
    model = transformers.LlamaForCausalLM(transformers.LlamaConfig(vocab_size=256, **sizes))
    batches = steps.shuffled_batches(pieces(" ".join(" ".join(topics.values()).split()).encode()), 32, "english")
    for rate in (2e-3, 1e-3, 4e-4, 1e-4):
        steps.train(model, batches, math.ceil(count / 4), rate)
    model.to(torch.bfloat16).save_pretrained(folder)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path)
    pretrain(parser.parse_args().folder)
