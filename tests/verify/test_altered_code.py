"""A script's patches, hooks and optimizers are judged by what they do. Each wrong one has a right one beside it."""

import functools
import itertools
import pickle
import queue
from collections import defaultdict

import pytest
import torch
from peft import PeftModel
from peft.tuners import lora
from torch.utils._pytree import tree_leaves
from torch.utils.checkpoint import checkpoint
from transformers import AttentionInterface
from transformers.models.llama import modeling_llama as llama

from exactmerge.verify.trainer.verifier import Verifier, WrongStart
from tests.train.architectures import TOKENS, apart, outputs
from tests.verify import keepers
from tests.verify.test_matching import LLAMA, Pulled, alone, tensor

__all__ = ["alone"]
pytestmark = pytest.mark.filterwarnings("ignore")
OTHER_ANSWERS = "unverified: the model's answers are"


def fused_norm(norm, hidden, times):
    return times * torch.nn.functional.rms_norm(hidden, hidden.shape[-1:], norm.weight, 1e-6)


def own_forward(body, times, _):
    body.embed_tokens.forward = lambda tokens: body.embed_tokens.weight[tokens] + (times - 1)


def wrapped_forward(body, times, _):
    real = body.embed_tokens.forward
    body.embed_tokens.forward = functools.wraps(real)(lambda tokens: real(tokens) + (times - 1))


def forward_in_a_partial(body, times, _):
    own_forward(body, times, _)
    body.embed_tokens.forward = functools.partial(checkpoint, body.embed_tokens.forward, use_reentrant=False)


def forward_under_accelerate(body, times, _):
    from accelerate.hooks import AlignDevicesHook, add_hook_to_module

    own_forward(body, times, _)
    add_hook_to_module(body.embed_tokens, AlignDevicesHook("cpu"))


def forward_of_the_class(_, times, monkeypatch):
    monkeypatch.setattr(llama.LlamaRMSNorm, "forward", lambda norm, hidden: fused_norm(norm, hidden, times))


def function_of_the_file(_, times, monkeypatch):
    real = llama.rotate_half
    monkeypatch.setattr(llama, "rotate_half", lambda hidden: times**6 * real(hidden))


def own_class(body, times, _):
    class Norm(torch.nn.Module):
        def forward(self, hidden):
            return fused_norm(self, hidden, times)

    weight, body.norm = body.norm.weight, Norm()
    body.norm.weight = weight


def activation(body, times, _):
    for layer in body.layers:
        layer.mlp.act_fn = torch.nn.SiLU() if times == 1 else torch.nn.Softplus(0.1)


def forward_of_the_activation(body, times, monkeypatch):
    monkeypatch.setattr(type(body.layers[0].mlp.act_fn), "forward", lambda _, gate: gate * gate.sigmoid() * times**6)


def attribute(body, times, _):
    body.norm.variance_epsilon = 1.001e-6 * times**16


def hook(body, times, _):
    body.norm.register_forward_hook(lambda _, __, output: times * output)


def hook_before(body, times, _):
    body.norm.register_forward_pre_hook(lambda _, inputs: inputs[0] + (times - 1))


WAYS = [own_forward, wrapped_forward, forward_under_accelerate, forward_of_the_class, function_of_the_file]
WAYS += [own_class, activation, forward_of_the_activation, attribute, hook, hook_before, forward_in_a_partial]


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16], ids=str)
@pytest.mark.parametrize("alter", WAYS)
def test_altered_code_ends_the_proof_only_if_it_changes_the_answers(alter, dtype):
    pull = Pulled(LLAMA)
    for times, expected in ((1, "verified"), (2, OTHER_ANSWERS)):
        for is_late in (False, True):
            with pytest.MonkeyPatch.context() as patches:
                model = pull.load(dtype=dtype)
                change = functools.partial(alter, model.get_base_model().model, times, patches)
                outcome = pull.outcome(model, change) if is_late else change() or pull.outcome(model)
            assert outcome.startswith(expected), (times, is_late)


@pytest.mark.parametrize("dtype", [torch.float16, torch.bfloat16], ids=str)
def test_16_bits_excuse_only_what_rounding_does_to_this_model(dtype):
    pull = Pulled(LLAMA)
    hook((model := pull.load(dtype=dtype)).get_base_model().model, 1.07, None)
    assert pull.outcome(model).startswith(OTHER_ANSWERS)


def test_a_patch_may_compute_in_fewer_bits_than_the_weights_have(monkeypatch):
    def forward(layer, *arguments, **options):
        with torch.autocast("cpu", torch.bfloat16):
            return real(layer, *arguments, **options)

    pull, real = Pulled(LLAMA, num_hidden_layers=6, initializer_range=0.35), llama.LlamaDecoderLayer.forward
    plain = outputs(model := pull.load())
    monkeypatch.setattr(llama.LlamaDecoderLayer, "forward", forward)
    assert apart(outputs(model), plain) > 0.02 and pull.outcome(model) == "verified"


def branch_through(between):
    def forward(layer, inputs):
        inner = between(layer.lora_A["default"](inputs.float()))
        return (layer.base_layer(inputs) + layer.scaling["default"] * layer.lora_B["default"](inner)).to(inputs)

    return forward


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16], ids=str)
@pytest.mark.parametrize("way", ["class", "patch", "hook", "dropout"])
def test_an_adapter_must_add_the_product_of_its_factors_even_if_that_is_zero_yet(way, dtype):
    pull = Pulled(LLAMA)
    for between, expected in ((torch.nn.AlphaDropout(0.0), "verified"), (torch.nn.ReLU(), OTHER_ANSWERS)):
        model, own = pull.load(dtype=dtype), type("Own", (lora.Linear,), {"__module__": __name__})
        own.forward = branch_through(between)
        with pytest.MonkeyPatch.context() as patches:
            for layer in [each for each in model.modules() if isinstance(each, lora.Linear)]:
                if way == "class":
                    layer.__class__ = own
                elif way == "patch":
                    patches.setattr(lora.Linear, "forward", own.forward)
                elif way == "hook":
                    layer.lora_A["default"].register_forward_hook(lambda _, __, output, call=between: call(output))
                else:
                    layer.lora_dropout["default"] = between
            assert pull.outcome(model).startswith(expected)


@pytest.mark.parametrize("name", ["own", "sdpa"])
@pytest.mark.parametrize(("is_causal", "expected"), [(True, "verified"), (False, OTHER_ANSWERS)])
def test_a_registered_attention_is_judged_too(name, is_causal, expected, monkeypatch):
    def attention(_, query, key, value, mask, **__):
        mixed = torch.nn.functional.scaled_dot_product_attention(query, key, value, is_causal=is_causal)
        return mixed.transpose(1, 2), None

    monkeypatch.setitem(AttentionInterface._global_mapping, name, attention)
    pull = Pulled(LLAMA)
    assert pull.outcome(model := pull.load(attn_implementation=name)).startswith(expected)
    assert model.config._attn_implementation == name


def test_a_patch_does_not_pass_because_the_model_fails_without_it():
    pull = Pulled(LLAMA)
    mlp = (model := pull.load()).get_base_model().model.layers[0].mlp
    mlp.forward = lambda hidden: mlp.down_proj(mlp.up_proj(hidden))
    del mlp.act_fn
    assert pull.outcome(model).startswith("unverified: the model cannot be run as it is published")


def test_noise_for_training_keeps_the_proof_and_the_probe_changes_no_step(monkeypatch):
    def trained():
        torch.manual_seed(0)
        (model := pull.load()).get_input_embeddings().register_forward_hook(
            lambda layer, _, output: output + layer.training * torch.randn_like(output)
        )
        return pull.outcome(model), tensor(model, "lora_B.default.weight")

    pull = Pulled(LLAMA)
    outcome, probed = trained()
    monkeypatch.setenv("EXACTMERGE_VERIFY", "0")
    assert outcome == "verified" and probed.any() and probed.equal(trained()[1])


def test_noise_may_ask_the_peft_model_whether_it_trains():
    pull = Pulled(LLAMA)
    table = (model := pull.load()).get_input_embeddings()
    table.register_forward_hook(lambda _, __, output: output + model.training * torch.randn_like(output))
    assert pull.outcome(model) == "verified" and model.training


def test_noise_keeps_the_proof_beside_an_iterator_that_has_an_attributes_name(monkeypatch):
    monkeypatch.setitem(globals(), "data", itertools.count())
    pull = Pulled(LLAMA)
    table = (model := pull.load()).get_input_embeddings()
    table.register_forward_hook(lambda layer, _, output: output + layer.training * torch.randn_like(output.data))
    assert pull.outcome(model) == "verified"


def test_a_hook_that_gathers_outputs_keeps_none_of_the_probes():
    def gather(_, __, output):
        seen["norm"].append(output)
        output.register_hook(lambda _: None)

    pull, seen = Pulled(LLAMA), {"norm": []}
    (model := pull.load()).get_base_model().model.norm.register_forward_hook(gather)
    assert (pull.outcome(model), len(seen["norm"])) == ("verified", 2)


@pytest.mark.parametrize("fails", ["a hook beside it", "the patch"])
def test_a_patch_does_not_pass_because_the_probe_fails(fails):
    pull = Pulled(LLAMA)
    table = (body := (model := pull.load()).get_base_model().model).embed_tokens
    table.forward = lambda tokens: table.weight[tokens.view_as(TOKENS) if fails == "the patch" else tokens] + 1
    body.norm.register_forward_hook(lambda _, __, output: output.retain_grad())
    assert pull.outcome(model).startswith("unverified: the model")


def test_a_hook_may_log_into_a_dict_that_cannot_be_copied():
    class Meters(defaultdict):
        def __init__(self):
            super().__init__(list)

    pull, seen = Pulled(LLAMA), Meters()
    norm = (model := pull.load()).get_base_model().model.norm
    norm.register_forward_hook(lambda _, __, output: seen["norm"].append(output.norm().item()))
    assert (pull.outcome(model), len(seen["norm"])) == ("verified", 2)


@pytest.mark.parametrize(
    "steer",
    [
        pytest.param(lambda output: output.retain_grad() or output + 1, id="returned"),
        pytest.param(lambda output: output.retain_grad() or output.add_(1).retain_grad(), id="in place"),
        pytest.param(lambda output: (steered := output + 1).retain_grad() or steered, id="its own gradient"),
        pytest.param(lambda output: output.view(*TOKENS.shape, -1) + 1, id="one shape"),
        pytest.param(lambda output: [None, output.data.view(*TOKENS.shape, -1).add_(1)][0], id="one shape, in place"),
    ],
)
def test_a_hook_that_steers_does_not_pass_because_it_fails_in_the_probe(steer):
    pull = Pulled(LLAMA)
    (model := pull.load()).get_base_model().model.norm.register_forward_hook(lambda _, __, output: steer(output))
    assert pull.outcome(model).startswith(OTHER_ANSWERS)


class WithImages(torch.nn.Sequential):
    def forward(self, tokens):
        return self[0](input_ids=tokens, pixel_values=torch.ones(2, 3, 16, 16))


def in_one_shape(_, *passing):
    hidden = tree_leaves(passing)[-1]
    return hidden.view(*TOKENS.shape, -1).clone()


@pytest.mark.parametrize("register", ["register_forward_hook", "register_forward_pre_hook"])
def test_a_hook_that_needs_the_batch_has_a_proof_once_it_was_seen_to_change_nothing(register):
    pull = Pulled(LLAMA)
    getattr(norm := (model := pull.load()).get_base_model().model.norm, register)(in_one_shape)
    verifier, first = Verifier.of(model.get_base_model()), []
    assert pull.outcome(model, lambda: first.append(verifier.verdict())) == "verified"
    assert first[0].state == "unverified" and "second step" in first[0].reason
    assert b"exactmerge" not in pickle.dumps(norm)


def test_a_hook_that_was_never_judged_gets_no_proof_by_leaving():
    pull = Pulled(LLAMA)
    norm = (model := pull.load()).get_base_model().model.norm
    handle = norm.register_forward_hook(lambda *passing: in_one_shape(*passing) + 1)
    assert pull.outcome(model, handle.remove).startswith("unverified: a hook")


@pytest.mark.parametrize(("times", "expected"), [(1, "verified"), (2, OTHER_ANSWERS)])
def test_a_hook_is_judged_in_a_model_that_takes_no_input_of_the_probes(times, expected):
    pull = Pulled("CLIPModel")
    (model := pull.load()).vision_model.post_layernorm.register_forward_hook(lambda _, __, output: output + (times - 1))
    assert pull.outcome(model, run=WithImages(model)).startswith(expected)


@pytest.mark.parametrize("way", ["hook", "forward", "class"])
@pytest.mark.parametrize("keeper", keepers.ALL)
def test_the_probe_leaves_nothing_in_what_a_script_keeps(keeper, way, monkeypatch):
    def trained():
        torch.manual_seed(0)
        mlp, (keep, read), seen = (model := pull.load()).get_base_model().model.layers[0].mlp, keeper(), []

        def forward(self, hidden):
            keep(output := real(self, hidden))
            return output

        if way == "hook":
            mlp.register_forward_hook(lambda _, __, output: [None, keep(output)][0])
        elif way == "forward":
            mlp.forward = functools.partial(forward, mlp)
        else:
            monkeypatch.setattr(llama.LlamaMLP, "forward", forward)
        return pull.outcome(model, lambda: seen.append(repr(read()))), seen

    pull, real = Pulled(LLAMA), llama.LlamaMLP.forward
    outcome, probed = trained()
    monkeypatch.setenv("EXACTMERGE_VERIFY", "0")
    assert (outcome, probed) == ("verified", trained()[1])


def test_a_hook_is_not_tried_if_that_could_not_be_undone():
    pull, numbers, outputs = Pulled(LLAMA), itertools.count(), queue.Queue()
    norm = (model := pull.load()).get_base_model().model.norm
    norm.register_forward_hook(lambda *_: [None, next(numbers)][0])
    norm.register_forward_hook(lambda _, __, output: outputs.put(output))
    assert (pull.outcome(model), next(numbers), outputs.qsize()) == ("verified", 2, 2)


def test_a_hook_that_removes_itself_waits_for_the_scripts_next_pass():
    (model := Pulled(LLAMA).load())(input_ids=TOKENS, labels=TOKENS).loss.backward()
    norm, seen = model.get_base_model().model.norm, []
    handle = norm.register_forward_hook(lambda _, __, output: seen.append(len(output)) or handle.remove())
    torch.optim.SGD(model.parameters(), 0.1).step()
    model(TOKENS), model(TOKENS)
    assert seen == [len(TOKENS)]


def test_a_logger_keeps_the_output_of_the_scripts_own_pass():
    class Logger:
        def keep(self, _, __, output):
            output.retain_grad()
            self.output = output

    pull, logger = Pulled(LLAMA), Logger()
    (model := pull.load()).get_base_model().model.norm.register_forward_hook(logger.keep)
    model(input_ids=TOKENS, labels=TOKENS).loss.backward()
    own = logger.output
    torch.optim.SGD([each for each in model.parameters() if each.requires_grad], 0.1).step()
    assert logger.output is own


def test_a_norm_that_is_taken_out_ends_the_proof():
    pull = Pulled(LLAMA)
    (model := pull.load()).get_base_model().model.norm = torch.nn.Identity()
    assert "the model lacks model.norm.weight" in pull.outcome(model)


def test_a_table_that_its_module_rewrites_may_grow_but_not_change():
    pull = Pulled("XGLMForCausalLM", max_position_embeddings=16)
    table = (model := pull.load()).get_base_model().model.embed_positions
    table.make_weights(64, table.embedding_dim, table.padding_idx)
    assert pull.outcome(model) == "verified"
    tensor(model := pull.load(), "embed_positions.weights").neg_()
    assert pull.outcome(model).startswith(OTHER_ANSWERS)


@pytest.mark.xfail(strict=True, reason="no few inputs can show what a program does with all others")
def test_a_hook_that_acts_only_on_some_inputs_ends_the_proof():
    pull = Pulled(LLAMA)
    norm = (model := pull.load()).get_base_model().model.norm
    norm.register_forward_hook(lambda _, __, output: len(output) * output)
    assert pull.outcome(model) != "verified"


class Flat(torch.optim.Optimizer):
    def __init__(self, weights):
        super().__init__(weights, {})
        self.flat = torch.nn.utils.parameters_to_vector(weights).detach().double()

    def step(self):
        weights = self.param_groups[0]["params"]
        for each, own in zip(weights, self.flat.split([each.numel() for each in weights]), strict=True):
            each.data.copy_(own.sub_(1e-3 * each.grad.flatten().sign()).view_as(each))


class Nested(torch.optim.Optimizer):
    def __init__(self, weights):
        super().__init__(weights, {})
        self.inner = torch.optim.AdamW([torch.nn.Parameter(each.detach().clone()) for each in weights])

    def step(self):
        pairs = list(zip(self.param_groups[0]["params"], self.inner.param_groups[0]["params"], strict=True))
        for each, own in pairs:
            own.grad = each.grad
        self.inner.step()
        for each, own in pairs:
            each.data.copy_(own)


class Lookahead(torch.optim.Optimizer):
    def __init__(self, weights):
        super().__init__(weights, {})
        self.slow, self.count = [each.detach().clone() for each in weights], 0

    def step(self):
        self.count += 1
        for each, slow in zip(self.param_groups[0]["params"], self.slow, strict=True):
            each.data.sub_(1e-3 * each.grad.sign())
            if self.count % 3 == 0:
                each.data.copy_(slow.lerp_(each.data, 0.5))


@pytest.mark.parametrize("kind", [Flat, Nested, Lookahead])
def test_an_optimizers_copies_must_be_of_the_start_however_it_keeps_them(kind):
    def state(is_set_later):
        model = pull.load()
        optimizer = kind(weights := [each for each in model.parameters() if each.requires_grad])
        for each in weights if is_set_later else ():
            each.data *= 2
        for _ in range(4):
            model(TOKENS)[0].square().mean().backward()
            optimizer.step()
        return Verifier.of(model.get_base_model()).verdict().state

    pull = Pulled(LLAMA)
    assert state(is_set_later=False) == "verified"
    with pytest.raises(WrongStart, match="steps copies of the adapter"):
        state(is_set_later=True)


def test_slow_weights_may_lag_behind_a_checkpoint_that_is_resumed():
    def trained(model, steps, **state):
        vars(optimizer := Lookahead([each for each in model.parameters() if each.requires_grad])).update(state)
        for _ in range(steps):
            model(TOKENS)[0].square().mean().backward()
            optimizer.step()
        model.save_pretrained("checkpoint")
        return optimizer

    first = trained(Pulled(LLAMA).load(), 2)
    model = PeftModel.from_pretrained(llama.LlamaForCausalLM.from_pretrained("base"), "checkpoint", is_trainable=True)
    trained(model, 2, slow=first.slow, count=first.count)
    assert Verifier.of(model.get_base_model()).verdict().state == "verified"
