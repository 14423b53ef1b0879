"""A patch that lasts for one forward pass is named, however the script calls the model."""

import functools
from unittest import mock

import pytest
import torch
from peft import LoraConfig
from torch.utils.checkpoint import checkpoint
from transformers.models.llama import modeling_llama as llama

from exactmerge.verify.trainer.naming import Namer
from exactmerge.verify.trainer.verifier import Verifier
from tests.train.architectures import TOKENS
from tests.verify.pulled import LLAMA, Pulled, alone

__all__ = ["alone"]
pytestmark = pytest.mark.filterwarnings("ignore")
NAME = f"{__name__}:steered"
compiled = functools.partial(torch.compile, backend="eager")


@pytest.fixture(autouse=True)
def no_graphs():
    torch.compiler.reset()


def steered(hidden):
    return hidden + 1


def loaded():
    model = Pulled(LLAMA).load().train()
    return model, model.get_base_model()


def own_code_after_a_step(model, output):
    output.square().mean().backward()
    torch.optim.SGD(model.parameters(), 0.1).step()
    verdict = Verifier.of(model).verdict()
    assert verdict.state == "verified", verdict
    return verdict.own_code


def by_layers(_, base):
    def call(tokens):
        hidden = base.model.embed_tokens(tokens)
        positions = base.model.rotary_emb(hidden, torch.arange(tokens.shape[1])[None])
        for layer in base.model.layers:
            hidden = layer(hidden, position_embeddings=positions)
        return [hidden]

    return call


def with_each_layer_compiled(_, base):
    for layer in base.model.layers:
        layer.compile(backend="eager")
    return base


def with_a_break(model, base):
    base.model.embed_tokens.forward = torch.compiler.disable(base.model.embed_tokens.forward)
    return compiled(lambda tokens: model(tokens))


def checkpointed(_, base):
    base.gradient_checkpointing_enable({"use_reentrant": False})
    return base


WAYS = {
    "PEFT's wrapper": lambda model, _: model,
    "past the wrapper": lambda _, base: base,
    "its forward": lambda _, base: base.forward,
    "its body": lambda _, base: base.model,
    "its body's forward": lambda _, base: base.model.forward,
    "its layers": by_layers,
    "compiled": lambda model, _: compiled(model),
    "compiled whole": lambda model, _: torch.compile(model, backend="aot_eager", fullgraph=True),
    "compiled past the wrapper": lambda _, base: compiled(base, fullgraph=True),
    "in a compiled function": lambda model, _: compiled(lambda tokens: model(tokens), fullgraph=True),
    "its layers in a compiled function": lambda *both: compiled(by_layers(*both), fullgraph=True),
    "compiled with a break": with_a_break,
    "each layer compiled": with_each_layer_compiled,
}


@pytest.mark.parametrize("way", WAYS)
def test_a_patch_that_is_gone_by_the_backward_pass_is_named(way):
    model, base = loaded()
    call, patched = WAYS[way](model, base), lambda: mock.patch.object(base.model.layers[0].mlp, "forward", steered)
    with patched(), torch.no_grad():
        call(TOKENS)
    assert own_code_after_a_step(base, call(TOKENS)[0]) == ()
    plain = call(TOKENS)[0]
    with patched():
        other = call(TOKENS)[0]
    assert not torch.equal(plain, other)
    assert own_code_after_a_step(base, plain + other) == (NAME,)


def test_so_is_one_around_a_single_adapted_module():
    _, base = loaded()
    with mock.patch.object((mlp := base.model.layers[0].mlp).act_fn, "forward", steered):
        output = mlp(torch.ones(1, base.config.hidden_size))
    assert own_code_after_a_step(base, output) == (NAME,)


def test_so_is_one_after_add_adapter():
    Pulled(LLAMA)
    (base := llama.LlamaForCausalLM.from_pretrained("base")).add_adapter(LoraConfig(r=2))
    with mock.patch.object(base.model.norm, "forward", steered):
        output = base(TOKENS)[0]
    assert own_code_after_a_step(base, output) == (NAME,)


def test_so_is_one_that_only_the_recomputation_has():
    _, base = loaded()
    output = checkpoint(lambda _: base(TOKENS)[0], torch.ones(1, requires_grad=True), use_reentrant=True)
    base(TOKENS)[0].sum().backward()
    plain = base(TOKENS)[0]
    with mock.patch.object(base.model.norm, "forward", steered):
        (output + plain).sum().backward()
    assert own_code_after_a_step(base, base(TOKENS)[0]) == (NAME,)


def test_a_pass_that_has_failed_is_over():
    model, base = loaded()
    with pytest.raises(IndexError):
        model(TOKENS + 10**6)
    with mock.patch.object(base.model.norm, "forward", steered):
        output = model(TOKENS)[0]
    assert own_code_after_a_step(base, output) == (NAME,)


PLACES = {
    "LlamaRMSNorm.forward": lambda body: (body.norm, "forward", steered),
    "LlamaRMSNorm.variance_epsilon": lambda body: (body.norm, "variance_epsilon", 1.0),
    "LlamaMLP._modules": lambda body: (body.layers[0].mlp, "act_fn", torch.nn.Tanh()),
    "torch.nn.functional.silu": lambda _: (torch.nn.functional, "silu", steered),
    "": lambda body: (body.layers[0].self_attn, "attention_dropout", 0.5),
}


@pytest.mark.parametrize("name", PLACES)
def test_a_patch_that_exists_only_inside_a_graph_is_named_for_each_model_that_runs_it(name):
    @compiled(fullgraph=True)
    def call(model, holder, attribute, patch):
        real = getattr(holder, attribute)
        setattr(holder, attribute, patch)
        output = model(TOKENS)[0]
        setattr(holder, attribute, real)
        return output

    pull = Pulled(LLAMA)
    for stance in ("default", "fail_on_recompile"):
        base = (model := pull.load().train()).get_base_model()
        with torch.compiler.set_stance(stance):
            output = call(model, *PLACES[name](base.model))
        assert own_code_after_a_step(base, output) == ((name,) if name else ())


def test_so_is_one_that_only_the_second_pass_of_a_graph_has():
    model, base = loaded()

    @compiled(fullgraph=True)
    def call(norm):
        real, first = norm.variance_epsilon, model(TOKENS)[0]
        norm.variance_epsilon = 1.0
        second = model(TOKENS)[0]
        norm.variance_epsilon = real
        return first + second

    assert own_code_after_a_step(base, call(base.model.norm)) == ("LlamaRMSNorm.variance_epsilon",)


@pytest.mark.parametrize("way", ["PEFT's wrapper", "its forward", "compiled", "each layer compiled", "checkpointed"])
def test_a_pass_takes_one_look_however_deep_the_model_is(way):
    model, base = loaded()
    call = (WAYS | {"checkpointed": checkpointed})[way](model, base)
    with mock.patch.object(Namer, "names_in_a_pass", autospec=True, return_value=set()) as look:
        call(TOKENS)[0].sum().backward()
    own = [each for each in look.call_args_list if each.args[0] is Verifier.of(base)._namer]
    assert len(own) == (2 if way == "checkpointed" else 1)
