"""A real Trainer that resumes a checkpoint from another start, where the factors alone would not show it."""

import os
import shutil
from types import SimpleNamespace

import pytest
import torch
from peft import LoraConfig, PeftModel, get_peft_model, set_peft_model_state_dict
from safetensors.torch import load_file
from transformers import AutoModelForCausalLM, Trainer, TrainingArguments

from exactmerge import Refused, Site
from exactmerge.client.site.resumed import check_not_resumed
from tests.train.federation import TOKENS, gap, train
from tests.train.test_wrong_starts import checkpoint


@pytest.fixture
def site(federation):
    return Site(federation.url, federation.token("site"), federation.folder / "site")


def fit(start, out, steps, resume=None, rate=1e-4):
    base = AutoModelForCausalLM.from_pretrained(start.base)
    torch.manual_seed(42)
    if start.adapter:
        model = PeftModel.from_pretrained(base, start.adapter, is_trainable=True)
    else:
        model = get_peft_model(base, LoraConfig(r=4, target_modules="all-linear"))
    options = {"learning_rate": rate, "lr_scheduler_type": "constant", "use_cpu": True, "report_to": []}
    records = [{"input_ids": TOKENS[0], "labels": TOKENS[0]}]
    trainer = Trainer(model, TrainingArguments(str(out), max_steps=steps, **options), train_dataset=records)
    trainer.train(resume_from_checkpoint=resume)
    model.save_pretrained(out.parent / "trained")
    return model


@pytest.mark.parametrize("pushed", ["trained", "out/checkpoint-22", "out/final/adapter", "in-bfloat16"])
def test_at_rank_0_a_checkpoint_that_was_resumed_for_a_tenth_more_is_refused(federation, site, tmp_path, pushed):
    if os.statvfs(tmp_path).f_flag & os.ST_NOATIME:
        pytest.skip("this file system does not note reads")
    fit(site.pull(rank=0), tmp_path / "out", 20)
    site.push(tmp_path / "trained", examples=1)
    federation.close()
    model = fit(start := site.pull(rank=0), tmp_path / "out", 22, resume=True)
    model.save_pretrained(tmp_path / "out/final/adapter")
    model.to(torch.bfloat16).save_pretrained(tmp_path / "in-bfloat16")
    with pytest.raises(Refused, match=r"resumed .*checkpoint-20, which it had saved from version 0"):
        site.push(tmp_path / pushed, examples=1)
    fit(start, tmp_path / "another", 21)
    assert site.push(tmp_path / "trained", examples=1).round == 2


def test_at_rank_0_an_output_dir_may_be_reused_and_backed_up_and_resumed_within_a_round(federation, site, tmp_path):
    fit(site.pull(rank=0), tmp_path / "out", 20)
    site.push(tmp_path / "trained", examples=1)
    federation.close()
    start = site.pull(rank=0)
    shutil.copytree(tmp_path / "out", tmp_path / "backup")
    fit(start, tmp_path / "out", 21)
    fit(site.pull(rank=0), tmp_path / "out", 22, resume=True)
    assert site.push(tmp_path / "trained", examples=1).round == 2


def test_another_alpha_may_be_trained_afresh_and_the_first_resumed(federation, site, tmp_path):
    def pull(alpha):
        return site.pull(rank=4, alpha=alpha)

    fit(pull(8), tmp_path / "first", 5)
    site.push(tmp_path / "trained", examples=1)
    federation.close()
    fit(pull(8), tmp_path / "out", 5)
    fit(pull(16), tmp_path / "out", 6, resume=tmp_path / "out/checkpoint-5")
    with pytest.raises(Refused, match="multiply what earlier rounds taught by 2"):
        site.push(tmp_path / "trained", examples=1)
    with pytest.raises(Refused, match="did not move"):
        site.push(pull(16).adapter, examples=1)
    fit(pull(8), tmp_path / "out", 6, resume=tmp_path / "out/checkpoint-5")
    site.push(tmp_path / "trained", examples=1)
    federation.close()
    pull(8)
    model = fit(pull(16), tmp_path / "third", 2)
    site.push(tmp_path / "trained", examples=1, exact=True)
    federation.close()
    assert gap(model, federation.merged()) < 1e-4


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="half of a start that has doubled looks right")
def test_a_checkpoint_that_has_doubled_its_start_is_refused_at_half_the_alpha(federation, site, tmp_path):
    fit(site.pull(rank=4, alpha=8), tmp_path / "first", 5)
    site.push(tmp_path / "trained", examples=1)
    federation.close()
    fit(site.pull(rank=4, alpha=8), tmp_path / "out", 5)
    fit(site.pull(rank=4, alpha=4), tmp_path / "out", 6, resume=True)
    with pytest.raises(Refused):
        site.push(tmp_path / "trained", examples=1)


@pytest.mark.xfail(strict=True, raises=Refused, reason="a start that has doubled looks like one resumed")
def test_right_training_passes_after_a_second_pull_with_a_higher_alpha(federation, site, tmp_path):
    fit(site.pull(rank=4, alpha=8), tmp_path / "first", 5)
    site.push(tmp_path / "trained", examples=1)
    federation.close()
    site.pull(rank=4, alpha=8)
    fit(site.pull(rank=4, alpha=12), tmp_path / "out", 5)
    assert site.push(tmp_path / "trained", examples=1).round == 2


def test_a_learner_that_is_restarted_with_another_alpha_refuses_its_checkpoint(federation):
    killed = federation.learner("site", rank=4, alpha=8)
    for round in killed.rounds(2):
        train(killed, round)
        if round.number == 2:
            saved = checkpoint(round)
            break
        round.push(examples=1)
        federation.close()
    learner = federation.learner("site", rank=4, alpha=16, exact=True)
    round = next(learner.rounds())
    set_peft_model_state_dict(round.model, saved)
    with pytest.raises(Refused, match="multiply what earlier rounds taught by 2"):
        round.push(examples=1)
    learner = federation.learner("site", rank=4, alpha=8, exact=True)
    round = next(learner.rounds())
    train(learner, round)
    assert round.push(examples=1).round == 2
    federation.close()
    assert gap(learner.model, federation.merged()) < 1e-4


def test_a_folder_that_vanishes_beside_the_adapter_does_not_fail_the_push(tmp_path, monkeypatch):
    for name in ("adapter", "another-programs"):
        (tmp_path / name).mkdir()
    scandir, scanned = os.scandir, []

    def scandir_too_late(path):
        if str(path).endswith("another-programs"):
            scanned.append(os.rmdir(path))
        return scandir(path)

    monkeypatch.setattr(os, "scandir", scandir_too_late)
    check_not_resumed(tmp_path / "adapter", SimpleNamespace(pulls=[SimpleNamespace(version=1, at_ns=1)]), 1)
    assert scanned


def from_the_pulled_config(site, rank, out, steps=5, rate=1e-4, loaded=None):
    start = site.pull(rank=rank)
    base, config = AutoModelForCausalLM.from_pretrained(start.base), LoraConfig.from_pretrained(start.adapter)
    torch.manual_seed(42)
    model = get_peft_model(base, config)
    if loaded:
        pulled = load_file(start.adapter / "adapter_model.safetensors")
        set_peft_model_state_dict(model, {key: value for key, value in pulled.items() if loaded in key})
    optimizer = torch.optim.AdamW(model.parameters(), rate)
    for _ in range(steps):
        model(input_ids=TOKENS, labels=TOKENS).loss.backward()
        optimizer.step()
        optimizer.zero_grad()
    model.save_pretrained(out)
    return out


@pytest.mark.parametrize(("steps", "rate"), [(5, 1e-4), (30, 5e-3)])
def test_factors_that_are_drawn_from_one_seed_in_each_round_are_refused(federation, site, tmp_path, steps, rate):
    site.push(from_the_pulled_config(site, 8, tmp_path / "trained", steps, rate), examples=1)
    federation.close()
    again = from_the_pulled_config(site, 8, tmp_path / "trained", steps + 1, rate)
    for vouched in (False, True):
        with pytest.raises(Refused, match="made afresh"):
            site.push(again, examples=1, assume_start=vouched)


def test_so_are_those_of_a_site_that_has_sent_nothing_before(federation, site, tmp_path):
    site.push(from_the_pulled_config(site, 8, tmp_path / "trained"), examples=1)
    federation.close()
    new = Site(federation.url, federation.token("new"), federation.folder / "new")
    with pytest.raises(Refused, match="made afresh"):
        new.push(from_the_pulled_config(new, 8, tmp_path / "again", 6), examples=1, assume_start=True)


@pytest.mark.parametrize("loaded", ["mlp", "self_attn"])
def test_a_workspace_knows_its_draw_beside_matrices_that_were_loaded(federation, site, tmp_path, loaded):
    site.push(from_the_pulled_config(site, 8, tmp_path / "trained", 30, 5e-3, loaded), examples=1)
    federation.close()
    with pytest.raises(Refused, match="fresh adapter that this site had for round 1"):
        site.push(from_the_pulled_config(site, 8, tmp_path / "trained", 31, 5e-3, loaded), examples=1)
    fit(site.pull(rank=8), tmp_path / "out", 3)
    assert site.push(tmp_path / "trained", examples=1).round == 2


UNSAMPLED = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only the first layers are sampled")


@pytest.mark.parametrize(
    ("rank", "layers"), [(8, None), pytest.param(16, [1], marks=UNSAMPLED)], ids=["all layers", "the second"]
)
def test_a_pulled_checkpoint_is_refused_at_rank_0_with_fewer_targets(
    federation, site, tmp_path, monkeypatch, rank, layers
):
    monkeypatch.setattr("exactmerge.client.site.earlier.SAMPLED_VALUES", 1)  # One matrix, as in a wide model.
    fit(site.pull(rank=rank), tmp_path / "out", 3)
    site.push(tmp_path / "trained", examples=1)
    federation.close()
    base = AutoModelForCausalLM.from_pretrained(site.pull(rank=0).base)
    model = get_peft_model(base, LoraConfig(r=rank, target_modules=["q_proj", "v_proj"], layers_to_transform=layers))
    model(input_ids=TOKENS, labels=TOKENS).loss.backward()
    torch.optim.AdamW(model.parameters(), 1e-4).step()
    model.save_pretrained(tmp_path / "fresh")
    set_peft_model_state_dict(model, load_file(tmp_path / "trained/adapter_model.safetensors"))
    model.save_pretrained(tmp_path / "resumed")
    with pytest.raises(Refused, match="pulled at version 0"):
        site.push(tmp_path / "resumed", examples=1)
    assert site.push(tmp_path / "fresh", examples=1).round == 2


@pytest.mark.parametrize("was_fresh", [False, True])
def test_a_checkpoint_is_refused_after_a_change_between_a_pulled_and_a_fresh_adapter(federation, was_fresh):
    learner = federation.learner("site", rank=8, fresh=was_fresh)
    rounds = learner.rounds(2)
    train(learner, round := next(rounds))
    saved = checkpoint(round)
    round.push(examples=1)
    federation.close()
    learner.fresh = not was_fresh
    set_peft_model_state_dict((round := next(rounds)).model, saved)
    train(learner, round)
    with pytest.raises(Refused, match="resume"):
        round.push(examples=1)
    learner.load_newest()
    train(learner, round)
    assert round.push(examples=1).round == 2
