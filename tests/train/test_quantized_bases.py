"""Checkpoints that are published in FP8 or MXFP4."""

import json
import random
import sys
from unittest import mock

import pytest
import torch
from peft import PeftModel
from safetensors.torch import load_file, save_file
from transformers import AutoConfig, AutoModelForCausalLM
from transformers.integrations.finegrained_fp8 import Fp8Dequantize

from exactmerge import Refused, Site
from exactmerge.checkpoints.base import Checkpoint
from exactmerge.formats.layout import Chunk
from exactmerge.train import central_test
from exactmerge.train.model.loading import language_loader
from tests.train.architectures import apart, outputs
from tests.train.federation import Federation, as_the_card_says
from tests.train.quantized_bases import IN_BLOCKS, fp4_in_pairs, fp8, mxfp4, save_quantized

pytestmark = pytest.mark.filterwarnings("ignore")
GPT_OSS = {"kind": "GptOssForCausalLM", "hidden_size": 64, "intermediate_size": 96}
BY_ROW = {"type": "float", "num_bits": 8, "strategy": "channel"}
COMPRESSED = {"quant_method": "compressed-tensors", "config_groups": {"all": {"weights": BY_ROW}}}
FORMATS = {
    "blocks": (fp8((16, 16)), IN_BLOCKS, {}),
    "experts in blocks": (fp8((16, 16)), IN_BLOCKS, {"kind": "Qwen3MoeForCausalLM"}),
    "blocks cut short": (fp8((32, 20)), IN_BLOCKS | {"weight_block_size": [32, 20]}, {}),
    "one scale": (fp8((None, None)), IN_BLOCKS | {"weight_block_size": None}, {}),
    "powers of two": (fp8((16, 16), ".scale", torch.float8_e8m0fnu), IN_BLOCKS, {}),
    "mxfp8": (fp8((1, 16), exponents=torch.uint8), {"quant_method": "mxfp8", "weight_block_size": [1, 16]}, {}),
    "rows": (fp8((1, None), ".weight_scale"), COMPRESSED, {}),
    "fp4 in pairs": (fp4_in_pairs, IN_BLOCKS | {"expert_dtype": "fp4"}, {"hidden_size": 64}),
    "mxfp4": (mxfp4, {"quant_method": "mxfp4"}, GPT_OSS),
}


def saved(folder, name):
    pack, settings, config = FORMATS[name]
    return save_quantized(folder, pack, settings, **config)


def load(folder, dtype=torch.float32, **options):
    return AutoModelForCausalLM.from_pretrained(folder, dtype=dtype, **options)


@pytest.mark.parametrize("name", FORMATS)
def test_any_run_of_bytes_is_that_of_the_float_checkpoint(tmp_path, monkeypatch, name):
    monkeypatch.setattr("exactmerge.checkpoints.quantized.tensors.STRIP_ENTRIES", 700)
    quantized, plain, draw = Checkpoint(saved(tmp_path, name)), Checkpoint(tmp_path / "plain"), random.Random(0)
    tensors = quantized.layout(None).tensors
    assert set(tensors) == set(plain.layout(None).tensors)
    for tensor in tensors:
        for start, end in [(0, tensor.size), *(sorted(draw.sample(range(tensor.size), 2)) for _ in range(3))]:
            chunk = Chunk("tensor", tensor.key, start, end - start)
            assert bytes(quantized.read(chunk)) == plain.read(chunk), chunk


@pytest.mark.parametrize("name", ["blocks", "experts in blocks", "mxfp4"])
def test_a_verified_round_equals_pefts_merge_in_both_exports(cluster, tmp_path_factory, name):
    folder = tmp_path_factory.mktemp("quantized")
    targets = ["q_proj", "down_proj", "experts.gate_up_proj", "experts.down_proj"]
    base = saved(folder, name)
    federation = Federation(cluster, folder, base, targets, max_rank=4, tile_weights=700, site_dtype="float32")
    site = Site(federation.url, federation.token("a"), folder / "a", base=base)
    start = site.pull(rank=4)
    whole = Site(federation.url, federation.token("b"), folder / "b").pull(rank=4)
    weight_bytes = sum(each.nbytes for each in load_file(folder / "plain/model.safetensors").values())
    assert start.downloaded_bytes <= whole.downloaded_bytes - weight_bytes
    trained = PeftModel.from_pretrained(load(start.base), start.adapter, is_trainable=True)
    assert any("experts.lora_A" in key for key in trained.state_dict()) == (name != "blocks")
    outputs.__wrapped__(trained).square().mean().backward()
    torch.optim.Adam(trained.parameters(), 1e-2).step()
    trained.save_pretrained(folder / "trained")
    site.push(folder / "trained", examples=1)
    federation.close()
    expected, exported = outputs(trained), federation.merged()
    assert apart(outputs(load(folder / "plain")), expected) > 1e-2
    assert "quantization_config" not in (folder / "merged/config.json").read_text()
    torch.testing.assert_close(
        exported.state_dict(), trained.double().merge_and_unload().state_dict(), rtol=0, atol=1e-8
    )
    lora = federation.admin.export(federation.model, folder / "lora", lora=4).folder
    original = load(base, torch.bfloat16, config=AutoConfig.from_pretrained(lora / "config")).float()
    assert apart(outputs(PeftModel.from_pretrained(original, lora)), expected) < 1e-5
    assert apart(outputs(federation.learner("learner", rank=4, load=load).model), expected) < 1e-5


@pytest.mark.parametrize("block", [(20, 20), (32, 16)])  # transformers fails on the first, and misreads the second.
def test_a_lora_export_loads_on_blocks_that_are_cut_short(cluster, tmp_path, monkeypatch, block):
    monkeypatch.setattr(Fp8Dequantize, "_dequantize_one", Fp8Dequantize._dequantize_one)  # The card's code replaces it.
    base = save_quantized(tmp_path, fp8(block), IN_BLOCKS | {"weight_block_size": block})
    federation = Federation(cluster, tmp_path, base)
    loaded = as_the_card_says(federation.admin.export(federation.model, tmp_path / "lora", lora=2).folder, base)
    torch.testing.assert_close(
        loaded.unload().float().state_dict(), load(tmp_path / "plain").state_dict(), rtol=0, atol=0
    )


@pytest.mark.parametrize("name", FORMATS)
def test_a_lora_export_scores_on_its_quantized_base_as_the_whole_export_does(cluster, tmp_path_factory, name):
    folder = tmp_path_factory.mktemp("scored")
    federation = Federation(cluster, folder, base := saved(folder, name), ["q_proj"])
    lora = federation.admin.export(federation.model, folder / "lora", lora=2).folder
    chosen = {"apart": lambda model, *_: apart(outputs(model), outputs(load(folder / "plain")))}
    with mock.patch.object(central_test, "load_tokenizer"):
        loader = language_loader("cpu", None, None)
        found = central_test.of_export(lora, str(base), folder / "room", mock.Mock(records=[]), chosen, loader)
    assert found["apart"] < 1e-6 and not list((folder / "room").iterdir())


def test_a_site_that_cannot_unpack_its_copy_fetches_the_weights_and_says_why(cluster, tmp_path, monkeypatch, caplog):
    federation = Federation(cluster, tmp_path, base := saved(tmp_path, "blocks"))
    monkeypatch.setitem(sys.modules, "exactmerge.checkpoints.quantized.tensors", None)
    start = Site(federation.url, federation.token("a"), tmp_path / "a", base=base).pull(rank=0)
    assert "unpacking it needs" in caplog.text
    torch.testing.assert_close(load(start.base).state_dict(), load(tmp_path / "plain").state_dict(), rtol=0, atol=0)


SCALES = "model.layers.0.mlp.up_proj.weight_scale_inv"


@pytest.mark.parametrize(
    ("settings", "tensors", "cause"),
    [
        ({"quant_method": "awq", "bits": 4}, {}, "quantized with 'awq'"),
        (COMPRESSED | {"config_groups": {"all": {"weights": BY_ROW | {"type": "int"}}}}, {}, "cannot be unpacked as"),
        (COMPRESSED | {"transform_config": {"config_groups": {"rotation": {}}}}, {}, "cannot be unpacked as"),
        (IN_BLOCKS | {"weight_block_size": [0, 16]}, {}, "weight_block_size"),
        (IN_BLOCKS | {"weight_block_size": [8, 8]}, {}, "does not fit the quantization_config"),
        (IN_BLOCKS, {SCALES: None}, "up_proj.weight' is in FP8, but has no scales"),
        (IN_BLOCKS, {"lm_head.weight_scale_inv": torch.ones(8, 2)}, "only a part of a quantized weight"),
        (IN_BLOCKS, {SCALES: torch.full((3, 2), torch.nan)}, "up_proj.weight' unpacks to values that are not finite"),
    ],
)
def test_what_cannot_be_unpacked_is_refused_with_the_cause(cluster, tmp_path_factory, settings, tensors, cause):
    base = save_quantized(folder := tmp_path_factory.mktemp("unfit"), fp8((16, 16)), settings)
    changed = load_file(base / "model.safetensors") | tensors
    save_file({key: each.clone() for key, each in changed.items() if each is not None}, base / "model.safetensors")
    with pytest.raises(Refused, match=cause):
        Federation(cluster, folder, base)


def test_scales_may_be_in_another_file_and_the_model_may_get_a_new_head(tmp_path):
    base = saved(tmp_path, "blocks")
    tensors = load_file(base / "model.safetensors")
    files = {key: f"model-{'scale' in key}.safetensors" for key in tensors}
    for name in set(files.values()):
        save_file({key: each for key, each in tensors.items() if files[key] == name}, base / name)
    (base / "model.safetensors").unlink()
    (base / "model.safetensors.index.json").write_text(json.dumps({"weight_map": files}))
    quantized, plain = (Checkpoint(folder, "text-classification", 3) for folder in (base, tmp_path / "plain"))
    for spec in plain.layout(None).matrices:
        assert quantized.matrix(spec).tobytes() == plain.matrix(spec).tobytes()
    config = json.loads(bytes(quantized.read(Chunk("file", "config.json", 0, 1 << 20))))
    assert len(config["id2label"]) == 3 and "quantization_config" not in config
