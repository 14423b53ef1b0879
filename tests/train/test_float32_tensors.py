"""No cast rounds a tensor that transformers keeps in float32. What `from_pretrained` holds is the reference."""

import io
import tarfile

import pytest
import torch
from msgspec.structs import replace
from safetensors.torch import load_file, save_file
from transformers import Trainer, TrainingArguments

from exactmerge import Site
from exactmerge.checkpoints.base import Checkpoint
from exactmerge.client.admin.audit import audit
from tests.client.federation import contents
from tests.client.roles import auditor
from tests.ops.tools import request
from tests.train.architectures import TOKENS, nudge, outputs, tiny
from tests.train.federation import Federation

pytestmark = [pytest.mark.filterwarnings("ignore"), pytest.mark.made_up_adapters]

# transformers names GLM's routers for both 16-bit dtypes, and T5's `wo`, which sites train, for float16 alone.
# LFM2 names nothing, and builds its routers' biases in float32.
MODELS = {
    "glm": ("Glm4MoeForCausalLM", {"n_routed_experts": 5, "first_k_dense_replace": 0}),
    "t5": ("T5ForConditionalGeneration", {}),
    "lfm": ("Lfm2MoeForCausalLM", {"layer_types": ["full_attention"] * 2, "num_dense_layers": 0}),
}
BIAS = "model.layers.0.mlp.gate.e_score_correction_bias"
CASTS = [
    ("glm", torch.bfloat16, torch.bfloat16),
    ("glm", torch.float32, torch.float16),
    ("lfm", torch.float32, torch.bfloat16),
    ("t5", torch.float32, torch.float16),
    ("t5", torch.float32, torch.bfloat16),
]


def save_base(folder, name, dtype):
    """Gives its class."""
    kind, config = MODELS[name]
    drawn = tiny(kind, **config)
    drawn.save_pretrained(folder / "drawn")
    model = type(drawn).from_pretrained(folder / "drawn", dtype=dtype)
    for key, values in model.state_dict().items():
        if key.endswith(("e_score_correction_bias", "expert_bias")):
            values.copy_(6.8 + 0.25 * torch.rand_like(values))
    model.save_pretrained(folder / "base")
    return type(model)


def publish_a_round(federation):
    learner = federation.learner("first", rank=2)
    round = next(learner.rounds())
    nudge(round.model)
    round.push(1)
    federation.close()


def assert_held_alike(found, expected):
    """Trained matrices are rounded to 16 bits with a dither, so of those only the dtype is compared."""
    assert {name: found[name].dtype for name in expected} == {name: each.dtype for name, each in expected.items()}
    for name, values in expected.items():
        assert values.dtype != torch.float32 or torch.equal(found[name], values), name


@pytest.mark.parametrize(("name", "stored", "dtype"), CASTS)
def test_an_export_and_a_pull_in_16_bits_load_as_the_whole_model_does(cluster, tmp_path, name, stored, dtype):
    def loaded(folder):
        return kind.from_pretrained(folder, dtype=dtype).state_dict()

    kind = save_base(tmp_path, name, stored)
    federation = Federation(cluster, tmp_path, tmp_path / "base", max_rank=4, site_dtype=dtype)
    admin, model = federation.admin, federation.model
    publish_a_round(federation)
    assert audit(auditor(admin), model).verdict == "passed"
    expected = loaded(admin.export(model, tmp_path / "whole").folder)
    assert_held_alike(loaded(admin.export(model, tmp_path / "narrow", dtype=dtype).folder), expected)
    in_file = load_file(tmp_path / "narrow/model.safetensors").values()
    assert sum(each.dtype != dtype for each in in_file) == sum(each.dtype != dtype for each in expected.values())

    start = Site(federation.url, federation.token("plain"), tmp_path / "plain").pull(rank=0)
    for key, values in loaded(start.base).items():
        if values.dtype == torch.float32:
            torch.testing.assert_close(values, expected[key], rtol=1e-6, atol=1e-7, msg=key)
    answer = request(cluster.url, "GET", f"/v1/models/{model}/versions/1/pull.tar?rank=0", cluster.admin_token)
    with tarfile.open(fileobj=io.BytesIO(answer.body)) as archive:
        assert all(archive.extractfile(f"base/{file}").read() == data for file, data in contents(start.base).items())


def test_a_value_beyond_float16_is_no_obstacle_in_a_tensor_that_is_not_cast(cluster, tmp_path):
    save_base(tmp_path, "glm", torch.bfloat16)
    weights = tmp_path / "base/model.safetensors"
    tensors = {key: values.clone() for key, values in load_file(weights).items()}
    tensors[BIAS][0] = -1e9
    save_file(tensors, weights, {"format": "pt"})
    federation = Federation(cluster, tmp_path, tmp_path / "base", site_dtype="float16")
    start = Site(federation.url, federation.token("a"), tmp_path / "a").pull(rank=2)
    assert torch.equal(load_file(start.base / "model.safetensors")[BIAS], tensors[BIAS])


def test_an_adapter_in_16_bits_carries_a_router_that_is_trained_whole_in_float32(cluster, tmp_path):
    save_base(tmp_path, "glm", torch.bfloat16)
    federation = Federation(cluster, tmp_path, tmp_path / "base", max_rank=4, extras=["gate"])
    publish_a_round(federation)
    merged = load_file(federation.admin.export(federation.model, tmp_path / "whole").folder / "model.safetensors")
    adapter = federation.admin.export(federation.model, tmp_path / "lora", dtype="bfloat16", lora=3).folder
    for key, values in load_file(adapter / "adapter_model.safetensors").items():
        if ".lora_" in key:
            assert values.dtype == torch.bfloat16
        else:
            torch.testing.assert_close(values, merged[key.removeprefix("base_model.model.")], rtol=1e-6, atol=1e-8)


@pytest.fixture
def earlier_release(monkeypatch):
    def unmarked(*arguments, make=Checkpoint.layout):
        layout = make(*arguments)
        tensors, matrices = ([replace(each, not_in=()) for each in part] for part in (layout.tensors, layout.matrices))
        return replace(layout, tensors=tuple(tensors), matrices=tuple(matrices))

    monkeypatch.setattr(Checkpoint, "layout", unmarked)


@pytest.mark.parametrize(("name", "stored", "dtype"), CASTS)
def test_a_model_of_an_earlier_release_is_spared_alike(cluster, tmp_path, earlier_release, name, stored, dtype):
    def loaded(folder):
        return kind.from_pretrained(folder, dtype=dtype).state_dict()

    kind = save_base(tmp_path, name, stored)
    targets = ["q" if name == "t5" else "q_proj"]
    federation = Federation(cluster, tmp_path, tmp_path / "base", targets, site_dtype=dtype)
    exported = federation.admin.export(federation.model, tmp_path / "export", dtype=dtype).folder
    pulled = Site(federation.url, federation.token("a"), tmp_path / "a").pull(rank=0).base
    path = f"/v1/models/{federation.model}/versions/0/pull.tar?rank=0"
    with tarfile.open(fileobj=io.BytesIO(request(cluster.url, "GET", path, cluster.admin_token).body)) as archive:
        archive.extractall(tmp_path / "curl", filter="data")
    for folder in (exported, pulled, tmp_path / "curl/base"):
        assert_held_alike(loaded(folder), loaded(tmp_path / "base"))


ON_A_GRID = pytest.mark.xfail(strict=True, reason="an earlier release made each trained matrix's grid for site_dtype")


@pytest.mark.parametrize("way", ["export", pytest.param("pull", marks=ON_A_GRID)])
def test_a_model_of_an_earlier_release_spares_what_it_trains(cluster, tmp_path, earlier_release, way):
    save_base(tmp_path, "t5", torch.float32)
    federation = Federation(cluster, tmp_path, tmp_path / "base", site_dtype="float16")
    if way == "export":
        folder = federation.admin.export(federation.model, tmp_path / "export", dtype="float16").folder
    else:
        folder = Site(federation.url, federation.token("a"), tmp_path / "a").pull(rank=0).base
    for key, values in load_file(folder / "model.safetensors").items():
        assert (values.dtype == torch.float32) == (".wo." in key), key


@pytest.mark.parametrize("when", ["in load", "between rounds"])
@pytest.mark.parametrize(("name", "stored", "dtype"), CASTS)
def test_a_learners_model_that_is_cast_holds_what_a_load_in_that_dtype_does(
    cluster, tmp_path, name, stored, dtype, when
):
    kind = save_base(tmp_path, name, stored)
    federation = Federation(cluster, tmp_path, tmp_path / "base", max_rank=4)
    load = (lambda folder: kind.from_pretrained(folder).to(dtype)) if when == "in load" else kind.from_pretrained
    learner = federation.learner("site", rank=4, load=load)
    for round in learner.rounds(2):
        outputs(nudge(round.model.to(dtype)))
        start = Site(federation.url, federation.token("plain"), tmp_path / "plain").pull(rank=4)
        held = {key.replace(".base_layer", ""): each for key, each in round.model.get_base_model().state_dict().items()}
        assert_held_alike(held, kind.from_pretrained(start.base, dtype=dtype).state_dict())
        round.model.to(dtype)
        round.push(1)
        federation.close()


@pytest.mark.parametrize("extras", [[], ["gate"]])
def test_routers_compute_in_float32_after_an_evaluation_in_16_bits(cluster, tmp_path, extras):
    def note(router, *_):
        seen.append((router.weight.dtype, torch.equal(router.e_score_correction_bias, original)))

    save_base(tmp_path, "glm", torch.bfloat16)
    original, seen = load_file(tmp_path / "base/model.safetensors")[BIAS], []
    federation = Federation(cluster, tmp_path, tmp_path / "base", max_rank=4, extras=extras)
    learner, data = federation.learner("site", rank=2), [{"input_ids": row, "labels": row} for row in TOKENS]
    arguments = TrainingArguments(tmp_path, max_steps=1, use_cpu=True, bf16_full_eval=True, save_strategy="no")
    learner.own_code = "*.note"
    for round in learner.rounds(2):
        trainer = Trainer(round.model, arguments, train_dataset=data, callbacks=[round.callback()])
        router = round.model.get_base_model().model.layers[0].mlp.gate
        with (router.modules_to_save["default"] if extras else router).register_forward_pre_hook(note):
            trainer.train()
        trainer.evaluate(data)
        round.push(1)
        federation.close()
        learner.rank = 4
    assert seen == [(torch.float32, True)] * 2
