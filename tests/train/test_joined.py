"""A Learner's layer gives what PEFT's and the tail's hook give, and leaves to them all that it would miss."""

import contextlib
from unittest import mock

import pytest
import torch
from peft import LoraConfig, get_peft_model
from peft.tuners import lora
from torch.utils.checkpoint import checkpoint

from exactmerge.train.model import tail
from tests.train.federation import TOKENS

pytestmark = pytest.mark.filterwarnings("ignore")


def layer_of(dtype=torch.float32, has_tail=True, **config):
    torch.manual_seed(0)
    tail.install(base := torch.nn.Linear(24, 40).to(dtype), "linear")
    tail.put(base, torch.randn(40, 6).bfloat16() * has_tail / 8, torch.randn(6, 24).bfloat16() / 8)
    config = LoraConfig(r=4, lora_alpha=12, target_modules=["0"], init_lora_weights=False, **config)
    return get_peft_model(torch.nn.Sequential(base), config).base_model.model[0]


def results(layer, shape, dtype, autocast=None):
    torch.manual_seed(1)
    x = torch.randn(*shape, 24).to(dtype).requires_grad_()
    with torch.autocast("cpu", autocast) if autocast else contextlib.nullcontext():
        output = layer(x)
    trained = [each for each in layer.parameters() if each.requires_grad]
    return output, *torch.autograd.grad(output.float().square().sum(), [x, *trained], materialize_grads=True)


@pytest.mark.parametrize("has_tail", [True, False])
@pytest.mark.parametrize("shape", [(5,), (2, 3), (0,), ()])
@pytest.mark.parametrize(
    ("dtype", "autocast"),
    [
        *((torch.float32, each) for each in (None, torch.bfloat16)),
        *((half, each) for half in (torch.bfloat16, torch.float16) for each in (None, half)),
    ],
)
def test_outputs_and_gradients_are_pefts_within_their_rounding(dtype, autocast, shape, has_tail):
    plain, joined = layer_of(dtype, has_tail), layer_of(dtype, has_tail)
    tail.join(joined)
    for expected, found in zip(*(results(each, shape, dtype, autocast) for each in (plain, joined)), strict=True):
        assert (found.dtype, found.shape) == (expected.dtype, expected.shape)
        assert (found - expected).double().norm() <= 4 * torch.finfo(autocast or dtype).eps * expected.double().norm()


def doubled(real):
    return lambda *arguments: 2 * real(*arguments)


def another(layer, **config):
    torch.manual_seed(2)
    layer.update_layer("other", 2, lora_alpha=2, config=LoraConfig(r=2, init_lora_weights=False, **config))
    layer.set_adapter(["other"])


CHANGES = {
    "a hook of A": lambda layer, _: layer.lora_A.default.register_forward_hook(lambda *given: 2 * given[2]),
    "a hook before B": lambda layer, _: layer.lora_B.default.register_forward_pre_hook(lambda _, given: 2 * given[0]),
    "a backward hook": lambda layer, _: layer.lora_B.default.register_full_backward_hook(lambda _, g, __: (2 * g[0],)),
    "a hook of the base": lambda layer, _: layer.base_layer.register_forward_hook(lambda *given: 2 * given[2]),
    "a hook of all": lambda _, undo: undo.enter_context(
        torch.nn.modules.module.register_module_forward_hook(lambda *given: 2 * given[2])
    ),
    "a patch of B": lambda layer, _: setattr(layer.lora_B.default, "forward", doubled(layer.lora_B.default.forward)),
    "a patch of PEFT": lambda _, undo: undo.enter_context(
        mock.patch.object(lora.Linear, "forward", doubled(lora.Linear.forward))
    ),
    "a patch of torch": lambda _, undo: undo.enter_context(
        mock.patch.object(torch.nn.Linear, "forward", doubled(torch.nn.Linear.forward))
    ),
    "dropout": lambda layer, _: layer.lora_dropout.update({"default": torch.nn.Dropout(0.5)}),
    "the adapter off": lambda layer, _: layer.enable_adapters(False),
    "the adapter merged": lambda layer, _: layer.merge(),
    "DoRA": lambda layer, _: another(layer, use_dora=True),
    "a bias in B": lambda layer, _: another(layer, lora_bias=True),
    "no adapter chosen": lambda layer, _: layer.set_adapter([]),
}


@pytest.mark.parametrize("change", CHANGES)
def test_what_is_done_to_its_parts_acts_as_under_peft(change):
    plain, joined, found = layer_of(), layer_of(), []
    tail.join(joined)
    for layer in (plain, joined):
        with contextlib.ExitStack() as undo:
            CHANGES[change](layer, undo)
            found.append(results(layer, (2, 3), torch.float32))
    assert all(map(torch.equal, *found))


def watched(layer, is_on=True):
    return layer.lora_A.default.register_forward_hook(lambda *_: None) if is_on else contextlib.nullcontext()


@pytest.mark.parametrize("has_tail", [True, False])
@pytest.mark.parametrize("hooked", ["the first pass", "the second pass", "the backward pass"])
def test_a_checkpoint_is_recomputed_as_it_was_computed_though_a_hook_comes_or_goes(hooked, has_tail):
    plain, joined, found = layer_of(has_tail=has_tail), layer_of(has_tail=has_tail), []
    tail.join(joined)
    for layer in (plain, joined):
        loss = 0
        for when, x in zip(("the first pass", "the second pass"), torch.eye(24).chunk(2), strict=True):
            with watched(layer, when == hooked):
                loss += checkpoint(layer, x.requires_grad_(), use_reentrant=False).square().sum()
        with watched(layer, hooked == "the backward pass"):
            found.append(torch.autograd.grad(loss, [each for each in layer.parameters() if each.requires_grad]))
    torch.testing.assert_close(*found)


def test_a_reentrant_checkpoint_calls_a_hook_that_has_come_since():
    tail.join(layer := layer_of())
    layer(x := torch.ones(2, 24, requires_grad=True))
    output = checkpoint(layer, x, use_reentrant=True)
    with layer.lora_A.default.register_forward_hook(hook := mock.Mock(return_value=None)):
        output.sum().backward()
    hook.assert_called_once()


def test_a_learner_runs_no_layer_of_pefts_and_still_names_a_patch_of_its_file(federation):
    model = next((learner := federation.learner("site", rank=2)).rounds()).model.train()
    optimizer = torch.optim.SGD(learner.live.trained(), 1e-3)
    with mock.patch.object(lora.Linear, "_cast_input_dtype", side_effect=AssertionError):
        model(TOKENS, labels=TOKENS).loss.backward()
    with mock.patch.object(lora.layer, "transpose", doubled(lora.layer.transpose)):
        optimizer.step()
    assert f"{__name__}:doubled.<lambda>".replace("<lambda>", "lambda") in learner.verifier.own_code
