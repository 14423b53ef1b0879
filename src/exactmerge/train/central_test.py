"""Scores an export, or a version that an admin exports for the purpose, on records that belong to no site."""

import contextlib
import tempfile
from collections.abc import Iterator, Mapping
from dataclasses import replace
from pathlib import Path
from typing import Any

from peft import PeftConfig, PeftModel
from transformers import AutoConfig

from exactmerge.checkpoints.base import Checkpoint
from exactmerge.checkpoints.peft.starting import ADAPTER_CONFIG
from exactmerge.checkpoints.quantized.scheme import read_scheme
from exactmerge.checkpoints.quantized.unpacking import write_plain_config, write_unpacked
from exactmerge.client import files
from exactmerge.client.admin.admin import Admin
from exactmerge.client.admin.creating import base_folder
from exactmerge.client.admin.fingerprint import FINGERPRINT, first_difference
from exactmerge.client.admin.lora import CONFIGS
from exactmerge.client.site.pull.folding import ADAPTER, BASE
from exactmerge.errors import Refused, quote
from exactmerge.formats.documents import decode
from exactmerge.formats.manifest import Origin
from exactmerge.train import metrics
from exactmerge.train.data.source import Source
from exactmerge.train.evaluator import Recipe
from exactmerge.train.model.loading import LanguageLoader, load_tokenizer, without_code

SHAPE = ("model_type", "hidden_size", "num_hidden_layers", "vocab_size")


def _check_base(adapter: Path, weights: Path, configs: Path) -> None:
    """Another model would be scored, with whatever it lacks drawn at random. An older export has no fingerprint."""
    given, wanted = (without_code(AutoConfig, folder).get_text_config() for folder in (weights, configs))
    for name in SHAPE:
        if (has := getattr(given, name, None)) != (needs := getattr(wanted, name, None)):
            raise Refused(f"--base is not this adapter's base: its {name} is {has}, not {needs}")
    if (adapter / FINGERPRINT).is_file():
        with files.disk_errors(weights, "the base"):
            key = first_difference(decode((adapter / FINGERPRINT).read_bytes(), Origin, FINGERPRINT), weights)
        if key:
            raise Refused(
                f"--base is not this adapter's base: {quote(key)} is missing from its safetensors files, or has other "
                "values there. Give the checkpoint that the model was created from"
            )


def of_export(
    folder: Path,
    base: str | None,
    room: Path,
    source: Source,
    chosen: Mapping[str, metrics.Metric],
    load: LanguageLoader,
) -> dict[str, float]:
    """A whole model, the pair that `--adapter` writes, or the adapter that `--lora` writes for the original `base`."""
    folder = folder.expanduser()
    if (folder / ADAPTER_CONFIG).is_file():
        if base is None:
            raise Refused(f"{folder} is an adapter for the original base; name that with --base")
        weights = base_folder(base)
        configs, adapter = folder / CONFIGS if (folder / CONFIGS).is_dir() else weights, folder
        _check_base(adapter, weights, configs)
    elif (folder / ADAPTER / ADAPTER_CONFIG).is_file():
        configs, weights, adapter = folder / BASE, folder / BASE, folder / ADAPTER
    elif (folder / "config.json").is_file():
        configs, weights, adapter = folder, folder, None
    else:
        raise Refused(f"{folder} is no export: it has neither a config.json nor an adapter")
    if adapter:
        load = replace(load, extras=getattr(PeftConfig.from_pretrained(str(adapter)), "modules_to_save", None) or ())
    with _unpacked(weights, configs, room) as plain:
        model = load(*plain)
        if adapter:
            model = PeftModel.from_pretrained(model, adapter, torch_device=str(model.device))
        return metrics.score(model, load_tokenizer(configs), source.records, chosen)


@contextlib.contextmanager
def _unpacked(weights: Path, configs: Path, room: Path) -> Iterator[tuple[Path, Path]]:
    """A quantized base is read as the cluster read it, since transformers misreads some and cannot load others."""
    if not read_scheme(weights):
        yield weights, configs
        return
    checkpoint = Checkpoint(weights)
    with _passing_folder(room, "the unpacked base") as folder:
        plain = Path(folder, "weights"), Path(folder, "configs")
        files.need_space(room, sum(tensor.size for tensor in checkpoint.stored), "the unpacked base")
        with files.disk_errors(room, "the unpacked base"):
            write_unpacked(checkpoint, plain[0])
            write_plain_config(configs, plain[1])
        yield plain


def _passing_folder(room: Path, purpose: str) -> tempfile.TemporaryDirectory[str]:
    """In `room`, since the system's temporary folder may be in memory."""
    with files.disk_errors(room, purpose):
        room.mkdir(parents=True, exist_ok=True)
        return tempfile.TemporaryDirectory(prefix="evaluate-", dir=room)


def of_version(
    admin: Admin,
    model: str,
    version: int | str | None,
    room: Path,
    source: Source,
    recipe: Recipe,
    load: LanguageLoader,
) -> dict[str, Any]:
    """The export lies in the folder `room` meanwhile."""
    chosen = recipe.chosen(admin.latest(model))
    with _passing_folder(room, "the export") as folder:
        exported = admin.export(model, Path(folder) / "export", version)
        found = of_export(exported.folder, None, room, source, chosen, load)
    return {"version": exported.version, "metrics": found, "manifest": exported.manifest}
