"""The verifier beside each kind of optimizer step, on the CPU and on a GPU if there is one. It needs no cluster."""

import gc
import io
import os
import subprocess
import sys
import weakref
from pathlib import Path

import numpy as np
import pytest
import torch
import transformers
from torch.overrides import TorchFunctionMode
from torch.utils._python_dispatch import TorchDispatchMode

from exactmerge.arithmetic.types import BFLOAT16, Head
from exactmerge.checkpoints.base import Checkpoint
from exactmerge.checkpoints.peft.stamp import Stamp
from exactmerge.client.site.pull.folding import AdapterWriter, Scaling
from exactmerge.formats.proof import Verdict
from exactmerge.verify import proofs
from exactmerge.verify.judging import declare, judge_folder, read_trained
from exactmerge.verify.pulls import leave, pull_in
from exactmerge.verify.trainer import chain, examining, hooks
from exactmerge.verify.trainer.comparing import is_loaded_from
from exactmerge.verify.trainer.shards import Weight
from exactmerge.verify.trainer.verifier import WrongStart
from tests.verify.common.devices import SIZES
from tests.verify.training import TOKENS, base, fresh, pulled, redrawn, trainable

ON_CUDA = pytest.mark.skipif(not torch.cuda.is_available(), reason="it needs a GPU")


@pytest.fixture(params=["cpu", pytest.param("cuda", marks=ON_CUDA)])
def device(request):
    return request.param


@pytest.fixture(autouse=True)
def pull(tmp_path, monkeypatch):
    """A folder as pull.tar leaves it after some rounds, and beside it `stale`, whose matrices are 0.1% off."""
    monkeypatch.chdir(tmp_path)
    torch.set_num_threads(1)
    torch.manual_seed(0)
    proofs.recent.clear()
    (model := transformers.LlamaForCausalLM(transformers.LlamaConfig(**SIZES))).save_pretrained("work/base")
    for name, each in model.named_parameters():
        each.data += 2e-5 * torch.randn_like(each) * ("proj" in name)
    model.save_pretrained("stale")
    layout, random = Checkpoint(Path("work/base")).layout(None), np.random.default_rng(0)
    stamp = Stamp(tmp_path.name, 1, "manifest", 4, tuple(range(len(layout.matrices))))
    adapter = AdapterWriter(layout, stamp, Scaling())
    for matrix, spec in enumerate(layout.matrices):
        sides = (random.normal(0, 0.03, shape).astype(BFLOAT16) for shape in ((spec.rows, 4), (4, spec.columns)))
        adapter.add(matrix, Head(*sides), None)
    adapter.write(Path("work/adapter"), Path("work/base"))
    leave(tmp_path / "work", tmp_path / "work", layout, stamp)
    return pull_in(tmp_path / "work")


def steps(model, optimizer=None, count=3):
    optimizer, tokens = optimizer or torch.optim.AdamW(trainable(model), 1e-3), TOKENS.to(model.device)
    for _ in range(count):
        model.train()(input_ids=tokens, labels=tokens).loss.backward()
        optimizer.step()
        optimizer.zero_grad()
    return model


def verdict(model):
    model.save_pretrained("trained")
    pull = pull_in(Path("work"))
    return judge_folder(Path("trained"), pull.layout, pull.stamp)


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16], ids=str)
@pytest.mark.parametrize("kind", ["fused", "foreach"])
def test_adamw_is_followed_and_trains_as_it_would_unobserved(device, dtype, kind):
    def trained(model):
        return steps(model, torch.optim.AdamW(trainable(model), 1e-3, **{kind: True}))

    model, unobserved = (pulled(dtype=dtype).to(device, dtype) for _ in range(2))
    hooks._models.remove(unobserved.get_base_model())
    assert all(map(torch.equal, trainable(trained(model)), trainable(trained(unobserved))))
    assert verdict(model.cpu()).state == "verified"


def test_an_earlier_base_stops_every_try_before_anything_has_changed(device):
    optimizer = torch.optim.AdamW(trainable(model := pulled(path="stale", dtype=torch.bfloat16).to(device)))
    before = [each.clone() for each in trainable(model)]
    for _ in range(2):
        with pytest.raises(WrongStart, match=r"q_proj\.weight is not the pulled one"):
            steps(model, optimizer)
    assert all(map(torch.equal, before, trainable(model)))


@pytest.mark.parametrize("bits", [4, 8])
def test_a_quantized_base_is_told_from_an_earlier_one(device, bits):
    options = {
        "quantization_config": transformers.BitsAndBytesConfig(**{f"load_in_{bits}bit": True}),
        "device_map": device,
        "dtype": torch.bfloat16,
    }
    assert verdict(steps(pulled(**options))).state == "verified"
    with pytest.raises(WrongStart):
        steps(pulled(path="stale", **options))


class Remote(torch.Tensor):
    """Values on a second device, which is in the host's memory too."""

    device = torch.device("cpu", 1)


class TwoDevices(TorchFunctionMode):
    """Moves tensors to that device, and refuses to compare across the two, as CUDA does."""

    def __torch_function__(self, function, types, arguments=(), options=None):
        if function is torch.equal and len({each.device for each in arguments}) > 1:
            raise RuntimeError("Expected all tensors to be on the same device")
        result = function(*arguments, **options or {})
        is_moved = function is torch.Tensor.to and Remote.device in arguments[1:]
        return result.as_subclass(Remote) if is_moved else result


@pytest.mark.parametrize("bits", [4, 8])
def test_codes_are_compared_on_the_device_that_holds_them(bits):
    layer = base(bits=bits).model.layers[0].mlp.up_proj
    stored, stale = (base(path).model.layers[0].mlp.up_proj.weight.data for path in ("work/base", "stale"))
    weight = Weight(layer, "weight")
    weight.values = lambda: layer.weight.data.as_subclass(Remote)
    with TwoDevices():
        assert is_loaded_from(weight, stored) and not is_loaded_from(weight, stale)


@ON_CUDA
def test_a_quantized_copy_may_have_been_made_on_the_cpu():
    config = transformers.BitsAndBytesConfig(load_in_4bit=True, bnb_4bit_quant_type="nf4")
    base(quantization_config=config, device_map="cpu", dtype=torch.bfloat16).save_pretrained("copy")
    assert verdict(steps(pulled(path="copy", device_map="cuda"))).state == "verified"


@pytest.mark.parametrize("fused", [False, True])
def test_a_grad_scaler_may_skip_steps(device, fused):
    model, tokens = pulled().to(device), TOKENS.to(device)
    optimizer, scaler = torch.optim.AdamW(trainable(model), fused=fused), torch.amp.GradScaler(device)
    for factor in (torch.inf, 1, torch.inf, 1):
        with torch.autocast(device, torch.float16):
            loss = model(input_ids=tokens, labels=tokens).loss
        scaler.scale(loss * factor).backward()
        scaler.step(optimizer)
        scaler.update()
        optimizer.zero_grad()
    assert scaler.get_scale() < 2**16 and verdict(model).state == "verified"


@pytest.mark.parametrize("part", ["lora_A", "base_layer"])
def test_a_write_that_only_the_device_sees_ends_the_proof(device, part):
    optimizer = torch.optim.AdamW(trainable(model := pulled().to(device)))
    next(each for name, each in steps(model, optimizer, 1).named_parameters() if part in name).data[1, 3] *= 1.01
    assert verdict(steps(model, optimizer)).state == "unverified"


def test_no_later_step_asks_the_device_for_a_value(device):
    class Recorded(TorchDispatchMode):
        def __torch_dispatch__(self, operation, types, arguments=(), options=None):
            results.append(operation(*arguments, **options or {}))
            return results[-1]

    optimizer, results = torch.optim.SGD(trainable(model := pulled().to(device))), []
    steps(model, optimizer, 1)
    with Recorded():
        optimizer.step()  # It has no gradients, so all that runs is the verifier's.
    assert {each.device.type for each in results if isinstance(each, torch.Tensor)} == {device}
    assert not any(isinstance(each, int | float) for each in results)


@ON_CUDA
def test_a_step_may_be_captured_in_a_cuda_graph():
    optimizer = torch.optim.SGD(trainable(model := pulled().cuda()), 1e-3)
    before = trainable(steps(model, optimizer))[-1].clone()
    for each in trainable(model):
        each.grad = torch.ones_like(each)
    with torch.cuda.graph(graph := torch.cuda.CUDAGraph()):
        optimizer.step()
    for _ in range(3):
        graph.replay()
    assert torch.allclose(trainable(model)[-1], before - 3e-3, atol=1e-6) and verdict(model).state == "unverified"


@ON_CUDA
def test_model_and_step_may_be_compiled_into_cuda_graphs():
    optimizer = torch.optim.AdamW(trainable(model := pulled().cuda()))
    optimizer.step = torch.compile(optimizer.step)
    steps(torch.compile(model, mode="reduce-overhead"), optimizer, 5)
    assert verdict(model).state == "verified"


@ON_CUDA
@pytest.mark.parametrize("version", [1, 2])
def test_a_trainer_under_fsdp(pull, version):
    options = (
        f"use_cpu=False, bf16=True, save_steps=2, fsdp='full_shard auto_wrap', fsdp_config={{'version': {version}}}"
    )
    for arguments in ("2, None", "4, True"):
        script = f"from training import *; fit(pulled(), {arguments}, {options})"
        command = [sys.executable, "-m", "exactmerge", "run", "--", sys.executable, "-c", script]
        group = {"MASTER_ADDR": "127.0.0.1", "MASTER_PORT": "0", "WORLD_SIZE": "1", "RANK": "0", "LOCAL_RANK": "0"}
        paths = os.pathsep.join([str(Path(__file__).parent), *sys.path])
        subprocess.run(command, env=os.environ | group | {"PYTHONPATH": paths}, check=True)
    assert judge_folder(Path("trained"), pull.layout, pull.stamp).state == "verified"


class Fused(torch.nn.Module):
    """Hands a weight to a kernel, as Mamba's mixer does."""

    def forward(self, inputs):
        hidden = self.act_fn(self.gate_proj(inputs)) * self.up_proj(inputs)
        return torch.nn.functional.linear(hidden, self.down_proj.weight) if self.training else self.down_proj(hidden)


class Routed(torch.nn.Module):
    """Leaves a layer out, as for an expert with no tokens, and asks another for its dtype, as T5 does."""

    def forward(self, inputs):
        gate = 1 if self.training else self.act_fn(self.gate_proj(inputs))
        return self.down_proj(gate * self.up_proj(inputs)).to(self.down_proj.weight.dtype)


@pytest.mark.parametrize(("kind", "state"), [(Fused, "unverified"), (Routed, "verified")])
def test_a_layer_that_a_kernel_bypasses_is_told_from_one_that_is_idle(kind, state, caplog):
    (model := pulled()).get_base_model().model.layers[1].mlp.__class__ = kind
    steps(model, count=1)
    assert ("1.mlp.down_proj.weight without calling its layer" in caplog.text) == (kind is Fused)
    assert verdict(steps(model)).state == state


@pytest.mark.parametrize(("module", "name"), [(examining, "is_loaded_from"), (chain, "_sums")])
def test_a_verifier_that_runs_out_of_memory_says_so_and_lets_the_run_go_on(module, name, monkeypatch, caplog):
    def fail(*_):
        raise torch.OutOfMemoryError

    monkeypatch.setattr(module, name, fail)
    assert verdict(steps(pulled())).state == "unverified"
    assert caplog.text.count("OutOfMemoryError") == 1


def test_memory_that_was_freed_under_a_factor_is_not_read(device):
    optimizer = torch.optim.SGD(trainable(model := pulled().to(device)))
    factor = trainable(steps(model, optimizer))[0]
    memory, factor.data = factor.untyped_storage(), factor.data + 1e-3
    memory.resize_(0)
    assert "something other than a step" in verdict(steps(model, optimizer)).reason


def test_a_kept_model_is_compared_again_only_where_it_has_changed(monkeypatch):
    compared, compare, model = [], examining.is_loaded_from, steps(pulled())
    monkeypatch.setattr(examining, "is_loaded_from", lambda *both: compared.append(both[0]) or compare(*both))
    (body := model.unload()).model.norm.load_state_dict(base().model.norm.state_dict())
    assert verdict(steps(pulled(body))).state == "verified"
    assert [weight.owner() for weight in compared] == [body.model.norm]


def test_a_run_may_begin_at_factors_that_were_declared_sound(pull):
    redrawn(init_lora_weights=False).save_pretrained("carried")
    with pytest.raises(WrongStart):
        steps(pulled(adapter="carried"))
    declare(list(read_trained(Path("carried"), pull.layout).values()), pull.stamp, Verdict("verified"), pull.work)
    proofs.recent.clear()
    assert verdict(steps(pulled(adapter="carried"))).state == "verified"


def test_a_cast_that_rounds_a_routers_bias_is_no_harmless_one(tmp_path):
    experts = {"n_routed_experts": 4, "num_experts_per_tok": 2, "moe_intermediate_size": 32, "num_key_value_heads": 4}
    made = transformers.Glm4MoeForCausalLM(transformers.Glm4MoeConfig(**SIZES, **experts))
    made.model.layers[1].mlp.gate.e_score_correction_bias.normal_(5, 0.01)
    made.save_pretrained("work/base")
    layout = Checkpoint(Path("work/base")).layout(None)
    leave(tmp_path / "work", tmp_path / "work", layout, Stamp("experts", 1, "manifest", 0, (0,)))
    assert "bias must stay in float32" in verdict(steps(fresh(base().bfloat16(), target_modules=["q_proj"]))).reason
    assert verdict(steps(fresh(base(dtype=torch.bfloat16), target_modules=["q_proj"]))).state == "verified"


def test_a_model_pickles_without_the_verifier_and_is_freed_at_once(device):
    torch.save(model := steps(pulled().to(device)), pickled := io.BytesIO())
    assert b"exactmerge.verify" not in pickled.getvalue()
    assert torch.load(io.BytesIO(pickled.getvalue()), weights_only=False).state_dict()
    weight = weakref.ref((model := steps(pulled().to(device))).get_input_embeddings().weight)
    gc.disable()
    try:
        del model
        assert weight() is None
    finally:
        gc.enable()
