"""Gives a checkpoint the head for a task. It is drawn once, from a fixed seed, so that all sites share it."""

from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import torch
from transformers import PreTrainedModel

from exactmerge.arithmetic.types import FLOATS, Array
from exactmerge.checkpoints.skeleton import Skeleton, auto_classes, quietly, read_config
from exactmerge.errors import Refused, quote
from exactmerge.formats.layout import Tensor

# By the Hugging Face Hub's names, and by PEFT's.
TASKS = {
    "text-classification": "SEQUENCE_CLASSIFICATION",
    "token-classification": "TOKEN_CLASSIFICATION",
    "question-answering": "QUESTION_ANSWERING",
    "image-classification": "IMAGE_CLASSIFICATION",
    "audio-classification": "AUDIO_CLASSIFICATION",
}
PEFT_TASKS = {"SEQ_CLS": "text-classification", "TOKEN_CLS": "token-classification"}
MOST_LABELS = 100_000
LAYER_WEIGHTS = "layer_weights"  # of a mean over the layers, which begins even
MULTI_LABEL = "multi_label_classification"

Labels = Sequence[str] | int | None


@dataclass(frozen=True, slots=True)
class TaskModel:
    config: dict[str, Any]  # what changes in config.json
    tensors: list[Tensor]  # those of the checkpoint that the task's class uses, then the new ones
    drawn: dict[str, Array]  # by key
    modules: list[str]  # of the head
    remarks: list[str]  # for the admin


def for_task(folder: Path, model_type: str, tensors: Sequence[Tensor], task: str, labels: Labels) -> TaskModel:
    """A head that the checkpoint already has for this task and these labels is kept."""
    if (task := PEFT_TASKS.get(task, task)) not in TASKS:
        raise Refused(f"there is no task {quote(task)}; choose from {', '.join(TASKS)}")
    with quietly():
        config = read_config(folder, model_type)
        names = _classes(config, task)
        if not names:
            raise Refused(f"transformers has no {task} class for a {model_type} model")
        own = [config.id2label[number] for number in sorted(config.id2label)]
        has_head = names[0] in (config.architectures or ()) and _are_the_same(labels, own)
        was_for_a_task = any(set(config.architectures or ()) & {*_classes(config, each)} for each in TASKS)
        changes: dict[str, Any] = {}
        remarks = []
        if not has_head:
            changes = _labelled(_label_names(2 if task == "question-answering" else labels))
            problem = _problem_type(config.problem_type, was_for_a_task, task, len(changes["id2label"]))
            changes |= {"architectures": names[:1], "problem_type": problem}
        elif isinstance(labels, Sequence) and (given := _label_names(labels)) != own:
            changes = _labelled(given)
            remarks.append(f"the checkpoint's head is kept, and its labels {quote(own)} are now {quote(given)}")
        config.update(changes)
        found = Skeleton(names[0], config, tensors)
        body = tuple(f"{name}." for name, part in found.model.named_children() if isinstance(part, PreTrainedModel))
        if not body:
            raise Refused(f"{names[0]} has no body apart from its head; make the model with transformers and save it")
        loaded = found.names | found.converted
        kept = [tensor for tensor in tensors if tensor.key in loaded]
        if not has_head:  # An older head's last layer answers another question, even where its shape fits.
            head = [tensor for tensor in kept if not loaded[tensor.key].startswith(body)]
            old = {each.key for each in head if each.key in found.misshapen or each.shape[:1] == (config.num_labels,)}
            kept = [tensor for tensor in kept if tensor.key not in old]
            if old or was_for_a_task:
                remarks.append(
                    f"the checkpoint's trained head, for the labels {quote(own)}, is discarded and a new one is drawn"
                    + (", again for several labels a record" if problem == MULTI_LABEL else "")
                    + ". To keep it, create the model with its own task and without --labels"
                )
        missing = Skeleton(names[0], config, kept).missing
        if lost := [name for name in missing if name.startswith(body) and ".pooler." not in name]:
            raise Refused(f"the checkpoint lacks more of {names[0]} than its head, such as {lost[0]}")
        # PEFT trains only modules whole. A bare parameter, such as the weights of wav2vec2's layers, stays frozen.
        paths = (name.split(".") for name, _ in found.model.named_parameters() if not name.startswith(body))
        outside = [first for first, *rest in paths if rest]
        inside = [name.rpartition(".")[0] for name in missing if name.startswith(body)]
        modules = list(dict.fromkeys([*inside, *outside]))
        dtype = Counter(tensor.dtype for tensor in kept if tensor.dtype in FLOATS).most_common(1)[0][0]
        drawn = {name: values.astype(FLOATS[dtype]) for name, values in _draw(found.model, modules, missing).items()}
    new = [Tensor(key, dtype, values.shape, kept[-1].file) for key, values in drawn.items()]
    return TaskModel(changes, [*kept, *new], drawn, modules, remarks)


def _classes(config: Any, task: str) -> list[str]:
    return auto_classes(config, f"MODEL_FOR_{TASKS[task]}")


def _are_the_same(labels: Labels, own: list[str]) -> bool:
    """Whether they ask what the head already answers. Labels that were only numbered take any names."""
    if labels is None or isinstance(labels, int):
        return labels in (None, len(own))
    asked, known = ([str(label).casefold() for label in each] for each in (labels, own))
    if asked != known and sorted(asked) == sorted(known):
        raise Refused(
            f"the checkpoint has a trained head for these labels, in the order {quote(own)}. Give them in that order, "
            "or leave --labels out"
        )
    return asked == known or own == [f"LABEL_{number}" for number in range(len(asked))]


def _labelled(names: list[str]) -> dict[str, Any]:
    return {"id2label": dict(enumerate(names)), "label2id": {name: number for number, name in enumerate(names)}}


def _problem_type(stated: str | None, was_for_a_task: bool, task: str, count: int) -> str | None:
    """The other types are those that transformers notes by itself, so they tell of the old head alone."""
    if stated == MULTI_LABEL or (stated and count > 1 and not was_for_a_task):
        return stated
    # One output is trained as a regression, and a pipeline that is not told so squashes it.
    return "regression" if count == 1 and task == "text-classification" else None


def _label_names(labels: Labels) -> list[str]:
    if labels is None:
        raise Refused("a new head needs its labels: give their names or their number with --labels")
    if not 1 <= (count := labels if isinstance(labels, int) else len(labels)) <= MOST_LABELS:
        raise Refused(f"a head has 1 to {MOST_LABELS} labels, not {count}")
    names = [f"LABEL_{number}" for number in range(labels)] if isinstance(labels, int) else list(map(str, labels))
    if twice := [name for name, times in Counter(names).items() if times > 1]:
        raise Refused(f"label {quote(twice[0])} is listed twice")
    return names


def _draw(model: Any, modules: Sequence[str], missing: Sequence[str]) -> dict[str, Array]:
    """As `from_pretrained` would initialise them."""
    torch.default_generator.manual_seed(0)
    for name in modules:
        for part in model.get_submodule(name).to_empty(device="cpu").float().modules():
            getattr(part, "reset_parameters", lambda: None)()
        model.get_submodule(name).apply(model._init_weights)
    for name in (name for name in missing if "." not in name):
        if name != LAYER_WEIGHTS:
            raise Refused(f"the head's {name} cannot be drawn here; make the model with transformers and save it")
        count = len(model.get_parameter(name))
        setattr(model, name, torch.nn.Parameter(torch.full((count,), 1 / count)))
    return {name: model.get_parameter(name).detach().numpy() for name in missing}
