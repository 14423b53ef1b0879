"""The shapes of the matrices that a benchmark trains: those of the target's models, or of any model's config."""

import logging
import re
from pathlib import Path

from exactmerge.errors import Refused

log = logging.getLogger(__name__)

Shape = tuple[int, int]  # out, in
Shapes = tuple[Shape, ...]
Layers = tuple[Shapes, ...]

SHORTEST_SIDE = 128  # Twice the head's rank. In a narrower matrix the head would take up the noise.


def squares(matrices: int, width: int) -> Shapes:
    return ((width, width),) * matrices


def _decoder(layers: int, hidden: int, queries: int, keys: int, inner: int) -> Layers:
    attention = ((queries, hidden), (keys, hidden), (keys, hidden), (hidden, queries))
    return ((*attention, (inner, hidden), (inner, hidden), (hidden, inner)),) * layers


GEMMA_27B = _decoder(62, hidden=5376, queries=4096, keys=2048, inner=21504)
LLAMA_8B = _decoder(32, hidden=4096, queries=4096, keys=1024, inner=14336)
LLAMA_70B = _decoder(80, hidden=8192, queries=8192, keys=1024, inner=28672)


def read_layers(config: Path) -> Layers:
    """The linear matrices of each layer of the text model."""
    layers: dict[str, list[Shape]] = {}
    left_out = []
    for name, shape in _weights(config).items():
        if not (layer := re.match(r".*?\.\d+\.", name)):
            continue
        if len(shape) == 2 and min(shape) >= SHORTEST_SIDE:
            layers.setdefault(layer[0], []).append((shape[0], shape[1]))
        else:
            left_out.append(name)
    if not layers:
        raise Refused(f"{config} describes no layer with a linear matrix of {SHORTEST_SIDE} or more on each side")
    if left_out:
        message = "left out %d weights, such as %s, that are not matrices or have a side under %d"
        log.warning(message, len(left_out), left_out[0], SHORTEST_SIDE)
    return tuple(map(tuple, layers.values()))


def _weights(config: Path) -> dict[str, tuple[int, ...]]:
    """A config does not say which matrices are fused or gated, so transformers builds the model, with no memory."""
    if not config.exists():  # transformers would take the name for one on the hub.
        raise Refused(f"there is no {config}; give --config a model's config.json")
    try:
        import torch
        import transformers
        from transformers.pytorch_utils import Conv1D

        from exactmerge.checkpoints.skeleton import cause_of, quietly
    except ImportError as error:
        raise Refused("--config needs transformers; install exactmerge[train], or give --shapes") from error
    try:
        with quietly(), torch.device("meta"):
            text = transformers.AutoConfig.from_pretrained(config, trust_remote_code=False).get_text_config()
            model = transformers.AutoModel.from_config(text, trust_remote_code=False)  # type: ignore[no-untyped-call]
    except Exception as error:  # Each class checks its own fields, and raises what it likes.
        raise Refused(f"transformers cannot build a model from {config}: {cause_of(error)}. Give --shapes") from error
    shapes = {name: tuple(weight.shape) for name, weight in model.named_parameters() if weight.ndim > 2}
    for name, module in model.named_modules():
        if isinstance(module, torch.nn.Linear):
            shapes[name] = tuple(module.weight.shape)
        elif isinstance(module, Conv1D):
            shapes[name] = tuple(module.weight.shape)[::-1]
    return shapes
