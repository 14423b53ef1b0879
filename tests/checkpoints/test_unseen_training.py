"""Folders whose factors are well formed, and yet are not the change that the site's model went through."""

import json
import re

import numpy as np
import pytest
import torch
import transformers
from peft import LoraConfig, get_peft_model
from safetensors.numpy import load_file, save_file
from transformers.pytorch_utils import Conv1D

from exactmerge import Refused
from exactmerge.checkpoints.base import Checkpoint
from exactmerge.checkpoints.orientation import are_conv1d
from exactmerge.checkpoints.peft.adapter import read_adapter
from tests.train.architectures import TOKENS, nudge, tiny

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.fixture(autouse=True)
def one_thread():
    torch.set_num_threads(1)
    torch.manual_seed(0)


def read(folder, targets=None, extras=(), created=None, **options):
    """The modules that `folder`/trained changes in `folder`/base."""
    checkpoint = Checkpoint(folder / "base", **created or {})
    layout = checkpoint.layout(targets, extras=extras)
    matrices = layout.matrices
    adapter = read_adapter(
        folder / "trained", layout, None, lambda at: checkpoint.matrix(matrices[at]), checkpoint.tensor, **options
    )
    return [spec.module for spec, factors in zip(matrices, adapter.records, strict=True) if factors]


def saved_base(folder, kind="LlamaForCausalLM", **config):
    (model := tiny(kind, **config)).save_pretrained(folder / "base")
    return model


def train(model, rate=1e-3, steps=5):
    optimizer = torch.optim.AdamW([each for each in model.parameters() if each.requires_grad], rate)
    for _ in range(steps):
        model.train()(input_ids=TOKENS, labels=TOKENS).loss.backward()
        optimizer.step(), optimizer.zero_grad()
    return model


@pytest.mark.parametrize(
    ("option", "value", "extras"),
    [
        ("modules_to_save", ["classifier"], ["classifier"]),
        ("bias", "all", ["bias"]),
        ("bias", "lora_only", ["bias"]),
        ("target_modules", ["query", "word_embeddings"], []),
    ],
)
def test_a_file_that_lacks_what_its_config_trained_is_refused(tmp_path, option, value, extras):
    options = {"r": 4, "target_modules": ["query"], option: value}
    model = nudge(get_peft_model(saved_base(tmp_path, "BertForTokenClassification"), LoraConfig(**options)), 1e-3)
    model.save_pretrained(tmp_path / "trained", save_embedding_layers=False)
    assert len(read(tmp_path, ["query", "word_embeddings"], extras)) > 2
    # What PEFT's converter keeps.
    weights = tmp_path / "trained/adapter_model.safetensors"
    save_file({key: values for key, values in load_file(weights).items() if re.search("lora_[AB]", key)}, weights)
    with pytest.raises(Refused, match=f"{option} shows that .* was trained"):
        read(tmp_path, ["query", "word_embeddings"], extras)


def test_a_step_of_an_embedder_that_was_trained_or_added_is_refused(tmp_path):
    def add_step(folder, values):
        (folder / "2_Dense").mkdir(exist_ok=True)
        (folder / "modules.json").write_text(json.dumps([{"path": ""}, {"path": "2_Dense"}]))
        save_file({"linear.weight": values}, folder / "2_Dense/model.safetensors")

    base, trained, values = tmp_path / "base", tmp_path / "trained", np.linspace(0, 1, 64, dtype=np.float32)
    model = get_peft_model(saved_base(tmp_path, "BertModel"), LoraConfig(r=4, target_modules=["query"]))
    nudge(model).save_pretrained(trained)
    add_step(trained, values.astype(np.float16))
    with pytest.raises(Refused, match=r"2_Dense.* trained or added"):
        read(tmp_path, base=base)
    add_step(base, values)
    assert read(tmp_path, base=base)
    add_step(trained, values + np.float32(1e-6))
    with pytest.raises(Refused, match=r"2_Dense.* trained or added"):
        read(tmp_path, base=base)


def test_a_task_type_shows_a_class_that_drew_its_head_at_random(tmp_path):
    saved_base(tmp_path, tie_word_embeddings=False)
    config = LoraConfig(r=4, target_modules=["q_proj"], task_type="CAUSAL_LM")
    nudge(get_peft_model(tiny("LlamaForCausalLM"), config)).save_pretrained(tmp_path / "trained")
    assert read(tmp_path)
    with pytest.raises(Refused, match="LlamaForCausalLM, which drew lm_head"):
        read(tmp_path, created={"task": "token-classification", "labels": 3})


@pytest.mark.parametrize("kind", ["FalconMambaForCausalLM", "MambaForCausalLM"])
def test_a_layer_that_the_model_never_calls_takes_no_change(tmp_path, kind):
    config = LoraConfig(r=2, target_modules=["in_proj", "dt_proj"])
    train(model := get_peft_model(saved_base(tmp_path, kind), config), steps=1).save_pretrained(tmp_path / "trained")
    assert [module.rpartition(".")[2] for module in read(tmp_path)] == ["in_proj"] * 2
    assert "not called by the model" in Checkpoint(tmp_path / "base").skipped(["dt_proj"])[0]
    nudge(model).save_pretrained(tmp_path / "trained")
    with pytest.raises(Refused, match=r"dt_proj.* not among the model's targets"):
        read(tmp_path)


def own_code(folder, config, **layers):
    model = torch.nn.ModuleDict(layers)
    (folder / "base").mkdir(exist_ok=True)
    save_file({key: values.numpy() for key, values in model.state_dict().items()}, folder / "base/model.safetensors")
    (folder / "base/config.json").write_text(json.dumps(config))
    return model


def test_square_layers_of_a_model_with_its_own_code_are_not_merged_transposed(tmp_path):
    model = get_peft_model(own_code(tmp_path, {}, c_proj=Conv1D(8, 8)), LoraConfig(r=2, target_modules=["c_proj"]))
    nudge(model).save_pretrained(tmp_path / "trained")
    with pytest.raises(Refused, match=r'merged transposed.*"fan_in_fan_out": true'):
        read(tmp_path)
    own_code(tmp_path, {"fan_in_fan_out": True}, c_proj=Conv1D(8, 8))
    assert Checkpoint(tmp_path / "base").layout(None).matrices[0].transposed
    assert read(tmp_path) == ["c_proj"]


@pytest.mark.parametrize("stored", ["embed_tokens", "lm_head"])
def test_an_embedding_or_head_that_is_stored_alone_is_tied_unless_the_config_denies_it(tmp_path, stored):
    for config, expected in (({}, {"up_proj"}), ({"tie_word_embeddings": False}, {"up_proj", stored})):
        own_code(tmp_path, config, up_proj=torch.nn.Linear(8, 8), **{stored: torch.nn.Embedding(16, 8)})
        assert {spec.module for spec in Checkpoint(tmp_path / "base").layout([stored, "up_proj"]).matrices} == expected


def save_as_mlx(folder, module, width=32):
    (folder / "trained").mkdir(exist_ok=True)
    a, b = np.random.default_rng(0).normal(0, 0.01, (2, width, 2)).astype(np.float32)
    save_file({f"{module}.lora_a": a, f"{module}.lora_b": b.T.copy()}, folder / "trained/adapters.safetensors")
    (folder / "trained/adapter_config.json").write_text(json.dumps({"lora_parameters": {"rank": 2, "scale": 20.0}}))


def test_mlx_factors_for_weights_that_it_scaled_are_refused(tmp_path):
    sizes = {"mamba_d_ssm": 32, "mamba_n_heads": 4, "mamba_d_head": 8, "mamba_d_state": 8}
    saved_base(tmp_path, "FalconH1ForCausalLM", attention_out_multiplier=0.9, **sizes)
    save_as_mlx(tmp_path, "model.layers.0.self_attn.q_proj")
    assert read(tmp_path, base=tmp_path / "base")
    with pytest.raises(Refused, match="multipliers"):  # A node cannot see that this one is 1.
        read(tmp_path)
    save_as_mlx(tmp_path, "model.layers.0.self_attn.o_proj")
    with pytest.raises(Refused, match=r"o_proj.*attention_out_multiplier"):
        read(tmp_path, base=tmp_path / "base")


def test_mlx_names_for_gpt_neox_are_followed(tmp_path):
    saved_base(tmp_path, "GPTNeoXForCausalLM")
    save_as_mlx(tmp_path, "model.h.1.attention.dense")
    assert read(tmp_path) == ["gpt_neox.layers.1.attention.dense"]


def transposed(folder):
    return {spec.module: spec.transposed for spec in Checkpoint(folder / "base").layout(None).matrices}


def test_a_models_code_shows_which_of_its_square_layers_are_conv1d(tmp_path):
    layers = {"c_proj": Conv1D(8, 8), "up_proj": torch.nn.Linear(8, 8)}
    base = own_code(tmp_path, {"auto_map": {"AutoModel": "own.Model"}}, **layers)
    code = "self.c_proj = Conv1D(8, 8)\nself.up_proj = torch.nn.Linear(8, 8)  # was up_proj = Conv1D(8, 8)\n"
    (tmp_path / "base/own.py").write_text(code)
    assert transposed(tmp_path) == {"c_proj": True, "up_proj": False}
    nudge(get_peft_model(base, LoraConfig(r=2, target_modules=[*layers]))).save_pretrained(tmp_path / "trained")
    assert read(tmp_path) == [*layers]


@pytest.mark.parametrize(
    ("code", "name", "is_conv1d"),
    [
        ("self.mix = nn.Sequential(Conv1D(8, 8), nn.GELU())", "mix.0", True),
        ("self.mix = nn.ModuleList([Conv1D(8, 8) for _ in range(1)])", "mix.0", True),
        ("self.mix: Conv1D = Conv1D(8, 8)", "block.mix", True),
        ("self.all = nn.ModuleDict({'mix': Conv1D(8, 8)})", "all.mix", True),
        ("self.mix = nn.ModuleList(); self.mix.append(Conv1D(8, 8))", "mix.0", None),
        ("self.mix = Conv1D(8, 8).to(dtype)", "block.mix", True),
        ("self.mix = scaled(Conv1D(8, 8))", "mix", None),
        ("self.block = Residual(layer=Conv1D(8, 8))", "block.inner", None),
        ("self.block = nn.Sequential(OrderedDict([('mix', Conv1D(8, 8))]))", "block.mix", None),
        ("self.heads = nn.ModuleDict({name: Conv1D(8, 8) for name in names})", "heads.notes", None),
        ("self.mix = square(8); other.mix = nn.Linear(8, 8); square = lambda d: Conv1D(d, d)", "block.mix", None),
        ("kind = Conv1D; self.mix = kind(8, 8)", "mix", None),
        ("from layers import Conv1D as Dense; self.mix = Dense(8, 8)", "mix", None),
        ("setattr(self, 'mix', Conv1D(8, 8))", "mix", None),
        ("self.mix = Conv1D(8, 8) if old else nn.Linear(8, 8)", "mix", None),
        ("self.mix = Conv1D(8, 8) in a newer syntax", "mix", None),
        ("from layers import Conv1D; isinstance(layer, (nn.Linear, Conv1D))", "mix", False),
    ],
)
def test_a_square_layer_is_not_taken_for_its_neighbours_kind_however_the_code_builds_it(code, name, is_conv1d):
    shapes = {f"{name}.weight": (8, 8), f"{name}.bias": (8,), "up.weight": (16, 8), "up.bias": (16,)}
    found = are_conv1d([name, "up"], shapes, f"{code}\nself.up = nn.Linear(8, 16)", None)
    assert found == {name: is_conv1d, "up": False}


def square(*names):
    return {f"{name}.{part}": shape for name in names for part, shape in (("weight", (8, 8)), ("bias", (8,)))}


@pytest.mark.parametrize("stated", [None, True])
@pytest.mark.parametrize(
    ("more", "name"),
    [
        ("", "gate"),
        ("other.gate = scaled(Conv1D(8, 8))", "gate"),
        ("other.gate = nn.Linear(8, 8) if new else square(8)", "gate"),
        ("other.add_module('gate', layer)", "gate"),
        ("other['gate'] = layer", "gate"),
        ("other.gate, other.size = layer, 8", "gate"),
        ("other.block = nn.Sequential(OrderedDict([('gate', Conv1D(8, 8))]))", "block.gate"),
        ("setattr(other, name, Conv1D(8, 8))", "other.gate"),
        ("self.gates = nn.ModuleList([nn.Linear(8, 8)])", "gates.0"),
    ],
)
def test_beside_a_conv1d_that_the_code_hides_a_square_layer_with_a_linears_name_is_not_guessed(more, name, stated):
    code = f"self.gate = nn.Linear(8, 8); self.mix = scaled(Conv1D(8, 8)); {more}"
    assert are_conv1d([name, "mix"], square(name, "mix"), code, stated) == {name: None, "mix": stated}


@pytest.mark.parametrize(("stated", "gate", "up"), [(True, "Linear", "Conv1D"), (False, "Conv1D", "Linear")])
def test_nor_does_the_config_turn_it_round_beside_a_layer_of_the_other_kind(stated, gate, up):
    shapes = square("gate") | {"up.weight": (8, 16) if stated else (16, 8), "up.bias": (16,)}
    code = f"self.gate = {gate}(8, 8); self.up = {up}(...)"
    assert are_conv1d(["gate", "up"], shapes, code, stated) == {"gate": None, "up": stated}


@pytest.mark.parametrize("stated", [False, True])
def test_nor_where_the_code_gives_one_name_to_both_kinds(stated):
    names, code = ["attn.c_proj", "pool.c_proj"], "attn.c_proj = Conv1D(8, 8); pool.c_proj = nn.Linear(8, 8)"
    assert are_conv1d(names, square(*names), code, stated) == dict.fromkeys(names)


def test_a_class_that_names_itself_builds_nothing_by_that():
    code = "super(Conv1D, self).__init__(); self.gate = nn.Linear(8, 8)"
    assert are_conv1d(["gate"], square("gate"), code, None) == {"gate": False}


def test_biases_show_the_kinds_of_layer_and_where_both_occur_a_square_one_is_not_guessed(tmp_path):
    layers = {"c_fc": Conv1D(16, 8), "c_proj": Conv1D(8, 8)}
    own_code(tmp_path, {}, **layers)
    assert transposed(tmp_path) == {"c_fc": True, "c_proj": True}
    layers |= {"gate": torch.nn.Linear(8, 8, bias=False), "up_proj": torch.nn.Linear(8, 16)}
    own_code(tmp_path, {}, **layers)
    assert transposed(tmp_path) == {"c_fc": True, "gate": False, "up_proj": False}
    assert "could be a Linear or a Conv1D" in Checkpoint(tmp_path / "base").skipped(["c_proj"])[0]
    own_code(tmp_path, {"fan_in_fan_out": True}, **layers)
    assert transposed(tmp_path) == {"c_fc": True, "c_proj": True, "gate": False, "up_proj": False}


@pytest.mark.parametrize(
    ("extra", "option", "of_text"),
    [
        ("merger", {"modules_to_save": ["merger"]}, False),
        ("bias", {"bias": "all"}, False),
        ("post_attention_layernorm", {"modules_to_save": ["post_attention_layernorm"]}, True),
        ("lm_head", {"modules_to_save": ["lm_head"]}, True),
    ],
)
def test_the_text_model_of_one_that_also_sees_owes_only_its_own_extras(tmp_path, extra, option, of_text):
    layers = {"layer_types": ["full_attention"] * 2, "tie_word_embeddings": False}
    saved_base(tmp_path, "Qwen3_5ForConditionalGeneration", text_config=layers, tie_word_embeddings=False)
    text_model = transformers.AutoModelForCausalLM.from_pretrained(tmp_path / "base")
    model = get_peft_model(text_model, LoraConfig(r=4, target_modules=["q_proj"]))
    nudge(model).save_pretrained(tmp_path / "trained")
    config = tmp_path / "trained/adapter_config.json"
    config.write_text(json.dumps(json.loads(config.read_text()) | option))
    if of_text:
        with pytest.raises(Refused, match=f"{extra}.* was trained"):
            read(tmp_path, ["q_proj"], [extra])
    else:
        assert len(read(tmp_path, ["q_proj"], [extra])) == 2
