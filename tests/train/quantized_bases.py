"""Tiny checkpoints in the formats that publishers use, each beside the float checkpoint that it stands for."""

import json
import shutil

import torch
from safetensors.torch import load_file, save_file

from tests.train.architectures import tiny

FP4 = torch.tensor([0, 0.5, 1, 1.5, 2, 3, 4, 6, -0.0, -0.5, -1, -1.5, -2, -3, -4, -6])
IN_BLOCKS = {"quant_method": "fp8", "weight_block_size": [16, 16]}


def fp8(block, scale_key=".weight_scale_inv", exponents=None):
    """A side of the block that is None is the weight's own. `exponents` is the dtype of scales that are powers of 2."""

    def pack(key, weight):
        if not key.endswith("_proj.weight"):
            return None
        rows, columns = weight.shape
        high, wide = block[0] or rows, block[1] or columns
        codes = (100 * torch.randn(rows, columns)).clamp(-448, 448).to(torch.float8_e4m3fn)
        stored = scales = 1e-4 * (1 + torch.rand(-(-rows // high), -(-columns // wide)))
        if exponents:
            stored = torch.randint(113, 116, scales.shape, dtype=torch.uint8)
            stored, scales = stored.view(exponents), (stored - 127.0).exp2()
        spread = scales.repeat_interleave(high, 0).repeat_interleave(wide, 1)[:rows, :columns]
        parts = {key: codes, key.replace(".weight", scale_key): stored.squeeze() if not any(block) else stored}
        if not any(block):
            parts[key.replace(".weight", ".activation_scale")] = torch.tensor(0.5)
        return parts, codes.float() * spread

    return pack


def _fp4(*shape):
    codes = torch.randint(256, (*shape[:-1], shape[-1] // 32, 16), dtype=torch.uint8)
    scales = torch.randint(118, 121, codes.shape[:-1], dtype=torch.uint8)
    values = FP4[torch.stack([codes & 15, codes >> 4], -1).long()] * (scales - 127.0).exp2()[..., None, None]
    return codes, scales, values.reshape(shape)


def mxfp4(key, weight):
    if not key.endswith(("experts.gate_up_proj", "experts.down_proj")):
        return None
    codes, scales, values = _fp4(*weight.mT.shape)
    return {f"{key}_blocks": codes, f"{key}_scales": scales}, values.mT


def fp4_in_pairs(key, weight):
    if not key.endswith("up_proj.weight"):
        return None
    codes, scales, values = _fp4(*weight.shape)
    scales = {key.replace(".weight", ".scale"): scales.view(torch.float8_e8m0fnu)}
    return {key: codes.flatten(1).view(torch.int8), **scales}, values


def save_quantized(folder, pack, settings, kind="Qwen3ForCausalLM", **config):
    """Writes `base` and `plain`."""
    tiny(kind, **config).bfloat16().save_pretrained(folder / "plain")
    shutil.copytree(folder / "plain", folder / "base")
    plain, quantized = {}, {}
    for key, weight in load_file(folder / "plain/model.safetensors").items():
        parts, values = pack(key, weight) or ({key: weight.clone()}, weight.clone())
        plain[key] = values.bfloat16().contiguous()
        quantized |= parts
    for name, tensors in (("plain", plain), ("base", quantized)):
        save_file(tensors, folder / name / "model.safetensors", {"format": "pt"})
    path = folder / "base/config.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"quantization_config": settings}))
    return folder / "base"
