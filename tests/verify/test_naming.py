"""Code on a model that is not the libraries' is named in the proof, and the verifier never runs it."""

import functools
import sys
from collections import OrderedDict
from types import FunctionType, MethodType, ModuleType, SimpleNamespace
from unittest import mock

import pytest
import torch
from accelerate.hooks import AlignDevicesHook, add_hook_to_module
from peft import LoraConfig, PeftModel, get_peft_model
from peft.tuners import lora
from torch.distributed.algorithms._checkpoint.checkpoint_wrapper import checkpoint_wrapper
from torch.utils.checkpoint import checkpoint
from transformers import AttentionInterface, BertModel, masking_utils
from transformers.modeling_layers import GradientCheckpointingLayer
from transformers.models.clip import modeling_clip as clip
from transformers.models.cohere import modeling_cohere as cohere
from transformers.models.gemma import modeling_gemma as gemma
from transformers.models.llama import modeling_llama as llama
from transformers.models.nemotron.modeling_nemotron import NemotronMLP
from transformers.pytorch_utils import Conv1D

from exactmerge.verify import switch
from exactmerge.verify.trainer import published
from exactmerge.verify.trainer.naming import Namer
from exactmerge.verify.trainer.verifier import Verifier
from tests.train.architectures import TOKENS
from tests.verify.pulled import LLAMA, Pulled, WithImages, alone, steps, tensor

__all__ = ["alone"]
pytestmark = pytest.mark.filterwarnings("ignore")
FILE = llama.__name__
WATCH, WRAPPER, NORM = (f"{__name__}:{name}" for name in ("watch", "wrapped.wrapper", "Norm"))


def watch(*_):
    pass


def wrapped(real, home=__name__):
    """It takes the name of what it wraps, and is written in the module `home`."""

    def wrapper(*arguments, **options):
        return real(*arguments, **options)

    return functools.wraps(real)(FunctionType(wrapper.__code__, {"__name__": home}, closure=wrapper.__closure__))


def wrap(patches, owner, name, home=__name__):
    patches.setattr(owner, name, wrapped(getattr(owner, name), home))


class Norm(llama.LlamaRMSNorm):
    pass


def under_accelerate(body, patches):
    wrap(patches, body.norm, "forward")
    add_hook_to_module(body.norm, AlignDevicesHook("cpu"))


def in_a_partial(body, _):
    body.norm.forward = functools.partial(checkpoint, wrapped(body.norm.forward), use_reentrant=False)


def as_gemmas(body, _):
    body.norm.eps, body.norm.__class__ = 1e-6, gemma.GemmaRMSNorm


def mlp(body):
    return body.layers[0].mlp


def in_attentions(patches, name, home=__name__):
    table = AttentionInterface._global_mapping
    patches.setitem(table, name, wrapped(table["sdpa"], home))


# Each change takes the model's body and a MonkeyPatch.
NAMED = {
    "hook": (lambda body, _: body.norm.register_forward_hook(watch), WATCH),
    "hook before": (lambda body, _: body.norm.register_forward_pre_hook(watch), WATCH),
    "hook that is gone by the step": (lambda body, _: body.norm.register_forward_hook(watch).remove(), WATCH),
    "hook of a factor": (lambda body, _: mlp(body).up_proj.lora_A["default"].register_forward_hook(watch), WATCH),
    "forward": (lambda body, patches: wrap(patches, body.norm, "forward"), WRAPPER),
    "forward under accelerate": (under_accelerate, WRAPPER),
    "forward in a partial": (in_a_partial, WRAPPER),
    "method of the class": (lambda _, patches: wrap(patches, llama.LlamaRMSNorm, "forward"), WRAPPER),
    "call of a base class": (lambda _, patches: wrap(patches, GradientCheckpointingLayer, "__call__"), WRAPPER),
    "function of the file": (lambda _, patches: wrap(patches, llama, "rotate_half"), WRAPPER),
    "PEFT's layer": (lambda _, patches: wrap(patches, lora.Linear, "forward"), WRAPPER),
    "torch's layer": (lambda _, patches: wrap(patches, torch.nn.Linear, "forward"), WRAPPER),
    "torch's function": (lambda _, patches: wrap(patches, torch.nn.functional, "silu"), WRAPPER),
    "torch's operator": (lambda _, patches: wrap(patches, torch, "rsqrt"), WRAPPER),
    "attention": (lambda _, patches: in_attentions(patches, "sdpa"), WRAPPER),
    "class": (lambda body, _: setattr(body.norm, "__class__", Norm), NORM),
    "setting": (lambda body, _: setattr(body.norm, "variance_epsilon", 0.1), "LlamaRMSNorm.variance_epsilon"),
    "another model's class": (as_gemmas, f"{gemma.__name__}:GemmaRMSNorm"),
    "another activation": (
        lambda body, _: setattr(mlp(body), "act_fn", torch.nn.Tanh()),
        "torch.nn.modules.activation:Tanh",
    ),
    "layer between the factors": (
        lambda body, _: mlp(body).up_proj.lora_dropout.update({"default": torch.nn.ReLU()}),
        "torch.nn.modules.activation:ReLU",
    ),
    "another model's method": (
        lambda body, _: setattr(mlp(body), "forward", MethodType(NemotronMLP.forward, mlp(body))),
        "LlamaMLP.forward",
    ),
    "another module's method": (
        lambda body, _: setattr(mlp(body), "forward", body.layers[1].mlp.forward),
        "LlamaMLP.forward",
    ),
    "another model's function": (
        lambda _, patches: patches.setattr(llama, "rotate_half", cohere.rotate_half),
        f"{FILE}:rotate_half",
    ),
    "another mask": (
        lambda _, patches: patches.setattr(llama, "create_causal_mask", masking_utils.create_bidirectional_mask),
        f"{FILE}:create_causal_mask",
    ),
    "another function of torch": (
        lambda _, patches: patches.setattr(torch.nn.functional, "silu", torch.nn.functional.relu),
        "torch.nn.functional:silu",
    ),
    "another attention": (
        lambda _, patches: patches.setitem(AttentionInterface._global_mapping, "sdpa", llama.eager_attention_forward),
        "attention:sdpa",
    ),
}


@pytest.mark.parametrize("is_late", [False, True], ids=["from the start", "from the second step"])
@pytest.mark.parametrize("way", NAMED)
def test_own_code_is_named_and_the_start_is_still_verified(way, is_late, monkeypatch):
    model, (change, name) = (pull := Pulled(LLAMA)).load(), NAMED[way]
    change = functools.partial(change, model.get_base_model().model, monkeypatch)
    if not is_late:
        change()
    assert pull.outcome(model, change if is_late else watch) == f"named: {name}"


def test_a_hook_in_a_new_table_of_all_modules_hooks_is_named(monkeypatch):
    model, table = (pull := Pulled(LLAMA)).load(), OrderedDict({0: watch})
    replace = functools.partial(monkeypatch.setattr, torch.nn.modules.module, "_global_forward_hooks", table)
    assert pull.outcome(model, replace) == f"named: {WATCH}"


def test_a_method_that_was_set_aside_is_named_once_it_is_put_in_place():
    body = (model := Pulled(LLAMA).load()).get_base_model().model
    mlp(body).spare, namer = body.layers[1].mlp.forward, Namer(model.get_base_model)
    assert not namer.names()
    mlp(body).forward = vars(mlp(body)).pop("spare")
    assert namer.names() == {"LlamaMLP.forward"}


def trls_dropout(body, _):
    for each in (each for each in body.modules() if isinstance(each, torch.nn.Dropout)):
        each.p = 0


UNNAMED = {
    "accelerate": lambda body, _: add_hook_to_module(body.norm, AlignDevicesHook("cpu")),
    "autocast": lambda body, _: setattr(body, "forward", torch.autocast("cpu")(body.forward)),
    "compiled module": lambda body, _: setattr(body.layers[0], "mlp", torch.compile(mlp(body), backend="eager")),
    "compiled in place": lambda body, _: mlp(body).compile(backend="eager"),
    "checkpointed": lambda body, _: setattr(body.layers[0], "mlp", checkpoint_wrapper(mlp(body))),
    "dropout": lambda body, _: setattr(body.layers[0].self_attn, "attention_dropout", 0.1),
    "padding token": lambda body, _: setattr(body.config, "pad_token_id", 7),
    "Liger in a module": lambda body, patches: wrap(patches, body.norm, "forward", "liger_kernel.transformers"),
    "Liger in the file": lambda _, patches: wrap(patches, llama, "rotate_half", "liger_kernel.transformers.rope"),
    "Liger's class": lambda body, _: setattr(
        body.norm, "__class__", type("Fused", (llama.LlamaRMSNorm,), {"__module__": "liger_kernel.transformers"})
    ),
}


@pytest.mark.parametrize("way", UNNAMED)
def test_what_libraries_and_trainers_do_needs_no_name(way, monkeypatch):
    model = (pull := Pulled(LLAMA)).load()
    UNNAMED[way](model.get_base_model().model, monkeypatch)
    assert pull.outcome(model) == "verified"


def test_a_trainer_may_switch_dropout_off():
    trls_dropout(model := (pull := Pulled("GPT2LMHeadModel", resid_pdrop=0.1)).load(), None)
    assert pull.outcome(model) == "verified"


def test_a_kernel_that_transformers_has_loaded_is_a_library(monkeypatch):
    model, kernels = (pull := Pulled(LLAMA)).load(), ModuleType("kernels")
    wrap(monkeypatch, model.get_base_model().model.norm, "forward", "_norm_cpu_1a2b.layers")
    assert Namer(model.get_base_model).names() == {"_norm_cpu_1a2b.layers:wrapped.wrapper"}
    kernels.get_loaded_kernels = lambda: [SimpleNamespace(module=ModuleType("_norm_cpu_1a2b"))]
    monkeypatch.setitem(sys.modules, "kernels", kernels)
    assert pull.outcome(model) == "verified"


@pytest.mark.parametrize("kind", [LLAMA, "GPT2LMHeadModel", "Wav2Vec2Model", "MixtralForCausalLM", "CLIPModel"])
def test_a_model_as_it_is_loaded_has_no_name(kind):
    assert not Namer(Pulled(kind).load().get_base_model).names()


def test_own_code_is_called_by_the_scripts_passes_alone():
    calls, norm = [], (model := Pulled(LLAMA).load()).get_base_model().model.norm
    norm.register_forward_hook(lambda *_: calls.append("hook"))
    norm.forward = lambda hidden: calls.append("patch") or hidden
    steps(model, 4).verdict(), model.save_pretrained("trained")
    assert calls == ["patch", "hook"] * 4


def test_a_hook_of_all_modules_is_named_though_it_is_gone_by_the_step():
    model = (pull := Pulled(LLAMA)).load()
    register = torch.nn.modules.module.register_module_forward_hook
    assert pull.outcome(model, lambda: register(watch).remove()) == f"named: {WATCH}"


def test_a_name_stays_once_its_code_is_gone_and_in_a_run_that_resumes(monkeypatch):
    model = (pull := Pulled(LLAMA)).load()
    with pytest.MonkeyPatch.context() as patches:
        patches.setenv(switch.OWN_CODE_VARIABLE, "tests.*")
        wrap(patches, model.get_base_model().model.norm, "forward")
        steps(model, 1)
    assert pull.outcome(model) == f"named: {WRAPPER}"
    model = PeftModel.from_pretrained(llama.LlamaForCausalLM.from_pretrained("base"), "trained", is_trainable=True)
    assert pull.outcome(model) == f"named: {WRAPPER}"
    assert Verifier.of(model.get_base_model()).verdict().allowed_code == ("tests.*",)


@pytest.mark.parametrize(("allowed", "warnings"), [("", 1), ("other:*", 1), ("other:*, *:watch", 0)])
def test_the_first_step_says_once_which_option_to_give(allowed, warnings, monkeypatch, caplog):
    monkeypatch.setenv(switch.OWN_CODE_VARIABLE, allowed)
    (model := Pulled(LLAMA).load()).get_base_model().model.norm.register_forward_hook(watch)
    counts = []
    steps(model, 3, lambda _: counts.append(caplog.text.count(f"--own-code {WATCH},")))
    assert counts == [warnings] * 3


def test_a_mask_that_was_patched_before_the_models_file_was_imported_is_named(monkeypatch):
    pull = Pulled(LLAMA)
    for file in (masking_utils, llama):
        monkeypatch.setattr(file, "create_causal_mask", masking_utils.create_bidirectional_mask)
    published.read_again.cache_clear()
    assert pull.outcome(pull.load()) == f"named: {FILE}:create_causal_mask"


def test_an_entry_in_the_table_of_activations_is_named():
    pull = Pulled(LLAMA)
    real, llama.ACT2FN["silu"] = dict.get(llama.ACT2FN, "silu"), torch.nn.Sigmoid
    try:
        assert f"{FILE}:ACT2FN.silu" in pull.outcome(pull.load())
    finally:
        llama.ACT2FN["silu"] = real


def test_an_activation_that_is_kept_as_a_function_is_named():
    model = (pull := Pulled("BertForMaskedLM")).load()
    model.get_base_model().bert.encoder.layer[0].intermediate.intermediate_act_fn.act = torch.cos
    assert pull.outcome(model) == "named: GELUActivation.act"


def test_a_patch_of_conv1d_is_named(monkeypatch):
    model = (pull := Pulled("GPT2LMHeadModel")).load()
    wrap(monkeypatch, Conv1D, "forward")
    assert pull.outcome(model) == f"named: {WRAPPER}"


def test_a_patch_of_a_method_that_the_pass_may_not_call_is_named(monkeypatch):
    model = (pull := Pulled("LlavaForConditionalGeneration")).load()
    wrap(monkeypatch, model.get_base_model().model, "get_image_features")
    assert pull.outcome(model) == f"named: {WRAPPER}"


def test_a_patch_of_a_file_names_none_of_its_other_classes(monkeypatch):
    model = (pull := Pulled("CLIPModel")).load()
    wrap(monkeypatch, clip.CLIPMLP, "forward")
    assert pull.outcome(model, run=WithImages(model)) == f"named: {WRAPPER}"


def test_a_pooler_may_be_taken_out_and_a_norm_may_not():
    pull = Pulled("BertModel")
    (model := get_peft_model(BertModel.from_pretrained("base"), LoraConfig(r=2))).model.pooler = torch.nn.Identity()
    assert pull.outcome(model) == "verified"
    (model := (pull := Pulled(LLAMA)).load()).get_base_model().model.norm = torch.nn.Identity()
    assert "the model lacks model.norm.weight" in pull.outcome(model)


def test_a_table_that_its_module_rewrites_may_grow_but_not_change():
    pull = Pulled("XGLMForCausalLM", max_position_embeddings=16)
    table = (model := pull.load()).get_base_model().model.embed_positions
    table.make_weights(64, table.embedding_dim, table.padding_idx)
    assert pull.outcome(model) == "verified"
    for is_late in (False, True):
        negate = tensor(model := pull.load(), "embed_positions.weights").neg_
        outcome = pull.outcome(model, negate) if is_late else (negate(), pull.outcome(model))[1]
        assert outcome == "named: XGLMSinusoidalPositionalEmbedding.weights"


def test_dynamic_rope_may_follow_a_longer_text_but_not_be_edited():
    rope = {"rope_type": "dynamic", "rope_theta": 1e4, "factor": 2.0}
    pull = Pulled(LLAMA, rope_parameters=rope, max_position_embeddings=TOKENS.shape[1] - 2)
    assert pull.outcome(pull.load()) == "verified"
    tensor(model := (pull := Pulled(LLAMA, rope_parameters=rope)).load(), "rotary_emb.inv_freq").data = torch.ones(4)
    assert pull.outcome(model) == "named: LlamaRotaryEmbedding.inv_freq"


@pytest.mark.parametrize("earlier_steps", [0, 2])
@pytest.mark.parametrize("lasts", ["the forward pass", "both passes", "both passes, past PEFT"])
def test_a_patch_that_is_taken_off_before_each_step_is_named(earlier_steps, lasts):
    steps(model := Pulled(LLAMA).load(), earlier_steps)
    with mock.patch.object(mlp(model.get_base_model().model), "forward", lambda hidden: hidden + 1):
        loss = (model.get_base_model() if "PEFT" in lasts else model)(TOKENS)[0].square().mean()
        if "both" in lasts:
            loss.backward()
    if "both" not in lasts:
        loss.backward()
    torch.optim.SGD(model.parameters(), 0.1).step()
    assert Verifier.of(model.get_base_model()).verdict().own_code


def test_one_that_only_a_pass_without_gradients_has_is_not():
    def sample(_):
        with mock.patch.object(mlp(model.get_base_model().model), "forward", lambda hidden: hidden), torch.no_grad():
            model(TOKENS)

    model = Pulled(LLAMA).load()
    assert not steps(model, 2, sample).verdict().own_code


@pytest.mark.parametrize("holder", [llama.LlamaMLP, llama, torch.nn.functional], ids=["class", "file", "torch"])
def test_a_patch_that_only_a_later_pass_of_a_step_has_is_named(holder):
    name = {llama.LlamaMLP: "forward", llama: "rotate_half"}.get(holder, "silu")
    steps(model := Pulled(LLAMA).load(), 2)
    model(TOKENS)[0].square().mean().backward()
    with mock.patch.object(holder, name, lambda *given, **_: given[-1] + 1):
        loss = model(TOKENS)[0].square().mean()
    loss.backward()
    torch.optim.SGD(model.parameters(), 0.1).step()
    assert Verifier.of(model.get_base_model()).verdict().own_code
