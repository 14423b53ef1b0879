"""A base model's folder: its tensors, the files that travel with them, and the matrices that sites may train."""

import json
import re
from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any

import msgspec
import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from exactmerge import limits
from exactmerge.arithmetic.types import FLOATS, Array, raw_bytes
from exactmerge.checkpoints import companions
from exactmerge.checkpoints.architecture import MATRIX_DTYPES, Layer, ModelConfig, ends_in, from_keys
from exactmerge.checkpoints.casting import sparing
from exactmerge.checkpoints.config import without_fetched_attention
from exactmerge.checkpoints.experts import choosing
from exactmerge.checkpoints.experts.naming import is_named
from exactmerge.checkpoints.fused import rows_of_parts
from exactmerge.checkpoints.peft.whole import BIAS, tensors_of, whole_matrices, within
from exactmerge.checkpoints.quantized.scheme import Scheme, drop_settings, read_scheme
from exactmerge.checkpoints.tensorfile import LONGEST_HEADER_BYTES, open_file, read_header, read_json, transpose
from exactmerge.checkpoints.untrained import account
from exactmerge.errors import Refused, quote
from exactmerge.formats.documents import decode, encode
from exactmerge.formats.layout import ITEM_BYTES, Chunk, File, FileName, Layout, Matrix, Tensor
from exactmerge.formats.pack import Buffer
from exactmerge.formats.shards import Shard, Tile

if TYPE_CHECKING:
    from exactmerge.checkpoints.inspection import Inspection
    from exactmerge.checkpoints.quantized.tensors import Packed, Stored

CONFIG = "config.json"
WEIGHTS = "model.safetensors"
INDEX = "model.safetensors.index.json"
ALL_LINEAR = "all-linear"  # PEFT's name for the default targets
LISTED = 30  # of the files that stay behind
TIED = "is tied (tie_word_embeddings), so changing it would change another layer too"
PICKLES = (".bin", ".pt", ".pth", ".ckpt")
PICKLED = (
    "the model's weights are a pickle, which can run code when it is loaded. Convert them with transformers: "
    "AutoModelForCausalLM.from_pretrained(source).save_pretrained(folder), or likewise with the model's own class"
)


class _Index(msgspec.Struct):
    weight_map: dict[str, FileName]


class _Naming(msgspec.Struct):
    transformers_weights: FileName | None = None  # a config's own choice of file or index


class Checkpoint:
    """With a `task`, the checkpoint as it is with that task's head in place of its own."""

    def __init__(self, folder: Path, task: str | None = None, labels: Sequence[str] | int | None = None) -> None:
        self.folder = Path(folder)
        if not self.folder.is_dir():
            raise Refused(f"{quote(str(folder))} is not a folder; give the folder that holds the model's {WEIGHTS}")
        config = self._read_config()
        self._tensors: dict[str, Tensor] = {}
        self._offsets: dict[str, int] = {}
        self._packed: dict[str, Packed] = {}  # by key: the tensors that are stored quantized
        self._parts: dict[str, tuple[str, int]] = {}  # by key: the stored tensor, and the part's first byte in it
        self._scheme = read_scheme(self.folder)
        entries = self._read_headers()
        self._made: dict[tuple[str, str], Buffer] = {}  # by kind and name: what is not read from the folder
        self._copies: dict[str, str] = {}  # for a tensor that untying added, the key that it is read from
        self._head: list[str] = []
        self._remarks: list[str] = []
        self._inspection: Inspection | None = None
        if labels is not None and task is None:
            raise Refused("labels are for a new head; give its task with --task")
        # An embedder's pooling would take the place of a task's head.
        self._files = companions.travelling(self.folder, embedder=not task)
        companions.check_whole(self.folder, self._files)
        if config.model_type:
            self._inspection = self._inspect(config.model_type, task, labels, entries)
        elif self._scheme:
            raise Refused(f"the model is quantized, and to unpack it transformers needs a {CONFIG} with a model_type")
        elif task:
            raise Refused(f"a task's head comes from transformers, which needs a {CONFIG} with a model_type")
        tensors = list(self._tensors.values())
        self._model = self._inspection.architecture if self._inspection else from_keys(tensors, config, self._code())
        for part, rows in rows_of_parts(self._model.tensors):
            self._parts[part.key] = part.stored_key, part.size // part.shape[0] * rows.start
            self._tensors[part.key] = part
        self._layers, self._tied = self._model.layers, self._model.tied
        self._objections: dict[str, str] = {}  # PEFT's, by module

    def layout(self, targets: Sequence[str] | None, max_rank: int = 64, extras: Sequence[str] = ()) -> Layout:
        """Targets and extras are name endings, as in PEFT. No targets means every linear layer but the output head."""
        if not 1 <= max_rank <= limits.RANK:
            raise Refused(f"max_rank is {max_rank}; it must be from 1 to {limits.RANK}")
        extras = list(dict.fromkeys([*self._head, *_names(extras)]))
        if self._inspection and any(within(module, extras) for module in self._tied):
            self._untie()
        whole, modules = whole_matrices(self._model, extras), tuple(extra for extra in extras if extra != BIAS)
        layout = self._layout(targets, max_rank, modules)
        while self._inspection and (objections := self._inspection.objections(layout)):
            self._objections |= objections
            layout = self._layout(targets, max_rank, modules)
        layout = sparing(replace(layout, matrices=(*layout.matrices, *whole), extras=modules, biases=BIAS in extras))
        if (count := len(layout.matrices)) > limits.MATRICES:
            raise Refused(f"the model would train {count} matrices; the limit is {limits.MATRICES}", "too_large")
        layout = replace(layout, format=layout.least_format)
        # Field limits are only enforced by decoding, and a node will decode it.
        decode(encode(layout), Layout, "the checkpoint").check()
        if whole and self._inspection:
            self._inspection.check_extras(layout)
        return layout

    @property
    def stored(self) -> list[Tensor]:
        """The tensors of its files, as they are once unpacked."""
        return [tensor for tensor in self._tensors.values() if not tensor.part_of]

    def has_extra(self, extra: str) -> bool:
        return bool(tensors_of(self._model, extra)) or any(within(module, [extra]) for module in self._tied)

    def _untie(self) -> None:
        from exactmerge.checkpoints.untying import untie  # It loads torch.

        config = json.loads(bytes(self._made.get(("file", CONFIG)) or (self.folder / CONFIG).read_bytes()))
        untied = untie(self._model, {key: each for key, each in self._tensors.items() if not each.part_of}, config)
        self._made["file", CONFIG] = untied.config
        self._tensors |= {tensor.key: tensor for tensor in untied.copies}
        self._copies = {tensor.key: source for tensor, source in untied.copies.items()}
        self._inspection, self._model = untied.inspection, untied.inspection.architecture
        self._layers, self._tied = self._model.layers, self._model.tied
        self._remarks.append(untied.remark)

    def _layout(self, targets: Sequence[str] | None, max_rank: int, extras: Sequence[str]) -> Layout:
        """Of the matrices that get factors."""
        wanted = [layer for layer in self._layers if _wanted(layer, targets) and not within(layer.module, extras)]
        chosen = [layer for layer in wanted if not self._obstacle(layer)]
        stacked = tuple(choosing.chosen(self._model.stacks, _names(targets or ()), extras, self._objections))
        if not chosen and not stacked:
            reasons = "; ".join(self.skipped(targets)) or "it has no linear layer that the targets name"
            raise Refused(f"the model has nothing to train: {reasons}. {_choices(self._trainable())}")
        sizes = {name: (self.folder / name).stat().st_size for name in self._files}
        sizes |= {name: len(data) for (kind, name), data in self._made.items() if kind == "file"}
        return Layout(
            tensors=tuple(self._model.tensors),
            files=tuple(File(name, size) for name, size in sizes.items()),
            matrices=tuple(self._model.matrix(layer) for layer in chosen) + stacked,
            tied=self._tied,
            task_type=self._model.task_type,
            max_rank=max_rank,
            model_class=self._model.model_class,
            partial_classes=self._model.partial_classes,
            quantization=self._scheme.settings if self._scheme else UNSET,
        )

    def skipped(self, targets: Sequence[str] | None) -> list[str]:
        """A sentence for each target, or part of one, that `layout` leaves out."""
        sentences = []
        for target in dict.fromkeys(_names([ALL_LINEAR] if targets is None else targets)):
            wanted = (layer for layer in self._layers if _wanted(layer, [target]))
            obstacles = [(reason := self._obstacle(layer)) and f"{layer.module} {reason}" for layer in wanted]
            obstacles += choosing.obstacles(self._model.stacks, target, _names(targets or ()), self._objections)
            if not obstacles:
                tied = [module for module in self._tied if ends_in(module, target)]
                obstacles = [f"{tied[0]} {TIED}" if tied else "it matches no layer of the model"]
            if reasons := [obstacle for obstacle in obstacles if obstacle]:
                part = f" for {len(reasons)} of its {len(obstacles)} layers" if len(reasons) < len(obstacles) else ""
                sentences.append(f"target {quote(target)} is skipped{part}: {reasons[0]}")
        return sentences

    def untrained(self, layout: Layout) -> str | None:
        """In words: what share of the weights this layout leaves as they are, and why."""
        layers = {layer.tensor.key: layer for layer in self._layers}

        def reason_for(tensor: Tensor) -> str:
            if tensor.key in self._model.why_not:
                return self._model.why_not[tensor.key]
            if tensor.key not in layers or len(tensor.shape) != 2:
                return "is a norm, a bias or another tensor that takes no factors; --extras trains such modules whole"
            if obstacle := self._obstacle(layers[tensor.key]):
                return obstacle
            if _wanted(layers[tensor.key], None):
                return "is not among the targets"
            return "is an embedding or the output head, and is trained only if --targets names it"

        return account(layout, reason_for)

    def experts_left_out(self, layout: Layout) -> list[Matrix]:
        stacks = (stack for stack in self._model.stacks if len(stack) > 1 and stack[0].key not in layout.trained)
        return [spec for stack in stacks for spec in stack]

    def remarks(self) -> list[str]:
        """A sentence for each way in which the model is not the folder that it was made from, and for its code."""
        sentences, sent = list(self._remarks), {*self._files, *_weight_files(self.folder)[0], INDEX}
        if code := companions.code_among(self._files):
            sentences.append(f"every site and export gets the Python code that the configs name: {_listed(code)}")
        if left := companions.left_behind(self.folder, sent):
            sentences.append(f"these stay here, and no pull or export will have them: {_listed(left)}")
        return sentences

    def read(self, chunk: Chunk) -> Buffer:
        if chunk.kind == "tensor" and chunk.name in self._copies:
            chunk = replace(chunk, name=self._copies[chunk.name])
        if (made := self._made.get((chunk.kind, chunk.name))) is not None:
            return made[chunk.offset : chunk.offset + chunk.size]
        if chunk.kind == "tensor" and chunk.name in self._parts:
            key, start = self._parts[chunk.name]
            return self.read(replace(chunk, name=key, offset=start + chunk.offset))
        if chunk.kind == "tensor" and chunk.name in self._packed:
            return self._packed[chunk.name].read(chunk.offset, chunk.size).data
        if chunk.kind == "tensor":
            name, start = self._tensors[chunk.name].file, self._offsets[chunk.name]
        else:
            name, start = chunk.name, 0
        with open_file(self.folder / name) as file:
            file.seek(start + chunk.offset)
            data = file.read(chunk.size)
        if len(data) != chunk.size:
            raise Refused(f"{name} became shorter while it was being read")
        return data

    def read_shard(self, layout: Layout, shard: Shard) -> list[Buffer]:
        """Each tile's weights, in the order in which they are stored."""
        return [self._read_tile(layout.matrices[tile.matrix], tile) for tile in shard.tiles]

    def _read_tile(self, spec: Matrix, tile: Tile) -> Buffer:
        item = ITEM_BYTES[spec.dtype]
        if not spec.transposed or len(tile.rows) == spec.rows:
            return self._read_entries(spec, tile.rows.start * spec.columns, tile.weights)
        if (made := self._made.get(("tensor", spec.key))) is not None:
            stored = np.frombuffer(made, np.uint8, spec.size, item * spec.offset)
        elif spec.key in self._packed or spec.key in self._parts or spec.key in self._copies:
            stored = np.frombuffer(self._read_entries(spec), np.uint8)
        else:
            with open_file(self.folder / self._tensors[spec.key].file) as file:
                stored = np.memmap(file, np.uint8, "r", self._offsets[spec.key] + item * spec.offset, spec.size)
        return raw_bytes(stored.reshape(spec.columns, -1)[:, item * tile.rows.start : item * tile.rows.stop])

    def _read_entries(self, spec: Matrix, first: int = 0, entries: int | None = None) -> Buffer:
        return b"".join([self.read(piece.chunk(spec.dtype)) for piece in spec.pieces(first, entries)])

    def tensor(self, key: str) -> Array:
        """A float tensor, as it is stored."""
        tensor = self._tensors[key]
        data = self.read(Chunk("tensor", key, 0, tensor.size))
        return np.frombuffer(data, FLOATS[tensor.dtype]).reshape(tensor.shape)

    def matrix(self, spec: Matrix) -> Array:
        """As (out, in)."""
        stored = np.frombuffer(self._read_entries(spec), FLOATS[spec.dtype]).reshape(spec.stored_shape)
        return transpose(stored) if spec.transposed else stored

    def _inspect(
        self, model_type: str, task: str | None, labels: Sequence[str] | int | None, entries: "dict[str, Stored]"
    ) -> "Inspection":
        try:
            from exactmerge.checkpoints.inspection import Inspection
            from exactmerge.checkpoints.skeleton import check_release
            from exactmerge.checkpoints.tasks import for_task
            from exactmerge.checkpoints.text.padding import TOKENIZER_CONFIG, settle_padding
            from exactmerge.checkpoints.text.stops import GENERATION_CONFIG, settle_stops
        except ImportError as error:
            raise Refused(
                f"creating a {quote(model_type)} model asks transformers and PEFT for the names of its layers "
                f"({error}); run `pip install 'exactmerge[train]'` on this machine. It needs no GPU"
            ) from error
        check_release(f"creating a {quote(model_type)} model")
        if self._scheme:
            self._unpack(self._scheme, entries)
        changes = {}
        if task:
            model = for_task(self.folder, model_type, list(self._tensors.values()), task, labels)
            changes, self._head, self._remarks = model.config, model.modules, model.remarks
            self._tensors = {tensor.key: tensor for tensor in model.tensors}
            self._made = {("tensor", key): raw_bytes(values) for key, values in model.drawn.items()}
        padding = settle_padding(self.folder, model_type, changes)
        if padding.config or padding.tokenizer:
            token = padding.tokenizer.get("pad_token") or padding.config["pad_token_id"]
            self._remarks.append(f"the classifier needs one padding token at every site, so it gets {quote(token)}")
        # A pull or an export has an index of the usual name.
        unnamed = {"transformers_weights": None} if _named_weights(self.folder) else {}
        stored = read_json(self.folder / CONFIG, dict[str, Any], limits.JSON_BYTES)
        edits = changes | padding.config | unnamed
        self._change(CONFIG, edits | without_fetched_attention(stored | edits))
        self._change(TOKENIZER_CONFIG, padding.tokenizer)
        inspection = Inspection(self.folder, model_type, list(self._tensors.values()), changes)
        if inspection.architecture.task_type == "CAUSAL_LM":
            generation, stops = settle_stops(self.folder, model_type)
            self._change(GENERATION_CONFIG, generation)
            self._remarks += [f"sites end records with {quote(each)}, so the model also stops there" for each in stops]
        return inspection

    def _unpack(self, scheme: Scheme, entries: "dict[str, Stored]") -> None:
        from exactmerge.checkpoints.quantized.tensors import unpacked

        self._packed, spent, faults = unpacked(scheme, entries)
        if faults:
            raise Refused(f"the model is quantized, and cannot be unpacked: {faults[0]}")
        self._tensors = {key: tensor for key, tensor in self._tensors.items() if key not in spent}
        for key, packed in self._packed.items():
            self._tensors[key] = Tensor(key, packed.dtype, packed.shape, packed.codes[0].name)
        growth = sum(each.size for each in self._tensors.values()) / (sum(e.size for _, e in entries.values()) or 1)
        self._remarks.append(
            f"the checkpoint is quantized with {scheme.method}. Sites and exports get it unpacked to "
            f"{FLOATS[scheme.dtype].name}, which is {growth:.1f} times its size"
        )

    def _change(self, name: str, changes: dict[str, Any]) -> None:
        if changes or (name == CONFIG and self._scheme):
            path = self.folder / name
            config = read_json(path, dict[str, Any], limits.JSON_BYTES) if path.exists() else {}
            if "id2label" in changes:
                config.pop("num_labels", None)  # It would overrule the labels' names.
            drop_settings(config)
            self._made["file", name] = (json.dumps(config | changes, indent=2) + "\n").encode()

    def _code(self) -> str:
        return "\n".join(companions.source(self.folder / name) for name in companions.code_among(self._files))

    def _read_config(self) -> ModelConfig:
        if not (self.folder / CONFIG).exists():
            return ModelConfig()
        return read_json(self.folder / CONFIG, ModelConfig, limits.JSON_BYTES)

    def _read_headers(self) -> "dict[str, Stored]":
        (names, promised), found = _weight_files(self.folder), {}
        for name in names:
            with open_file(self.folder / name) as file:
                entries = read_header(file, name, LONGEST_HEADER_BYTES)
            for key, entry in entries.items():
                if key in self._tensors:
                    raise Refused(f"tensor {quote(key)} is in both {self._tensors[key].file} and {name}")
                self._tensors[key] = Tensor(key, entry.dtype, entry.shape, name)
                self._offsets[key], found[key] = entry.offset, (self.folder / name, entry)
        if missing := promised - self._tensors.keys():
            raise Refused(f"{INDEX} lists tensor {quote(min(missing))}, which none of its files holds")
        return found

    def _obstacle(self, layer: Layer) -> str | None:
        """Why the layer can have no factors, in words that follow its name."""
        if layer.module in self._tied:
            return TIED
        if layer.role == "other" or not layer.tensor.size:
            return layer.why_not
        if layer.module in self._objections:
            return f"is a layer that PEFT cannot adapt: {self._objections[layer.module]}"
        if layer.tensor.dtype not in MATRIX_DTYPES:
            return f"is stored as {layer.tensor.dtype}, not as float32, float16 or bfloat16"
        return None

    def _trainable(self) -> list[str]:
        return [layer.module for layer in self._layers if not self._obstacle(layer)]


def select(layout: Layout, targets: Sequence[str] | None) -> list[int]:
    """The matrices that get factors, of those whose module ends in one of the targets. None means all."""
    modules = {number: matrix.module for number, matrix in enumerate(layout.matrices) if not matrix.whole}
    if targets is None or ALL_LINEAR in targets:
        return list(modules)
    names = _names(targets)
    firsts = (number for number in modules if number == layout.stack(number).start)
    chosen = [number for first in firsts if _is_target(layout.matrices[first], names) for number in layout.stack(first)]
    if not chosen:
        raise Refused(f"the targets {quote(names)} match none of the model's matrices. {_choices([*modules.values()])}")
    return chosen


def _is_target(spec: Matrix, names: Sequence[str]) -> bool:
    return is_named(spec, names) if spec.parameter else any(ends_in(spec.module, name) for name in names)


def _listed(names: Sequence[str]) -> str:
    return ", ".join(map(quote, names[:LISTED])) + (f" and {len(names) - LISTED} more" if len(names) > LISTED else "")


def _named_weights(folder: Path) -> str | None:
    path = folder / CONFIG
    return read_json(path, _Naming, limits.JSON_BYTES).transformers_weights if path.exists() else None


def _weight_files(folder: Path) -> tuple[list[str], set[str]]:
    """The files to read, in transformers' order of preference, and the keys that an index promises."""
    named = _named_weights(folder)
    for name in [named] if named else (name for name in (WEIGHTS, INDEX) if (folder / name).exists()):
        if not name.endswith(".json"):
            return [name], set()
        index = read_json(folder / name, _Index, limits.SAFETENSORS_HEADER_BYTES)
        return sorted(set(index.weight_map.values())), set(index.weight_map)
    if (folder / "adapter_config.json").exists():
        raise Refused("the folder holds an adapter; give the folder of the base model that it was trained on")
    names = sorted(path.name for path in folder.glob("[!.]*.safetensors"))
    if len(names) > 1 or any(re.search(r"-of-0*([2-9]|[1-9]\d+)\.", name) for name in names):
        raise Refused(f"the folder has {quote(names)} but neither {WEIGHTS} nor {INDEX}; add the missing file")
    if names:
        return names, set()
    if any(path.suffix in PICKLES for path in folder.iterdir()):
        raise Refused(PICKLED)
    raise Refused(f"{quote(str(folder))} holds no {WEIGHTS}")


def _names(targets: Sequence[str]) -> list[str]:
    """A lone string is a sequence too, but never one of one-letter targets."""
    return [name.strip() for name in (targets.split(",") if isinstance(targets, str) else targets) if name.strip()]


def _wanted(layer: Layer, targets: Sequence[str] | None) -> bool:
    names = [ALL_LINEAR] if targets is None else _names(targets)
    if ALL_LINEAR in names and layer.role in ("linear", "conv1d"):
        return True
    return any(ends_in(layer.module, name) for name in names)


def _choices(modules: Sequence[str]) -> str:
    endings = list(dict.fromkeys(module.rpartition(".")[2] for module in modules))
    return f"Choose from: {', '.join(endings[:20])}" if endings else "It has no layer that LoRA can train"
