"""Safetensors files, a small model and a stand-in for training, sharing no code with the product."""

import json
import struct

import ml_dtypes
import numpy as np

BF16 = np.dtype(ml_dtypes.bfloat16)
DTYPES = {"BF16": BF16, "F16": np.dtype("f2"), "F32": np.dtype("f4"), "F64": np.dtype("f8")}
SHAPES = {"q_proj": (96, 64), "k_proj": (24, 64), "v_proj": (40, 200), "o_proj": (512, 32)}
SMALL = {f"model.layers.{i}.self_attn.{name}": shape for i in range(2) for name, shape in SHAPES.items()}
# Thin matrices make uploads large and dense arithmetic cheap. The last is too large for a node's worker processes.
LARGE_SHAPES = {"q_proj": (1024, 1024), "k_proj": (256, 1024), "v_proj": (72, 24576), "o_proj": (65536, 72)}
LARGE = {f"model.layers.2.self_attn.{name}": shape for name, shape in LARGE_SHAPES.items()}
DEFERRED = {"model.layers.3.self_attn.q_proj": (1536, 1376)}  # just over the 2^21 weights from which nodes defer
MODULES = SMALL | LARGE | DEFERRED
FIXED = "model.norm.weight"
EXTRAS = {"classifier.weight": (5, 64), "classifier.bias": (5,)}
PREFIX = "base_model.model."


def write(path, tensors):
    names = {dtype: name for name, dtype in DTYPES.items()}
    header, end = {}, 0
    for key, values in tensors.items():
        header[key] = {"dtype": names[values.dtype], "shape": values.shape, "data_offsets": [end, end + values.nbytes]}
        end += values.nbytes
    text = json.dumps(header).encode()
    path.write_bytes(struct.pack("<Q", len(text)) + text + b"".join(values.tobytes() for values in tensors.values()))


def read(path):
    data = path.read_bytes()
    start = 8 + struct.unpack_from("<Q", data)[0]
    header = json.loads(data[8:start])
    header.pop("__metadata__", None)
    tensors = {}
    for key, entry in header.items():
        first, last = entry["data_offsets"]
        tensors[key] = np.frombuffer(data[start + first : start + last], DTYPES[entry["dtype"]]).reshape(entry["shape"])
    return tensors


def make_base(folder, rng, dtype=BF16, extras=False, modules=SMALL):
    folder.mkdir(parents=True)
    tensors = {f"{module}.weight": rng.normal(0, 0.02, shape).astype(dtype) for module, shape in modules.items()}
    tensors[FIXED] = rng.normal(1, 0.1, 64).astype(dtype)
    if extras:  # As a new head is drawn: small weights and a bias of zeros.
        tensors |= {key: rng.normal(0, 0.02 * (len(shape) - 1), shape).astype(dtype) for key, shape in EXTRAS.items()}
    write(folder / "model.safetensors", tensors)
    (folder / "config.json").write_text('{"tie_word_embeddings": false}')
    return tensors


def _key(module, factor):
    return f"{PREFIX}{module}.lora_{factor}.weight"


def read_adapter(folder):
    """An adapter is its config, (B, A) by module, and the tensors that it trains whole."""
    tensors = read(folder / "adapter_model.safetensors")
    factors = {m: (tensors[_key(m, "B")], tensors[_key(m, "A")]) for m in MODULES if _key(m, "A") in tensors}
    whole = {key: tensors[PREFIX + key] for key in EXTRAS if PREFIX + key in tensors}
    return {"config": json.loads((folder / "adapter_config.json").read_text()), "factors": factors, "whole": whole}


def write_adapter(folder, adapter):
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "adapter_config.json").write_text(json.dumps(adapter["config"]))
    tensors = {_key(m, f): x for m, pair in adapter["factors"].items() for f, x in zip("BA", pair, strict=True)}
    write(folder / "adapter_model.safetensors", tensors | {PREFIX + key: x for key, x in adapter["whole"].items()})


def scale(adapter):
    config = adapter["config"]
    return config["lora_alpha"] / (config["r"] ** 0.5 if config["use_rslora"] else config["r"])


def train(start, rng, dtype=np.float32):
    """Nudge the pulled factors, or those of a fresh adapter if the pull gave none."""
    if start is None:
        config = {"peft_type": "LORA", "r": 6, "lora_alpha": 9, "use_rslora": False, "target_modules": list(SHAPES)}
        factors = {m: (np.zeros((rows, 6)), rng.normal(0, 0.1, (6, columns))) for m, (rows, columns) in SMALL.items()}
        start = {"config": config, "factors": factors, "whole": {}}
    factors = {}
    for module, (b, a) in start["factors"].items():
        # The first leaves several units that no head takes up, so that a start without its spill is wrong.
        of_b, of_a = (1e-2, 1e-2) if module in DEFERRED else (4e-3, 2e-3)
        b, a = b + rng.normal(0, of_b / scale(start), b.shape), a + rng.normal(0, of_a, a.shape)
        factors[module] = b.astype(dtype), a.astype(dtype)
    whole = {key: (x + rng.normal(0, 2e-3, x.shape)).astype(dtype) for key, x in start["whole"].items()}
    return {"config": start["config"], "factors": factors, "whole": whole}
