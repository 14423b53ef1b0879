"""An optimizer's own copies must be of the start, and its momentum is not training."""

import numpy as np
import pytest
import torch
from peft import LoraConfig, PeftModel, get_peft_model
from transformers import AutoModelForCausalLM
from transformers.models.llama import modeling_llama as llama

from exactmerge.verify import switch
from exactmerge.verify.trainer.gradients import _Move
from exactmerge.verify.trainer.verifier import Verifier, WrongStart
from tests.train.architectures import TOKENS
from tests.verify.pulled import LLAMA, Pulled, alone, steps

__all__ = ["alone"]
pytestmark = pytest.mark.filterwarnings("ignore")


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


@pytest.mark.xfail(strict=True, raises=WrongStart, reason="in memory it is the same as a wrong start")
def test_a_site_may_train_a_model_of_its_own_on_the_pulled_base():
    Pulled(LLAMA)
    own = LoraConfig(r=2, target_modules=["q_proj"], modules_to_save=["lm_head"])
    steps(get_peft_model(AutoModelForCausalLM.from_pretrained("base"), own), 1)


def unreached(pull, model):
    mask = Verifier.of(model.get_base_model()).verdict().unreached
    return [pull.layout.matrices[at].module for at in np.flatnonzero(np.unpackbits(np.frombuffer(mask, np.uint8)))]


def step_without(model, optimizer, left_out, has_closure=False):
    def closure():
        optimizer.zero_grad()
        model(TOKENS)[0].square().mean().backward()
        for name, each in model.named_parameters():
            if left_out in name and each.grad is not None:
                each.grad.zero_()

    optimizer.step(closure) if has_closure else closure() or optimizer.step()


@pytest.mark.parametrize("has_closure", [False, True])
def test_a_proof_names_the_matrices_that_no_gradient_has_reached(has_closure):
    model = (pull := Pulled(LLAMA)).load()
    optimizer = torch.optim.SGD(model.parameters(), 0.1, momentum=0.9, nesterov=not has_closure, foreach=True)
    for each in model.parameters():
        optimizer.state[each]["momentum_buffer"] = torch.ones_like(each) / 100
    step_without(model, optimizer, "0.mlp.", has_closure)
    step_without(model, optimizer, "0.mlp.up_proj", has_closure)
    assert unreached(pull, model) == ["model.layers.0.mlp.up_proj"]
    step_without(model, optimizer, "1.mlp.", has_closure)
    assert unreached(pull, model) == []


def test_what_was_reached_stays_so_with_a_new_optimizer_and_from_a_checkpoint():
    model = (pull := Pulled(LLAMA)).load()
    step_without(model, torch.optim.AdamW(model.parameters()), "0.mlp.up_proj")
    step_without(model, torch.optim.AdamW(model.parameters()), "0.mlp.")
    model.save_pretrained("checkpoint")
    model = PeftModel.from_pretrained(llama.LlamaForCausalLM.from_pretrained("base"), "checkpoint", is_trainable=True)
    step_without(model, torch.optim.AdamW(model.parameters()), "mlp.")
    assert unreached(pull, model) == ["model.layers.0.mlp.up_proj"]


def test_each_of_the_experts_in_one_parameter_is_reached_by_itself():
    pull = Pulled("MixtralForCausalLM", targets=["experts"], num_experts_per_tok=1, num_hidden_layers=1)
    (model := pull.load())(TOKENS[:1, :1])[0].square().mean().backward()
    torch.optim.AdamW(model.parameters()).step()
    assert len(unreached(pull, model)) == len(pull.layout.matrices) * 3 // 4


class Own(torch.optim.AdamW):
    pass


def with_a_hook(weights, **options):
    (optimizer := torch.optim.SGD(weights, momentum=0.9, **options)).register_step_post_hook(lambda *_: None)
    return optimizer


def kept(kind, model):
    """As after an earlier round, in which every matrix had gradients."""
    optimizer = kind(weights := [each for each in model.parameters() if each.requires_grad], lr=0, weight_decay=0.01)
    for each in weights:
        each.data.normal_(std=0.02)
    with pytest.MonkeyPatch.context() as patches:
        patches.setenv(switch.SWITCH_VARIABLE, "0")
        for each in weights:
            each.grad = torch.randn_like(each)
        optimizer.step()
    for name, each in model.named_parameters():
        each.data.mul_("lora_B" not in name)
    return optimizer


def warm_up(model, optimizer, count, has_closure=False):
    for step in range(count):
        optimizer.param_groups[0]["lr"] = 1e-4 * step
        step_without(model, optimizer, "0.mlp.up_proj", has_closure)


@pytest.mark.parametrize("has_closure", [False, True])
@pytest.mark.parametrize("kind", [Own, with_a_hook])
def test_momentum_is_no_training_under_an_optimizer_that_is_unknown(kind, has_closure):
    model = (pull := Pulled(LLAMA)).load()
    for each in (each for each in model.parameters() if each.requires_grad):
        each.register_hook(torch.sign)  # as large as the earlier round's, or they would not show beside its momentum
    warm_up(model, kept(kind, model), 12, has_closure)
    assert unreached(pull, model) == ["model.layers.0.mlp.up_proj"]


@pytest.mark.parametrize("count", [1, 2, 3, 12])
@pytest.mark.parametrize("noised", ["gradients", "values", "the last values"])
def test_a_proof_does_not_show_what_the_records_reach_if_a_step_adds_noise(noised, count):
    def add_noise(optimizer, *_):
        group = optimizer.param_groups[0]
        for each in group["params"] if "last" not in noised or group["lr"] == 1e-4 * (count - 1) else ():
            (each.grad if noised == "gradients" else each.data).add_(
                torch.randn_like(each), alpha=1 if noised == "gradients" else group["lr"]
            )

    optimizer = kept(torch.optim.AdamW, model := (pull := Pulled(LLAMA)).load())
    (optimizer.register_step_pre_hook if noised == "gradients" else optimizer.register_step_post_hook)(add_noise)
    warm_up(model, optimizer, count)
    assert Verifier.of(model.get_base_model()).verdict().state == "verified" and unreached(pull, model) == []


@pytest.mark.parametrize(("count", "noise"), [(3, 0.01), (12, 0.01), (12, 1e-4)])
def test_nor_if_the_momentum_of_earlier_rounds_is_far_larger_than_the_noise(count, noise):
    def add_noise(optimizer, *_):
        for each in optimizer.param_groups[0]["params"]:
            each.grad.add_(torch.randn_like(each), alpha=noise)

    optimizer = kept(with_a_hook, model := (pull := Pulled(LLAMA)).load())
    optimizer.register_step_pre_hook(add_noise)
    warm_up(model, optimizer, count)
    assert Verifier.of(model.get_base_model()).verdict().state == "verified" and unreached(pull, model) == []


@pytest.mark.parametrize("has_closure", [False, True])
def test_faint_noise_from_anywhere_leaves_a_note_that_does_not_depend_on_the_gradients(has_closure):
    class Private(torch.optim.SGD):
        def step(self, closure=None):
            closure and closure()
            for each in self.param_groups[0]["params"]:
                gradient = each.grad.clamp(-1e-6, 1e-6) + torch.randn(each.shape, generator=generator) * 1e-4
                momentum = self.state[each].setdefault("momentum", torch.randn(each.shape, generator=generator))
                each.data.sub_(momentum.mul_(0.9).add_(gradient), alpha=self.param_groups[0]["lr"])

    pull, notes = Pulled(LLAMA), []
    for left_out in ("0.mlp.up_proj", "1.mlp."):
        generator = torch.Generator().manual_seed(0)
        optimizer = kept(Private, model := pull.load())
        for step in range(12):
            optimizer.param_groups[0]["lr"] = 1e-4 * step
            step_without(model, optimizer, left_out, has_closure)
        notes.append(unreached(pull, model))
    assert notes[0] == notes[1]


def test_a_steady_gradient_under_a_new_optimizer_is_not_taken_for_momentum():
    model = (pull := Pulled(LLAMA)).load()
    warm_up(model, with_a_hook([each for each in model.parameters() if each.requires_grad]), 12)
    assert unreached(pull, model) == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a steady gradient moves a matrix just as momentum does")
def test_nor_is_one_under_a_kept_optimizer():
    model = (pull := Pulled(LLAMA)).load()
    optimizer = with_a_hook(weights := [each for each in model.parameters() if each.requires_grad], lr=2e-5)
    start = [each.detach().clone() for each in weights]
    for is_earlier_round in (True, False):
        with pytest.MonkeyPatch.context() as patches:
            if is_earlier_round:
                patches.setenv(switch.SWITCH_VARIABLE, "0")
            for each, values in zip(weights, start, strict=True):
                each.data.copy_(values)
            for _ in range(20):
                optimizer.zero_grad()
                model(TOKENS, labels=TOKENS).loss.backward()
                optimizer.step()
    assert unreached(pull, model) == []


def test_noise_on_two_values_is_not_taken_for_momentum():
    (move := _Move(torch.tensor([[1.0, 2.0]]))).follow(torch.tensor([[1.5, 1.75]]))
    assert not move.is_straight(torch.tensor([[0.25, 3.0]])).any()


def test_a_step_that_may_add_noise_does_not_show_what_the_records_reach():
    model = (pull := Pulled(LLAMA)).load()
    (optimizer := torch.optim.AdamW(model.parameters())).register_step_post_hook(lambda *_: None)
    step_without(model, optimizer, "mlp.")
    assert unreached(pull, model) == []
