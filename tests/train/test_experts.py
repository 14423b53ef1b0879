"""LoRA on packed experts, held against PEFT's own merge."""

import ast
import copy
import json
import re
import tarfile
import threading

import pytest
import torch
import transformers
from peft import LoraConfig, PeftModel, get_peft_model
from safetensors.torch import load_file, save_file

from exactmerge import Refused
from exactmerge.checkpoints.base import Checkpoint
from exactmerge.cli.main import run
from examples.clinic_notes import CLINICS, training_notes
from tests.train.architectures import apart, outputs, tiny
from tests.train.common.experts import MODELS, USUAL, federate, fit, load, site_of
from tests.train.common.extras import curl
from tests.train.common.overlap import step
from tests.train.federation import Federation, gap, take_version

pytestmark = pytest.mark.filterwarnings("ignore")


def pulled(work):
    return PeftModel.from_pretrained(load(work / "base"), work / "adapter", is_trainable=True)


def merged(model):
    model = copy.deepcopy(model).double()
    return (model.merge_and_unload() if isinstance(model, PeftModel) else model).state_dict()


def exported(federation):
    return merged(
        load(federation.admin.export(federation.model, federation.folder / "out", dtype="F64").folder, "auto")
    )


def moved(weights, before, after, share):
    return {name: weights[name] + share * (after[name] - before[name]) for name in weights}


def assert_near(found, wanted, original, tolerance):
    """Each tensor within that share of its change, of which the experts must have some."""
    assert all((wanted[name] != original[name]).any() for name in wanted if name.endswith("_proj"))
    for name, values in wanted.items():
        assert (found[name] - values).norm() <= tolerance * (values - original[name]).norm(), name


@pytest.mark.parametrize("kind", MODELS)
def test_rounds_of_mixed_ranks_give_the_mean_of_pefts_merges(cluster, tmp_path, kind):
    federation = federate(cluster, tmp_path, kind, tile_weights=1500)
    original = wanted = merged(load(tmp_path / "base"))
    pulls = {"plain": {"rank": 5}, "part": {"rank": 3, "targets": "experts.gate_up_proj"}, "fresh": {"rank": 0}}
    learner = federation.learner("learner", rank=2)
    for number, round in enumerate(learner.rounds(2, overlap=False)):
        version = wanted
        for examples, (name, options) in enumerate(pulls.items(), 1):
            start = (site := site_of(federation, name)).pull(**options)
            config = LoraConfig(r=2, lora_alpha=3, use_rslora=True, **copy.deepcopy(MODELS[kind][3]))
            model = pulled(tmp_path / name) if options["rank"] else get_peft_model(load(start.base), config)
            before = merged(model)
            if number:
                assert_near(before, version, original, 1e-4)
            fit(model, 10 * number + examples).save_pretrained(tmp_path / "trained")
            assert not site.push(tmp_path / "trained", examples).unverified
            wanted = moved(wanted, before, merged(model), examples / 10)
        before = merged(round.model)
        if number:
            assert_near(before, version, original, 1e-4)
        wanted = moved(wanted, before, merged(fit(round.model, number)), 0.4)
        assert not round.push(4).unverified
        federation.close()
        assert_near(exported(federation), wanted, original, 1e-6)

    curl(federation, "curl", "versions/2/pull.tar?rank=2", "-o", tmp_path / "pull.tar")
    with tarfile.open(tmp_path / "pull.tar") as archive:
        archive.extractall(tmp_path / "curl", filter="data")
    federation.admin.export(federation.model, tmp_path / "split", adapter=True)
    federation.admin.export(federation.model, tmp_path / "lora", lora=32)
    lora = PeftModel.from_pretrained(load(tmp_path / "base"), tmp_path / "lora")
    for model in (pulled(tmp_path / "split"), lora, pulled(tmp_path / "curl")):
        assert_near(merged(model), wanted, original, 1e-4)
    fit(model).save_pretrained(tmp_path / "from-curl")
    assert json.loads(next((tmp_path / "from-curl").glob("*proof*")).read_text())["state"] == "verified"


def swap_experts(model):
    experts = model.get_base_model().model.layers[1].mlp.experts.get_base_layer()
    experts.gate_up_proj.data[[1, 2]] = experts.gate_up_proj.data[[2, 1]]


def forget_one_experts_factors(model):
    experts = model.get_base_model().model.layers[1].mlp.experts
    experts.lora_B.default.weight.data[:, 3 :: experts.num_experts] = 0


@pytest.mark.parametrize("kind", ["qwen3", "gpt-oss"])
def test_a_wrong_start_of_the_experts_is_stopped_at_its_first_step(cluster, tmp_path, kind):
    federation = federate(cluster, tmp_path, kind, "experts")
    (site := site_of(federation, "a")).pull(rank=4)
    fit(pulled(tmp_path / "a")).save_pretrained(tmp_path / "trained")
    site.push(tmp_path / "trained", 1)
    federation.close()
    start = site.pull(rank=2)
    with pytest.raises(Refused, match=r"experts\.\w+ is not the pulled one"):
        fit(PeftModel.from_pretrained(load(tmp_path / "base"), start.adapter, is_trainable=True))
    for spoil, words in ((swap_experts, "gate_up_proj is not"), (forget_one_experts_factors, "down_proj are not")):
        spoil(model := pulled(tmp_path / "a"))
        with pytest.raises(Refused, match=words):
            fit(model)
    (model := pulled(tmp_path / "a")).merge_adapter()
    model.unmerge_adapter()
    fit(model).save_pretrained(tmp_path / "checkpoint")
    resumed = PeftModel.from_pretrained(load(start.base), tmp_path / "checkpoint", is_trainable=True)
    fit(resumed).save_pretrained(tmp_path / "trained")
    assert not site.push(tmp_path / "trained", 1).unverified


def test_late_work_on_experts_is_carried_into_the_next_pull(cluster, tmp_path):
    federation = federate(cluster, tmp_path, targets="experts")
    for seed, name in enumerate(("early", "late")):
        (site := site_of(federation, name)).pull(rank=2 + 6 * seed)
        fit(model := pulled(tmp_path / name), seed).save_pretrained(tmp_path / f"by-{name}")
    site_of(federation, "early").push(tmp_path / "by-early", 1)
    federation.close()
    site.pull(rank=8, carry=tmp_path / "by-late")
    original, version, late = merged(load(tmp_path / "base")), exported(federation), merged(model)
    for name, values in merged(model := pulled(tmp_path / "late")).items():
        if values.ndim == 3:
            work, carried = (late[name] - original[name]).flatten(), (values - version[name]).flatten()
            assert torch.cosine_similarity(work, carried, dim=0) > 0.9
    fit(model).save_pretrained(tmp_path / "trained")
    assert not site.push(tmp_path / "trained", 1).unverified


@pytest.mark.usefixtures("always_short_of_time")
@pytest.mark.parametrize("kind", ["qwen3", "gpt-oss"])
def test_a_learner_trains_experts_on_while_its_upload_travels(cluster, tmp_path, kind):
    federation = federate(cluster, tmp_path, kind)
    learner, plain, other = (federation.learner(f"site-{at}", rank=rank) for at, rank in enumerate((2, 2, 4)))
    original = wanted = merged(load(tmp_path / "base"))
    round = next(turns := learner.rounds(2, overlap=True))
    optimizer = torch.optim.AdamW(learner.live.trained(), 2e-3)
    for number in (1, 2):
        plain.load_newest()
        wanted = moved(wanted, merged(plain.model), merged(fit(round.model, number, optimizer)), 0.25)
        round.model.merge_adapter()
        round.model.unmerge_adapter()
        round.push(1)
        last, round = round, next(turns, None)
        if round:
            assert round.is_ahead
            fit(round.model, 10, optimizer)
        assert not last.receipt.unverified
        theirs = next(other.rounds(overlap=False))
        wanted = moved(wanted, merged(theirs.model), merged(fit(theirs.model, 20 + number)), 0.75)
        assert theirs.push(3)
        federation.close()
        assert_near(exported(federation), wanted, original, 1e-6)
        if round:
            take_version(round)


@pytest.mark.parametrize("options", [(), ("--epsilon", 8, "--delta", 1e-5)])
def test_the_train_command_teaches_the_experts(cluster, tmp_path, tiny_model, options):
    tokenizer = transformers.AutoTokenizer.from_pretrained(tiny_model())
    model = tiny("Qwen2MoeForCausalLM", layer_types=None, vocab_size=len(tokenizer))
    model.save_pretrained(tmp_path / "base"), tokenizer.save_pretrained(tmp_path / "base")
    (tmp_path / "notes.txt").write_text("\n".join(training_notes(CLINICS[0])[:16]))
    federation = Federation(cluster, tmp_path, tmp_path / "base", USUAL, close_at=1)
    site = ["--url", federation.url, "--token", federation.token("a"), "--dir", tmp_path / "a"]
    assert not run(list(map(str, ["train", tmp_path / "notes.txt", "--rounds", 2, "--steps", 2, *site, *options])))
    federation.admin.close_round(federation.model, round=2, wait=True)
    assert_near(merged(federation.learner("b", rank=3).model), exported(federation), merged(model), 1e-3)
    site_of(federation, "c").pull(rank=3)
    assert apart(outputs(pulled(tmp_path / "c")), outputs(load(tmp_path / "out"))) < 1e-5


@pytest.mark.parametrize("targets", ["q_proj,experts.down_proj", "q_proj,experts.gate_up_proj", "q_proj,experts"])
def test_factors_on_a_parameter_that_is_no_target_are_refused_with_advice_that_works(cluster, tmp_path, targets):
    start = (site := site_of(federate(cluster, tmp_path, targets=targets), "a")).pull(rank=0)

    def push(**options):
        fit(get_peft_model(load(start.base), LoraConfig(r=2, **options))).save_pretrained(tmp_path / "trained")
        return site.push(tmp_path / "trained", 1)

    with pytest.raises(Refused, match="bare parameter") as refusal:
        push(target_modules=["q_proj", "gate_proj", "up_proj", "down_proj", "gate"])
    parameters, modules = map(ast.literal_eval, re.findall(r"among (\[.*?\])", str(refusal.value)))
    assert push(target_modules=modules, target_parameters=parameters)


def test_what_cannot_be_merged_on_experts_is_refused(cluster, tmp_path):
    federation, out = federate(cluster, tmp_path), tmp_path / "trained"
    with pytest.raises(Refused, match="no dropout for packed experts"):
        federation.learner("b", rank=2, dropout=0.1)
    (site := site_of(federation, "a")).pull(rank=2)
    fit(pulled(tmp_path / "a")).save_pretrained(out)
    config = json.loads((out / "adapter_config.json").read_text())
    (out / "adapter_config.json").write_text(json.dumps(config | {"peft_version": "0.18.1"}))
    with pytest.raises(Refused, match="may have transposed"):
        site.push(out, 1, assume_start=True)
    (out / "adapter_config.json").write_text(json.dumps(config | {"target_parameters": None}))
    layer = "base_model.model.model.layers.0.mlp.experts.1.up_proj"
    tensors = {
        key: values.clone() for key, values in load_file(out / "adapter_model.safetensors").items() if "attn" in key
    }
    tensors |= {f"{layer}.lora_A.weight": torch.ones(2, 32), f"{layer}.lora_B.weight": torch.ones(16, 2)}
    save_file(tensors, out / "adapter_model.safetensors")
    with pytest.raises(Refused, match="as under transformers 4"):
        site.push(out, 1, assume_start=True)


def test_creating_a_model_states_what_its_experts_cost(cluster, tmp_path, capsys):
    tiny("Qwen3MoeForCausalLM").save_pretrained(tmp_path)
    assert not any(spec.parameter for spec in Checkpoint(tmp_path).layout(None).matrices)
    costs = []
    for name, targets in (("cost-without", ()), ("cost-with", ("--targets", "all-linear,experts"))):
        options = ["--url", cluster.url, "--token", cluster.admin_token, *targets]
        assert not run(["model", "create", name, "--base", str(tmp_path), *options])
        costs.append(re.findall(r"about .*? up", "".join(capsys.readouterr())))
    assert costs[0] == costs[1][::-1] and len(set(costs[0])) == 2


def test_packed_experts_without_their_adapter_are_not_passed_off_as_the_version(cluster, tmp_path):
    federation = federate(cluster, tmp_path)
    step(round := next(turns := federation.learner("site", rank=2).rounds()))
    with round.model.disable_adapter():
        assert gap(round.model, federation.merged().float()) < 1e-5
    round.push(1)
    federation.close()
    with pytest.raises(Refused, match="no reference model"), (round := next(turns)).model.disable_adapter():
        pass
    assert gap(round.model, federation.merged().float()) < 1e-5


@pytest.mark.usefixtures("always_short_of_time")
@pytest.mark.parametrize("overlap", [False, True])
def test_only_the_callers_thread_clears_a_gradient_that_experts_share(cluster, tmp_path, monkeypatch, overlap):
    """Two threads that clear one gradient may free it twice."""
    federation, threads = federate(cluster, tmp_path, "mixtral", "experts"), set()
    rounds = (learner := federation.learner("site", rank=2)).rounds(overlap=overlap)
    fit((round := next(rounds)).model)
    round.push(1)
    if overlap:
        fit((round := next(rounds)).model)
        learner.trip.awaiter()()
    for parameter in learner.live.trained():
        parameter.grad = torch.ones_like(parameter)

    def noted(parameter, name, value):
        threads.add(threading.current_thread())
        torch.Tensor.__setattr__(parameter, name, value)

    monkeypatch.setattr(torch.nn.Parameter, "__setattr__", noted)
    federation.close()
    take_version(round) if overlap else next(rounds)
    assert learner.start.version == 1 and all(each.grad is None for each in learner.live.trained())
    assert threads == {threading.current_thread()}
