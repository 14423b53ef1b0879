"""Changes that the libraries' own code makes, that are at few positions, that come late, or that are in a tower."""

import functools
import itertools
import signal
import threading
from types import FunctionType, MethodType

import pytest
import torch
from accelerate.hooks import AlignDevicesHook, add_hook_to_module
from peft import LoraConfig, get_peft_model
from torch.distributed.algorithms._checkpoint.checkpoint_wrapper import checkpoint_wrapper
from torch.optim.optimizer import register_optimizer_step_post_hook
from torch.utils.checkpoint import checkpoint
from transformers import AttentionInterface, BertModel, masking_utils
from transformers.integrations.sdpa_attention import sdpa_attention_forward
from transformers.models.cohere import modeling_cohere as cohere
from transformers.models.gemma import modeling_gemma as gemma
from transformers.models.llama import modeling_llama as llama
from transformers.models.mistral import modeling_mistral as mistral
from transformers.models.nemotron.modeling_nemotron import NemotronMLP
from transformers.pytorch_utils import Conv1D

from exactmerge.verify.trainer import probing, published
from exactmerge.verify.trainer.alterations import foreign
from exactmerge.verify.trainer.verifier import Verifier
from tests.train.architectures import TOKENS
from tests.verify.test_altered_code import OTHER_ANSWERS, WithImages
from tests.verify.test_matching import LLAMA, Pulled, alone

__all__ = ["alone"]
pytestmark = pytest.mark.filterwarnings("ignore")
DTYPES = pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16], ids=str)
LIVELY = {"initializer_range": 0.2}
QWEN = {"text_config": {"rope_parameters": {"rope_type": "default", "rope_theta": 1e4, "mrope_section": [2, 1, 1]}}}


def steps(model, count, between=lambda step: None):
    optimizer = torch.optim.SGD(model.parameters(), 1e-3)
    for step in range(1, count + 1):
        model.train()(TOKENS)[0].square().mean().backward()
        optimizer.step()
        between(step)
    return Verifier.of(model.get_base_model())


@pytest.mark.parametrize(
    ("owner", "name", "same", "other"),
    [
        (llama, "create_causal_mask", masking_utils.create_causal_mask, masking_utils.create_bidirectional_mask),
        (llama, "rotate_half", mistral.rotate_half, cohere.rotate_half),
        (llama, "apply_rotary_pos_emb", mistral.apply_rotary_pos_emb, cohere.apply_rotary_pos_emb),
        (llama.LlamaRMSNorm, "forward", mistral.MistralRMSNorm.forward, cohere.CohereLayerNorm.forward),
    ],
    ids=["mask", "function", "function for kernels", "method"],
)
def test_a_patch_by_a_librarys_own_function_is_judged(owner, name, same, other, monkeypatch):
    pull = Pulled(LLAMA, **LIVELY)
    for patch, expected in ((same, "verified"), (other, OTHER_ANSWERS)):
        monkeypatch.setattr(owner, name, patch)
        assert pull.outcome(pull.load(attn_implementation="eager")).startswith(expected)


def test_a_mask_may_have_been_patched_before_the_models_file_was_imported(monkeypatch):
    pull = Pulled(LLAMA)
    for file in (masking_utils, llama):
        monkeypatch.setattr(file, "create_causal_mask", masking_utils.create_bidirectional_mask)
    published.read_again.cache_clear()
    assert pull.outcome(pull.load(attn_implementation="eager")).startswith(OTHER_ANSWERS)


@pytest.mark.parametrize("has_a_mask", [False, True])
def test_a_librarys_attention_is_judged_under_another_name(has_a_mask, monkeypatch):
    monkeypatch.setitem(AttentionInterface._global_mapping, "eager_too", llama.eager_attention_forward)
    if has_a_mask:
        monkeypatch.setitem(masking_utils.AttentionMaskInterface._global_mapping, "eager_too", masking_utils.eager_mask)
    pull = Pulled(LLAMA)
    outcome = pull.outcome(pull.load(attn_implementation="eager_too"))
    assert outcome.startswith("verified" if has_a_mask else OTHER_ANSWERS)


def another_class(body, is_wrong):
    body.norm.eps, body.norm.__class__ = 1e-6, gemma.GemmaRMSNorm if is_wrong else mistral.MistralRMSNorm


def a_class_of_torch(body, is_wrong):
    weight, body.norm = body.norm.weight, torch.nn.LayerNorm(32, bias=False) if is_wrong else torch.nn.RMSNorm(32)
    body.norm.weight = weight


def another_method(body, is_wrong):
    kind, mlp = NemotronMLP if is_wrong else mistral.MistralMLP, body.layers[0].mlp
    mlp.forward = MethodType(kind.forward, mlp)


def another_method_under_accelerate(body, is_wrong):
    another_method(body, is_wrong)
    add_hook_to_module(body.layers[0].mlp, AlignDevicesHook("cpu"))


def another_modules_method(body, is_wrong):
    body.layers[0].mlp.forward = body.layers[is_wrong].mlp.forward


def a_function_of_torch(body, is_wrong):
    mlp = body.layers[0].mlp
    mlp.forward = torch.cos if is_wrong else functools.partial(checkpoint, mlp.forward, use_reentrant=False)


@pytest.mark.parametrize(
    "alter",
    [
        another_class,
        a_class_of_torch,
        another_method,
        another_method_under_accelerate,
        another_modules_method,
        a_function_of_torch,
    ],
)
def test_a_librarys_code_is_judged_in_one_module_too(alter):
    pull = Pulled(LLAMA, **LIVELY)
    for is_wrong, expected in ((False, "verified"), (True, OTHER_ANSWERS)):
        alter((model := pull.load()).get_base_model().model, is_wrong)
        assert pull.outcome(model).startswith(expected)


@pytest.mark.parametrize(("kind", "expected"), [(torch.nn.SiLU, "verified"), (torch.nn.Sigmoid, OTHER_ANSWERS)])
def test_the_table_of_activations_is_judged(kind, expected):
    pull, real = Pulled(LLAMA, **LIVELY), dict.get(llama.ACT2FN, "silu")
    llama.ACT2FN["silu"] = kind
    try:
        assert pull.outcome(pull.load()).startswith(expected)
    finally:
        llama.ACT2FN["silu"] = real


def test_an_activation_that_is_kept_as_a_function_is_judged():
    pull = Pulled("BertForMaskedLM", **LIVELY)
    (model := pull.load()).get_base_model().bert.encoder.layer[0].intermediate.intermediate_act_fn.act = torch.cos
    assert pull.outcome(model).startswith(OTHER_ANSWERS)


@pytest.mark.parametrize(("times", "expected"), [(1, "verified"), (2, OTHER_ANSWERS)])
def test_a_patch_of_conv1d_is_judged(times, expected, monkeypatch):
    pull = Pulled("GPT2LMHeadModel")
    monkeypatch.setattr(Conv1D, "forward", lambda layer, inputs: times * inputs @ layer.weight + layer.bias)
    assert pull.outcome(pull.load()).startswith(expected)


def test_a_function_among_a_partials_keywords_is_found():
    assert foreign(functools.partial(checkpoint, function=steps)) == [steps.__code__]


@pytest.mark.parametrize("kind", [LLAMA, "GPT2LMHeadModel", "Wav2Vec2Model", "MixtralForCausalLM", "CLIPModel"])
def test_a_plain_model_counts_as_unaltered_also_under_the_libraries_wrappers(kind):
    model = Pulled(kind).load().get_base_model()
    for module in model.children():
        add_hook_to_module(module, AlignDevicesHook("cpu"))
    model.forward = torch.autocast("cpu")(model.forward)
    assert not probing.alterations(probing.Probe(lambda: model)._parts())


@pytest.mark.parametrize("way", ["module", "forward", "in place", "checkpointed"])
def test_a_layer_may_be_wrapped_beside_a_logger(way):
    pull = Pulled(LLAMA)
    layers = (model := pull.load()).get_base_model().model.layers
    layers[1].register_forward_hook(lambda *_: None)
    if way == "module":
        layers[0].mlp = torch.compile(layers[0].mlp, backend="eager")
    elif way == "forward":
        layers[0].mlp.forward = torch.compile(layers[0].mlp.forward, backend="eager")
    elif way == "in place":
        layers[0].mlp.compile(backend="eager")
    else:
        layers[0].mlp = checkpoint_wrapper(layers[0].mlp)
    assert pull.outcome(model) == "verified"


def test_a_pooler_may_be_taken_out():
    pull = Pulled("BertModel")
    (
        model := get_peft_model(BertModel.from_pretrained("base"), LoraConfig(r=2))
    ).base_model.model.pooler = torch.nn.Identity()
    assert pull.outcome(model) == "verified"


@DTYPES
@pytest.mark.parametrize("kind", [LLAMA, "MixtralForCausalLM"])
@pytest.mark.parametrize("place", ["model.layers.0.post_attention_layernorm", "model.norm", "lm_head"])
def test_a_hook_on_the_last_token_ends_the_proof(place, kind, dtype):
    pull = Pulled(kind, **LIVELY)
    layer = (model := pull.load(dtype=dtype)).get_base_model().get_submodule(place)
    layer.register_forward_hook(lambda _, __, output: at_the_end(-1)(output))
    assert pull.outcome(model).startswith(OTHER_ANSWERS)


def test_a_hook_that_doubles_the_last_tokens_ends_the_proof():
    pull = Pulled(LLAMA)
    norm = (model := pull.load()).get_base_model().model.norm
    norm.register_forward_hook(lambda _, __, output: torch.cat([output[:, :-3], 2 * output[:, -3:]], 1))
    assert pull.outcome(model).startswith(OTHER_ANSWERS)


def patched(module, change):
    real = module.forward
    module.forward = lambda *arguments, **options: change(real(*arguments, **options))


def at_the_end(times):
    return lambda output: torch.cat([output[:, :-1], times * output[:, -1:]], 1)


@pytest.mark.parametrize(("times", "expected"), [(1, "verified"), (1.04, OTHER_ANSWERS)])
def test_a_hook_on_the_last_token_has_no_excuse_in_rounding_even_beside_a_kernel(times, expected):
    pull = Pulled(LLAMA, **LIVELY)
    body = (model := pull.load(dtype=torch.bfloat16)).get_base_model().model
    patched(body.layers[0].mlp, lambda output: output * 1.004)
    body.norm.register_forward_hook(lambda _, __, output: at_the_end(times)(output))
    assert pull.outcome(model).startswith(expected)


@pytest.mark.parametrize(("times", "expected"), [(1, "verified"), (1.3, OTHER_ANSWERS)])
def test_a_token_that_a_rounding_sends_to_another_expert_is_told_from_one_that_is_changed(times, expected):
    def near_ties(tensors):
        for name in (name for name in tensors if name.endswith(".gate.weight")):
            tensors[name] = tensors[name][0] + 1e-6 * torch.randn(4, 32)
        return tensors

    pull = Pulled("MixtralForCausalLM", change=near_ties, num_experts_per_tok=1, num_hidden_layers=1, **LIVELY)
    layer = (model := pull.load()).get_base_model().model.layers[0]
    layer.post_attention_layernorm.register_forward_hook(lambda _, __, output: output * (1 + 1e-6))
    patched(model.get_base_model().lm_head, at_the_end(times))
    assert pull.outcome(model).startswith(expected)


@DTYPES
def test_a_patch_of_the_last_token_ends_the_proof(dtype):
    pull = Pulled(LLAMA)
    patched((model := pull.load(dtype=dtype)).get_base_model().lm_head, at_the_end(1.3))
    assert pull.outcome(model).startswith(OTHER_ANSWERS)


def test_a_kernel_that_does_not_repeat_itself_is_not_blamed_on_a_logger(monkeypatch):
    def forward(hidden):
        return at_the_end(1 + 0.04 * (published.calls() % 3 == 1))(real(hidden))

    monkeypatch.setattr(published, "calls", itertools.count().__next__, raising=False)
    pull = Pulled(LLAMA, **LIVELY)
    head = (model := pull.load(dtype=torch.bfloat16)).get_base_model().lm_head
    real, head.forward = head.forward, forward
    head.register_forward_hook(lambda *_: None)
    assert pull.outcome(model) == "verified"


def test_a_soft_prompt_ends_the_proof():
    pull = Pulled(LLAMA)
    table = (model := pull.load()).get_input_embeddings()
    table.register_forward_hook(lambda _, __, output: torch.cat([torch.ones_like(output[:, :2]), output], 1))
    assert pull.outcome(model).startswith("unverified: the model")


def steered(strength):
    model = Pulled(LLAMA).load()
    model.get_base_model().model.norm.register_forward_hook(lambda _, __, output: output + strength)
    return model


@pytest.mark.parametrize(("first", "last"), [(1, 6), (2, 4), (5, 6)], ids=["at once", "for a while", "at the end"])
def test_a_hook_that_gains_its_effect_in_training_ends_the_proof(first, last):
    model = steered(strength := torch.zeros((), requires_grad=True))
    verdict = steps(model, 5, lambda step: strength.data.fill_(first <= step < last)).verdict()
    assert f"{verdict.state}: {verdict.reason}".startswith(OTHER_ANSWERS)


def test_a_hook_is_tried_on_the_state_that_is_saved():
    pull, strength = Pulled(LLAMA), torch.zeros((), requires_grad=True)
    (model := pull.load()).get_base_model().model.norm.register_forward_hook(lambda _, __, output: output + strength)
    optimizer_steps = itertools.count()
    with register_optimizer_step_post_hook(lambda *_: strength.data.fill_(next(optimizer_steps))):
        assert pull.outcome(model).startswith(OTHER_ANSWERS)


@pytest.mark.parametrize(("times", "expected"), [(0, "verified"), (1, "unverified")])
def test_a_hook_that_cannot_be_tried_is_judged_at_each_call(times, expected):
    calls, norm = itertools.count(), (model := Pulled(LLAMA).load()).get_base_model().model.norm
    norm.register_forward_hook(lambda _, __, output: output + times * (next(calls) == 2))
    assert steps(model, 5).verdict().state == expected


@pytest.mark.parametrize("way", ["hook", "patch"])
def test_a_module_that_is_trained_beside_the_adapter_ends_the_proof(way):
    body, side = (model := Pulled(LLAMA).load()).get_base_model().model, torch.nn.Linear(32, 32, bias=False)
    side.weight.data.zero_()
    if way == "hook":
        body.norm.register_forward_hook(lambda _, __, output: output + side(output))
    else:
        patched(body.layers[0].mlp, lambda output: output + side(output))
    verdict = steps(model, 3, lambda _: side.weight.data.add_(torch.eye(32))).verdict()
    assert f"{verdict.state}: {verdict.reason}".startswith(OTHER_ANSWERS)


@pytest.mark.parametrize(("name", "expected"), [("attention_dropout", "verified"), ("scaling", OTHER_ANSWERS)])
@pytest.mark.parametrize("late", [3, 5], ids=["before a try", "before the save"])
def test_a_setting_is_judged_again_once_it_has_another_value(name, expected, late):
    attention = (model := Pulled(LLAMA, **LIVELY).load()).get_base_model().model.layers[0].self_attn
    first = getattr(attention, name)
    verdict = steps(model, 5, lambda step: setattr(attention, name, first + (0.9 if step >= late else 1e-4))).verdict()
    assert f"{verdict.state}: {verdict.reason}".startswith(expected)


def test_a_setting_is_judged_beside_a_patch_of_the_models_file(monkeypatch):
    monkeypatch.setattr(llama, "rotate_half", mistral.rotate_half)
    pull = Pulled(LLAMA)
    norm = (model := pull.load()).get_base_model().model.norm
    assert pull.outcome(model, lambda: setattr(norm, "variance_epsilon", 0.1)).startswith(OTHER_ANSWERS)


def beside_a_trained_head(model):
    """It gives a loss of the script's own, and changes no answer."""
    head, losses = torch.nn.Linear(32, 1), []
    model.get_base_model().model.norm.register_forward_hook(lambda _, __, output: losses.append(head(output)))


@pytest.mark.parametrize("beside", [lambda _: None, beside_a_trained_head], ids=["alone", "beside a head"])
def test_an_attention_may_follow_the_records_of_each_packed_batch(beside, monkeypatch):
    def packed(_, query, key, value, mask, **__):
        record = (at := torch.arange(query.shape[2])) >= batch["end"]
        allowed = (record[:, None] == record) & (at[:, None] >= at)
        return torch.nn.functional.scaled_dot_product_attention(query, key, value, allowed).transpose(1, 2), None

    monkeypatch.setitem(AttentionInterface._global_mapping, "packed", packed)
    model, batch = Pulled(LLAMA, **LIVELY).load(attn_implementation="packed"), {"end": 30}
    beside(model)
    assert steps(model, 3, lambda _: batch.update(end=4)).verdict().state == "verified"


@pytest.mark.parametrize("beside", [lambda _: None, beside_a_trained_head], ids=["alone", "beside a head"])
@pytest.mark.parametrize("first", [0.0, 0.2])
def test_a_hook_may_have_a_dropout_of_its_own(first, beside):
    model, drop = Pulled(LLAMA).load(), torch.nn.Dropout(first)
    model.get_input_embeddings().register_forward_hook(lambda _, __, output: drop(output))
    beside(model)
    assert steps(model, 3, lambda _: setattr(drop, "p", 0.2)).verdict().state == "verified" and drop.training


@pytest.mark.parametrize(("left", "right"), [(0, 5), (5, 0)])
def test_a_hook_may_pad_the_batch(left, right):
    def pad(_, arguments, options):
        tokens = options["input_ids"]
        inputs = {"input_ids": tokens, "attention_mask": torch.ones_like(tokens)}
        return arguments, options | {name: torch.nn.functional.pad(it, (left, right)) for name, it in inputs.items()}

    pull = Pulled(LLAMA, **LIVELY)
    (model := pull.load()).get_base_model().model.register_forward_pre_hook(pad, with_kwargs=True)
    assert pull.outcome(model) == "verified"


@pytest.mark.parametrize("register", ["register_forward_pre_hook", "register_forward_hook"])
def test_a_hook_with_keywords_may_remove_itself_in_a_try(register):
    def look(*passing):
        seen.append(len(passing))
        if len(seen) == 2:
            handle.remove()

    model, seen = Pulled(LLAMA).load(), []
    handle = getattr(model.get_base_model().model.norm, register)(look, with_kwargs=True)
    assert steps(model, 3).verdict().state == "verified" and seen == [3 if "pre" in register else 4] * 2


def test_a_logger_is_tried_once(capsys):
    (model := Pulled(LLAMA).load()).get_base_model().lm_head.register_forward_hook(lambda *_: print("called"))
    assert steps(model, 5).verdict().state == "verified" and capsys.readouterr().out.count("called") == 5 + 1


def test_a_hook_that_learns_is_tried_seldom_and_never_by_another_thread(capsys):
    model, own = Pulled(LLAMA).load(), torch.zeros((), requires_grad=True)
    model.get_base_model().lm_head.register_forward_hook(lambda *_: print("called", own))
    verifier = steps(model, 20)
    assert capsys.readouterr().out.count("called") == 20 + len([1, 2, 4, 8, 16])
    (saver := threading.Thread(target=model.state_dict)).start()
    saver.join()
    assert not capsys.readouterr().out
    model.state_dict(), model.state_dict()
    assert verifier.verdict().state == "verified" and capsys.readouterr().out.count("called") == 1


def test_a_logger_that_fails_in_a_later_try_keeps_the_proof():
    model, now = Pulled(LLAMA).load(), {"step": 0}
    norm = model.get_base_model().model.norm
    norm.register_forward_hook(
        lambda _, __, output: output.view(*TOKENS.shape, -1).view_as(output) if now["step"] else None
    )
    beside_a_trained_head(model)
    assert steps(model, 3, lambda step: now.update(step=step)).verdict().state == "verified"


def test_a_patched_model_may_be_saved_while_its_adapter_is_off():
    pull = Pulled(LLAMA, **LIVELY)
    beside_a_trained_head(model := pull.load())
    for name, each in model.named_parameters():
        each.data *= 30 if "lora_A" in name else 1
    verifier = steps(model, 3)
    with model.disable_adapter():
        model.state_dict()
    assert verifier.verdict().state == "verified"


STOP = False


def test_the_probe_undoes_no_write_of_a_signal_handler(monkeypatch):
    def look(layer, *_):
        if not getattr(layer, "training", True):
            signal.raise_signal(signal.SIGUSR1)

    monkeypatch.setitem(globals(), "STOP", False)
    (model := Pulled(LLAMA).load()).get_base_model().model.norm.register_forward_hook(look)
    before = signal.signal(signal.SIGUSR1, lambda *_: globals().update(STOP=True))
    try:
        steps(model, 1)
    finally:
        signal.signal(signal.SIGUSR1, before)
    assert STOP


@DTYPES
@pytest.mark.parametrize(
    ("kind", "config", "part"),
    [
        ("CLIPModel", {}, "vision_model.encoder.layers.0.self_attn"),
        ("CLIPModel", {}, "text_model.encoder.layers.0.self_attn"),
        ("CLIPModel", {}, "visual_projection"),
        ("LlavaForConditionalGeneration", {}, "model.vision_tower.encoder.layers.0.mlp"),
        ("LlavaForConditionalGeneration", {}, "model.multi_modal_projector"),
        ("Qwen2_5_VLForConditionalGeneration", QWEN, "model.visual.blocks.0.attn"),
        ("Qwen2_5_VLForConditionalGeneration", QWEN, "model.visual.merger"),
    ],
)
def test_a_patch_of_a_part_that_the_models_input_does_not_reach_is_judged(kind, config, part, dtype):
    def forward(*arguments, **options):
        output = real(*arguments, **options)
        return times * output if isinstance(output, torch.Tensor) else (times * output[0], *output[1:])

    pull = Pulled(kind, **config)
    for times, expected in ((1, "verified"), (-30, OTHER_ANSWERS)):  # noqa: B007
        module = (model := pull.load(dtype=dtype)).get_base_model().get_submodule(part)
        real, module.forward = module.forward, forward
        assert pull.outcome(model, run=WithImages(model) if kind == "CLIPModel" else None).startswith(expected)


@DTYPES
@pytest.mark.parametrize(
    ("kind", "part"),
    [("BertModel", "pooler"), ("CLIPModel", "vision_model.post_layernorm"), ("SiglipModel", "vision_model.head")],
)
def test_a_patch_of_a_part_that_pools_is_judged(kind, part, dtype):
    pull = Pulled(kind)
    for times, expected in ((1, "verified"), (2, OTHER_ANSWERS)):
        patched((model := pull.load(dtype=dtype)).get_base_model().get_submodule(part), torch.tensor(times).mul)
        assert pull.outcome(model, run=None if kind == "BertModel" else WithImages(model)).startswith(expected)


@DTYPES
@pytest.mark.parametrize(
    ("kind", "part"), [("BertModel", ""), ("CLIPModel", "vision_model"), ("CLIPModel", "text_model")]
)
def test_a_model_that_pools_otherwise_ends_the_proof(kind, part, dtype):
    def pooled(output):
        output.pooler_output = output.last_hidden_state.mean(1) if is_wrong else output.pooler_output.clone()
        return output

    pull = Pulled(kind, **LIVELY)
    for is_wrong, expected in ((False, "verified"), (True, OTHER_ANSWERS)):  # noqa: B007
        patched((model := pull.load(dtype=dtype)).get_base_model().get_submodule(part), pooled)
        assert pull.outcome(model, run=None if kind == "BertModel" else WithImages(model)).startswith(expected)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the probe's text does not end with the end token")
def test_a_text_tower_may_pool_at_its_last_token():
    def pooled(output):
        output.pooler_output = output.last_hidden_state[:, -1]
        return output

    class WithEnds(WithImages):
        def forward(self, tokens):
            return super().forward(
                torch.cat([tokens.masked_fill(tokens == 5, 6), torch.full_like(tokens[:, :1], 5)], 1)
            )

    pull = Pulled("CLIPModel", text_config={"eos_token_id": 5}, **LIVELY)
    published = WithEnds(model := pull.load()).eval()(TOKENS).text_embeds
    patched(model.get_base_model().text_model, pooled)
    if not torch.equal(WithEnds(model)(TOKENS).text_embeds, published):
        pytest.fail("the patch is wrong on the script's own texts")
    assert pull.outcome(model, run=WithEnds(model)) == "verified"


class WithOneImage(torch.nn.Sequential):
    def __init__(self, model):
        super().__init__(model)
        tower = model.config.vision_config
        self.image = torch.rand(1, 3, tower.image_size, tower.image_size)
        self.places = torch.full((1, (tower.image_size // tower.patch_size) ** 2), model.config.image_token_id)

    def forward(self, tokens):
        text = tokens[:1].where(tokens[:1] != self.places[0, 0], 1)
        return self[0](input_ids=torch.cat([self.places, text], 1), pixel_values=self.image)


def outcome_with_a_cache(path, key):
    def cached(pixel_values, **options):
        if key(pixel_values) not in cache:
            with torch.no_grad():
                cache[key(pixel_values)] = real(pixel_values, **options)
        return cache[key(pixel_values)]

    pull, cache = Pulled("LlavaForConditionalGeneration", image_token_id=3), {}
    owner, _, name = path.rpartition(".")
    real = getattr(part := (model := pull.load()).get_base_model().get_submodule(owner), name)
    setattr(part, name, cached)
    return pull.outcome(model, run=WithOneImage(model))


@pytest.mark.parametrize("path", ["model.vision_tower.forward", "model.get_image_features"])
def test_image_features_may_be_cached_by_their_pixels(path):
    assert outcome_with_a_cache(path, lambda pixels: pixels.numpy().tobytes()) == "verified"


def test_the_method_that_gets_image_features_may_cache_them_by_record():
    assert outcome_with_a_cache("model.get_image_features", lambda _: "record") == "verified"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a tower that ignores its image looks like a wrong one")
def test_a_tower_may_cache_its_features_by_record():
    assert outcome_with_a_cache("model.vision_tower.forward", lambda _: "record") == "verified"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the processor may have normalised the pixels already")
def test_a_tower_may_normalise_its_pixels():
    pull = Pulled("LlavaForConditionalGeneration", image_token_id=3)
    real = (tower := (model := pull.load()).get_base_model().model.vision_tower).forward
    tower.forward = lambda pixel_values, **options: real((pixel_values - 0.5) / 0.25, **options)
    assert pull.outcome(model, run=WithOneImage(model)) == "verified"


def outcome_under_ulysses(monkeypatch, real):
    """With a stand-in for DeepSpeed's wrapper."""

    def wrapper(module, query, key, value, *arguments, **options):
        assert module.training, "it would wait for the other processes"
        repeats = query.shape[1] // key.shape[1]
        module.num_key_value_groups = 1
        return real(module, query, *(it.repeat_interleave(repeats, 1) for it in (key, value)), *arguments, **options)

    home = {"__name__": "deepspeed.ulysses"}
    theirs = FunctionType(wrapper.__code__, globals() | home, closure=wrapper.__closure__)
    monkeypatch.setitem(AttentionInterface._global_mapping, "sdpa", theirs)
    pull = Pulled(LLAMA, num_key_value_heads=1, **LIVELY)
    return pull.outcome(pull.load())


def test_a_wrong_attention_does_not_pass_inside_deepspeeds_ulysses(monkeypatch):
    def both_ways(module, query, key, value, _, **options):
        return sdpa_attention_forward(module, query, key, value, None, **options | {"is_causal": False})

    assert outcome_under_ulysses(monkeypatch, both_ways).startswith("unverified: the model")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the wrapper cannot run in one process alone")
def test_an_attention_may_be_shared_out_as_by_deepspeeds_ulysses(monkeypatch):
    assert outcome_under_ulysses(monkeypatch, sdpa_attention_forward) == "verified"


def test_an_activation_that_is_left_out_of_an_image_tower_ends_the_proof():
    pull = Pulled("CLIPModel")
    mlp = (model := pull.load()).vision_model.encoder.layers[0].mlp
    mlp.forward = lambda hidden: mlp.fc2(mlp.fc1(hidden))
    assert pull.outcome(model, run=WithImages(model)).startswith(OTHER_ANSWERS)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a hook is tried only at some steps, and at each save")
def test_a_hook_that_acts_only_between_two_tries_ends_the_proof():
    model = steered(strength := torch.zeros((), requires_grad=True))
    assert steps(model, 8, lambda step: strength.data.fill_(step == 5)).verdict().state != "verified"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a schedule's state cannot be told from a batch's")
def test_a_hook_that_the_loop_turns_up_ends_the_proof():
    model = steered(strength := torch.zeros(()))
    assert steps(model, 4, strength.fill_).verdict().state != "verified"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bfloat16's rounding moves one position as far")
def test_a_small_patch_of_the_last_token_ends_the_proof_in_bfloat16():
    pull = Pulled(LLAMA, **LIVELY)
    patched((model := pull.load(dtype=torch.bfloat16)).get_base_model().lm_head, at_the_end(1.05))
    assert pull.outcome(model) != "verified"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="any change of under 2% passes as another rounding")
def test_a_slight_steering_of_the_last_token_ends_the_proof():
    pull = Pulled(LLAMA)
    norm = (model := pull.load()).get_base_model().model.norm
    norm.register_forward_hook(lambda _, __, output: at_the_end(1.01)(output))
    assert pull.outcome(model) != "verified"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="both of the probe's passes run on the same torch")
def test_a_patch_of_torch_ends_the_proof(monkeypatch):
    pull = Pulled(LLAMA, **LIVELY)
    monkeypatch.setattr(torch.nn.functional, "silu", torch.cos)
    assert pull.outcome(pull.load()) != "verified"
