"""Adapters that would count an update twice, erase earlier rounds, or bring back one that was undone."""

import json
import shutil

import numpy as np
import pytest
from safetensors.numpy import load_file, save_file

from exactmerge import Factors, Refused
from tests.client.common.careless import curl
from tests.client.common.wrong_starts import fresh_factors
from tests.client.federation import CONFIG, WEIGHTS, Federation, distance, weights


def test_fresh_factors_from_memory_count_once(federation):
    site = federation.site()
    for seed in (1, 2):
        site.push_factors(fresh_factors(seed), 1, site.fetch().stamp(0))
        federation.close()
    for is_vouched in (False, True):
        with pytest.raises(Refused, match="already accepted"):
            site.push_factors(fresh_factors(1), 1, site.fetch().stamp(0), assume_start=is_vouched)
    assert federation.admin.model_status(federation.model).accepted == 0


def test_no_change_may_be_sent_on_purpose_in_every_round(federation):
    site, nothing = federation.site(), [Factors(np.zeros((96, 1), "f4"), np.ones((1, 96), "f4"), 1.0, 0), *[None] * 3]
    for number in (1, 2):
        assert site.push_factors(nothing, 1, site.fetch().stamp(0), assume_start=True).round == number
        federation.close()


def test_factors_from_memory_do_not_drop_part_of_their_start_unasked(federation):
    federation.advance()
    site = federation.site()
    version = site.fetch()
    head = version.head(0)
    records = [Factors(head.b[:, :2].astype("f4") + 1e-4, head.a[:2].astype("f4"), 1.0, 8), None, None, None]
    with pytest.raises(Refused, match="their start has rank 8"):
        site.push_factors(records, 1, version.stamp(8))
    assert site.push_factors(records, 1, version.stamp(8), assume_start=True).round == 2


@pytest.mark.parametrize("undo", ["rollback", "discard"])
def test_an_update_that_was_undone_does_not_return_with_its_checkpoint(federation, undo):
    federation.advance()
    site, restored = federation.site(), weights(federation.export(dtype="float64"))
    site.push(checkpoint := federation.train(site.pull(rank=16)), examples=1)
    if undo == "rollback":
        federation.close()
        federation.admin.rollback(federation.model, 1)
    else:
        federation.admin.discard_round(federation.model)
    start = site.pull(rank=16)
    assert distance(weights(federation.export(dtype="float64")), restored) == 0
    factors = load_file(checkpoint / WEIGHTS)
    save_file({key: values * np.float32(1.001) for key, values in factors.items()}, checkpoint / WEIGHTS)
    shutil.copy(start.adapter / CONFIG, checkpoint)
    with pytest.raises(Refused, match="descend from version 1,"):
        site.push(checkpoint, examples=1, assume_start=True)
    assert "descend from version 1," in str(curl(federation, checkpoint))
    assert site.push(federation.train(start), examples=1).round == start.version + 1


def test_a_checkpoint_shows_its_version_when_neither_cluster_nor_workspace_has_that(cluster, tmp_path):
    federation = Federation(cluster, tmp_path, max_rank=16, keep_versions=2)
    federation.advance(step=1e-2)
    checkpoint = federation.train(federation.site(folder="lost").pull(rank=8), 1e-4)
    federation.advance(3, step=1e-5)
    site = federation.site()
    shutil.copy(site.pull(rank=8).adapter / CONFIG, checkpoint)
    with pytest.raises(Refused, match="descend from version 1,"):
        site.push(checkpoint, examples=1)


def test_matrices_that_no_round_has_trained_do_not_excuse_another_scale(federation):
    first, site = federation.site("first"), federation.site()
    first.push(federation.train(first.pull(rank=4, targets=["v_proj"])), examples=1)
    federation.close()
    trained = federation.train(site.pull(rank=4), 1e-5)
    config = json.loads((trained / CONFIG).read_text())
    (trained / CONFIG).write_text(json.dumps(config | {"lora_alpha": 4 * config["lora_alpha"]}))
    with pytest.raises(Refused, match="would multiply what earlier rounds taught by 4"):
        site.push(trained, examples=1)


def test_a_push_that_is_repeated_from_a_new_folder_gets_its_receipt(federation):
    federation.advance()
    site, anew = federation.site(), federation.site(folder="anew")
    receipt = site.push(trained := federation.train(site.pull(rank=0), fresh_rank=4), examples=1)
    anew.pull(rank=0)
    assert anew.push(trained, examples=1) == receipt


@pytest.mark.parametrize("fate", ["discarded", "rolled back", "counted", "rolled back and forward"])
def test_the_same_training_may_be_vouched_for_only_if_its_upload_was_left_out(federation, fate):
    site, admin = federation.site(), federation.admin
    trained = load_file((first := federation.train(site.pull(rank=0), fresh_rank=2)) / WEIGHTS)
    site.push(first, examples=1)
    if fate == "discarded":
        admin.discard_round(federation.model, round=1)
    else:
        federation.close()
        for version in {"rolled back": [0], "counted": [], "rolled back and forward": [0, 1]}[fate]:
            admin.rollback(federation.model, version)
    again = federation.train(start := site.pull(rank=0), fresh_rank=2)
    save_file(trained, again / WEIGHTS)
    if fate in ("discarded", "rolled back"):
        with pytest.raises(Refused, match="already accepted"):
            site.push(again, examples=1)
        assert site.push(again, examples=1, assume_start=True).round == start.version + 1
    else:
        assert [site.push(again, examples=1, assume_start=each).round for each in (False, True)] == [1, 1]
        with pytest.raises(Refused, match=r"change the seed$"):
            site.push(again, examples=2, assume_start=True)
        assert site.latest().receipt.round == 1


def test_a_fresh_adapter_is_no_cover_for_the_site_that_alone_trains_the_top_components(federation):
    federation.advance(step=1e-2)
    for name, rank in (("top", 8), ("low", 2)):
        site = federation.site(name)
        site.push(federation.train(site.pull(rank=rank)), examples=1)
    site = federation.site("fresh")
    fresh = federation.train(site.pull(rank=8))
    factors = load_file(fresh / WEIGHTS)
    fresh, random = federation.train(site.pull(rank=0), fresh_rank=8), np.random.default_rng(5)
    config = json.loads((fresh / CONFIG).read_text()) | {"target_modules": ["q_proj", "v_proj"]}
    (fresh / CONFIG).write_text(json.dumps(config))
    save_file({key: random.normal(0, 1e-3, each.shape).astype("f4") for key, each in factors.items()}, fresh / WEIGHTS)
    site.push(fresh, examples=1)
    assert "top" in federation.admin.round_report(federation.model).exposed


def test_a_start_has_the_same_bytes_whatever_scale_its_workspace_pulled_before(federation):
    federation.advance(step=1e-2)
    site = federation.site()
    site.pull(rank=8, alpha=16)
    again, first = (one.pull(rank=8, alpha=32) for one in (site, federation.site(folder="other")))
    assert (again.adapter / WEIGHTS).read_bytes() == (first.adapter / WEIGHTS).read_bytes()


def test_a_scale_may_be_a_numpy_number(federation):
    federation.advance()
    site = federation.site()
    assert site.push(federation.train(site.pull(rank=4, alpha=4 * np.sqrt(3))), examples=1).round == 2
