import json
import os
import random

import numpy as np
import pytest
from peft.utils.other import get_pattern_key
from safetensors import SafetensorError, deserialize
from safetensors.numpy import load_file, save_file

from exactmerge import Refused, limits
from exactmerge.arithmetic.types import BFLOAT16
from exactmerge.checkpoints.peft import patterns
from exactmerge.checkpoints.peft.adapter import read_adapter
from exactmerge.checkpoints.peft.copies import same_values
from exactmerge.checkpoints.tensorfile import TensorFile
from tests.checkpoints.cases import EVERY_TARGET, copy_case, open_base

WEIGHTS, CONFIG = "adapter_model.safetensors", "adapter_config.json"
Q = "base_model.model.model.layers.0.self_attn.q_proj"
A, B = f"{Q}.lora_A.weight", f"{Q}.lora_B.weight"


@pytest.fixture
def folder(tmp_path):
    return copy_case("plain", tmp_path / "upload")


def read(folder, base="llama", targets=EVERY_TARGET):
    checkpoint, layout = open_base(base, targets)
    adapter = read_adapter(folder, layout, None, lambda i: checkpoint.matrix(layout.matrices[i]), checkpoint.tensor)
    return {spec.module: factors for spec, factors in zip(layout.matrices, adapter.records, strict=True) if factors}


def set_options(folder, **changes):
    (folder / CONFIG).write_text(json.dumps(json.loads((folder / CONFIG).read_text()) | changes))


def edit_tensors(folder, change):
    save_file(change(load_file(folder / WEIGHTS)), folder / WEIGHTS)


@pytest.mark.parametrize(
    ("option", "value"),
    [
        *[("init_lora_weights", name) for name in ("pissa_niter_4", "OLoRA", "corda", "lora_ga", "loftq", "new", [])],
        *[(option, {}) for option in ("kasa_config", "arrow_config", "use_bdlora", "new_config")],
        ("peft_type", "ADALORA"),
        ("peft_type", None),
        ("bias", "all"),
        ("use_qalora", True),
        ("trainable_token_indices", [0]),
        ("use_something_new", True),
        ("lora_alpha", float("nan")),
        ("lora_alpha", 1e20),
        ("lora_alpha", "16"),
        ("rank_pattern", {"q_proj": 8}),
        ("rank_pattern", {"(": 4}),
    ],
)
def test_an_option_that_changes_the_meaning_is_refused_by_name(folder, option, value):
    set_options(folder, **{option: value})
    with pytest.raises(Refused, match=option):
        read(folder)


def test_harmless_options_and_unknown_ones_that_are_off_pass(folder):
    set_options(folder, init_lora_weights="eva", eva_config={"rho": 2}, use_new=False, new_config=None)
    set_options(folder, modules_to_save=[], lora_alpha=0.5, revision="main")
    (folder / CONFIG).write_text((folder / CONFIG).read_text(), encoding="utf-8-sig")
    assert {factors.scale for factors in read(folder).values()} == {0.125}


@pytest.mark.parametrize(
    "rename",
    [
        lambda key: key.removeprefix("base_model.model."),
        lambda key: f"_orig_mod.module.{key}",
        lambda key: key.replace(".self_attn", "._checkpoint_wrapped_module.self_attn"),
        lambda key: key.replace(".weight", ".clinic-7.weight"),
        lambda key: key.replace("model.model.", "model."),
    ],
)
def test_keys_are_understood_however_the_model_was_wrapped(folder, rename):
    plain = {module: factors.b.copy() for module, factors in read(folder).items()}
    edit_tensors(folder, lambda tensors: {rename(key): value for key, value in tensors.items()})
    np.testing.assert_equal({module: factors.b for module, factors in read(folder).items()}, plain)


@pytest.mark.parametrize(
    ("change", "cause"),
    [
        (lambda t: t | {f"{Q}.lora_A.other.weight": t[A]}, "q_proj.*twice"),
        (lambda t: t | {f"{Q}.lora_magnitude_vector": t[A][0]}, "q_proj.lora_magnitude_vector.*unknown"),
        (lambda t: t | {f"{Q}.lora_B.bias": t[A][0]}, r"q_proj\.lora_B\.bias.*unknown"),
        (lambda t: t | {f"{Q}.lora_embedding_A": t[A]}, "q_proj.*kind of layer"),
        (lambda t: t | {A: t[A][:, :, None]}, "q_proj.*convolution"),
        (lambda t: t | {A: t[A].astype(np.int32)}, "q_proj.*float32"),
        (lambda t: t | {A: t[A][:2]}, "q_proj.*shape"),
        (lambda t: {key: value for key, value in t.items() if key != A}, "q_proj: lora_A is missing"),
        (lambda t: t | {"base_model.model.model.norm.weight": np.zeros(32, np.float32)}, "norm.*differs"),
        (lambda t: t | {"base_model.model.lm_head.weight": np.zeros((50, 32), np.float32)}, "lm_head.*resized"),
    ],
)
def test_no_tensor_is_skipped(folder, change, cause):
    edit_tensors(folder, change)
    with pytest.raises(Refused, match=cause):
        read(folder)


def test_factors_outside_the_models_targets_are_refused(folder):
    with pytest.raises(Refused, match=r"v_proj.*not among the model's targets"):
        read(folder, targets=["q_proj"])


def test_factors_of_mixed_dtypes_are_widened_without_loss(folder):
    edit_tensors(folder, lambda t: t | {A: t[A].astype(BFLOAT16), B: t[B].astype(np.float16)})
    factors, saved = read(folder)["model.layers.0.self_attn.q_proj"], load_file(folder / WEIGHTS)
    assert factors.a.dtype == factors.b.dtype == np.float32
    assert np.array_equal(factors.a, saved[A].astype(np.float32))
    assert np.array_equal(factors.b, saved[B])


@pytest.mark.parametrize("base", ["llama-sharded", "llama-tied"])
def test_copies_are_compared_by_value_and_a_tied_one_with_its_twin(folder, base):
    checkpoint, layout = open_base(base)
    embedding = checkpoint.tensor("model.embed_tokens.weight").astype(np.float32)
    head = embedding if layout.tied else checkpoint.tensor("lm_head.weight").astype(np.float32)
    copies = {"base_model.model.model.embed_tokens.weight": embedding, "base_model.model.lm_head.weight": head.copy()}
    edit_tensors(folder, lambda tensors: tensors | copies)
    assert len(read(folder, base)) == 4
    copies["base_model.model.lm_head.weight"][-1, -1] *= 1 + 2**-20
    edit_tensors(folder, lambda tensors: tensors | copies)
    with pytest.raises(Refused, match=r"lm_head.*differs"):
        read(folder, base)


def test_a_pickle_under_another_name_and_a_pipe_are_refused(folder, tmp_path):
    (folder / WEIGHTS).write_bytes((copy_case("bin-file", tmp_path / "bin") / "adapter_model.bin").read_bytes())
    with pytest.raises(Refused, match="pickle"):
        read(folder)
    (folder / WEIGHTS).unlink()
    os.mkfifo(folder / WEIGHTS)
    with pytest.raises(Refused, match="not a regular file"):
        read(folder)


def test_a_trainers_output_folder_points_to_its_checkpoints(folder):
    with pytest.raises(Refused, match=r"one of its folders.*upload"):
        read(folder.parent)


def test_an_oversized_config_is_refused(folder):
    set_options(folder, base_model_name_or_path="x" * limits.ADAPTER_CONFIG_BYTES)
    with pytest.raises(Refused, match="limit") as refusal:
        read(folder)
    assert refusal.value.code == "too_large"


@pytest.mark.parametrize(
    "key", [r"(.*)*(.*)*(.*)*\1\2\3!", "((a{999}){999}){999}", "(" * 40 + "a" + ")+" * 40, "(?:.*){e<=9}", "a" * 2000]
)
def test_a_pattern_that_would_stall_the_reader_is_refused(folder, key, monkeypatch):
    monkeypatch.setattr(patterns, "BUDGET_S", 0.2)
    set_options(folder, alpha_pattern={key: 1})
    with pytest.raises(Refused, match="alpha_pattern"):
        read(folder)


def test_a_key_for_every_module_of_a_large_model_fits_the_budget():
    modules = [f"model.layers.{n}.self_attn.{name}_proj" for n in range(128) for name in "qkvoudg"]
    ranks = {module: number for number, module in enumerate(reversed(modules))}
    assert patterns.Patterns().look_up(ranks, modules, "rank_pattern") == ranks


def test_patterns_pick_what_peft_picks():
    generator = random.Random(0)
    modules = [f"model.layers.{n}.{name}" for n in (0, 1, 11) for name in ("self_attn.q_proj", "mlp.up_proj")]
    parts = [
        "^",
        "model.",
        r"layers\.",
        "1.",
        r"\d+.",
        r"\d{2}\.",
        ".*",
        "self.attn.",
        "mlp.",
        "q_",
        "proj",
        "|",
        "up_",
    ]
    hits = 0
    for _ in range(3000):
        keys = {"".join(generator.choices(parts, k=generator.randint(1, 4))): number for number in range(3)}
        expected = {module: keys[key] for module in modules if (key := get_pattern_key(keys, module)) in keys}
        assert patterns.Patterns().look_up(keys, modules, "rank_pattern") == expected
        hits += bool(expected)
    assert hits > 300


def mutated_bytes(data, generator, span):
    data = bytearray(data)
    for _ in range(generator.randint(1, 3)):
        at = generator.randrange(span)
        data[at : at + generator.choice([1, 1, 1, 0, 9])] = generator.choice(
            [b"0", b"7", b"-", b" ", b'"', b"\xff", b""]
        )
    return bytes(data)


def test_fuzzed_tensor_files_are_accepted_only_as_safetensors_reads_them(folder):
    generator, whole, accepted = random.Random(1), (folder / WEIGHTS).read_bytes(), 0
    for _ in range(3000):
        data = mutated_bytes(whole, generator, 8 + int.from_bytes(whole[:8], "little"))
        (folder / WEIGHTS).write_bytes(data)
        try:
            entries = TensorFile(folder / WEIGHTS).entries
        except Refused:
            with pytest.raises(SafetensorError):
                deserialize(data)
            continue
        accepted += 1
        theirs = {key: bytes(tensor["data"]) for key, tensor in deserialize(data)}
        assert {key: data[entry.offset :][: entry.size] for key, entry in entries.items()} == theirs
    assert accepted > 50


def test_fuzzed_adapters_are_read_or_refused(tmp_path):
    folder = copy_case("patterns", tmp_path / "upload")
    config, weights = json.loads((folder / CONFIG).read_text()), (folder / WEIGHTS).read_bytes()
    checkpoint, layout = open_base("llama")
    odd = [None, True, 0, -1, 10**400, 1e308, "", "\ud800", "exactmerge.", [], [[]], {}, {"": 0}, {"\ud800": 1}]
    odd += [{key: 4} for key in ("[", "(?P<a>", "\\", "(?i)q", "[[:a:]]", "a)|(b", "\\N{", "(?<=a*)", "\\9", "(?#")]
    generator, outcomes = random.Random(2), set()
    for _ in range(2000):
        option = generator.choice([generator.choice(list(config)), "alpha_pattern", "r", "lora_alpha"])
        fuzz_weights = generator.random() < 0.4
        (folder / CONFIG).write_text(json.dumps(config if fuzz_weights else config | {option: generator.choice(odd)}))
        (folder / WEIGHTS).write_bytes(mutated_bytes(weights, generator, 1800) if fuzz_weights else weights)
        try:
            adapter = read_adapter(
                folder, layout, None, lambda i: checkpoint.matrix(layout.matrices[i]), checkpoint.tensor
            )
            outcomes.add(sum(factors is not None for factors in adapter.records))
        except Refused as refusal:
            outcomes.add("refused")
            assert len(str(refusal).encode()) < 1000
    assert outcomes == {8, "refused"}


@pytest.mark.parametrize("casts", [(BFLOAT16, np.float16), (np.float16, BFLOAT16)])
def test_a_frozen_tensor_may_be_pulled_in_one_half_loaded_in_the_other_and_saved_wide(casts):
    base = np.random.default_rng(0).normal(0, 0.002, (64, 64)).astype(np.float32)
    saved = base.astype(casts[0]).astype(casts[1]).astype(np.float32)
    assert same_values(saved, base)
    saved[3, 3] *= 1.02
    assert not same_values(saved, base)
