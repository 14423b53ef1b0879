"""An upload that counts is never called refused, and `check` foresees the refusal of one that would count twice."""

import json

import pytest
from safetensors.numpy import load_file, save_file

from exactmerge import Factors, Refused
from tests.client.common.careless import curl, moved
from tests.client.common.vouched_repeats import finding, unstamp
from tests.client.common.wrong_starts import fresh_factors, push_fresh
from tests.client.federation import CONFIG, WEIGHTS, weights
from tests.ops.tools import until

VOUCHED = "&version=1&assume_start=true"


def test_a_repeat_without_the_sites_word_gets_its_receipt(federation):
    site = federation.site()
    for seed in (1, 2):
        push_fresh(site, seed)
        federation.close()
    stamp = site.fetch().stamp(0)
    federation.admin.set_policy(federation.model, allow_unverified=False)
    with pytest.raises(Refused, match="no proof"):
        push_fresh(site, 1, 1.5)
    receipt = push_fresh(site, 1, 1.5, assume_start=True)
    assert push_fresh(site, 1, 1.5) == receipt
    with pytest.raises(Refused):
        push_fresh(site, 1, 1.6)
    federation.close()
    drawn = fresh_factors(1)[0]
    assert site.push_factors([Factors(1.5 * drawn.b, drawn.a, 1.0, 0), None, None, None], 1, stamp) == receipt


def test_a_form_that_was_vouched_for_is_known_without_that_by_either_route(federation):
    federation.advance()
    site = federation.site()
    rebuilt = federation.train(start := site.pull(rank=4))
    (rebuilt / CONFIG).write_text(json.dumps(json.loads((rebuilt / CONFIG).read_text()) | {"revision": None}))
    other, query = moved(rebuilt, "unsent", 1, 1e-4), "&version=1&rank=4"
    assert curl(federation, rebuilt, query)["outcome"] == "refused"
    receipt = curl(federation, rebuilt, f"{query}&assume_start=true&again=1")
    for is_open in (True, False):
        assert curl(federation, rebuilt, query) == receipt
        assert site.push(rebuilt, 1, start).upload == receipt["upload"]
        assert "no stamp" in str(curl(federation, other, query))
        with pytest.raises(Refused, match="no stamp"):
            site.push(other, 1, start)
        if is_open:
            federation.close()


def test_a_form_that_states_no_start_is_known_by_its_file(federation):
    federation.advance()
    rebuilt, query = federation.train(federation.site().pull(rank=4)), "&version=1&rank=4&assume_start=true"
    (rebuilt / CONFIG).write_text(json.dumps(json.loads((rebuilt / CONFIG).read_text()) | {"revision": None}))
    assert curl(federation, rebuilt)["code"] == "wrong_start"
    assert curl(federation, rebuilt, query).get("code") == "refused_before"  # as an attempt that was held up
    receipt = curl(federation, rebuilt, f"{query}&again=2")
    assert receipt["round"] == 2 and curl(federation, rebuilt) == receipt
    (rebuilt / CONFIG).write_text(json.dumps(json.loads((rebuilt / CONFIG).read_text()) | {"lora_alpha": 3}))
    assert curl(federation, rebuilt).get("outcome") == "refused"


def test_a_push_that_was_refused_as_moved_does_not_count_once_the_site_is_back(federation, tmp_path):
    trained = federation.train(start := (site := federation.site()).pull(rank=4))
    admin, heir = federation.admin, f"{federation.model}-2"
    admin.create_model(heir, base=start.base, max_rank=8)
    admin.take_over_sites(heir, federation.model)
    assert curl(federation, trained)["code"] == "moved"
    admin.take_over_sites(federation.model, heir, accept_differences=True)
    assert curl(federation, trained).get("code") == "refused_before"
    assert site.push(trained, 1, start).round == 1


@pytest.mark.parametrize("is_closed", [False, True])
def test_a_push_that_counted_is_not_called_refused_after_a_take_over(federation, is_closed):
    start = (site := federation.site()).pull(rank=4)
    trained, unsent = federation.train(start), federation.train(start)
    receipt = site.push(trained, 1)
    if is_closed:
        federation.close()
    federation.admin.create_model(heir := f"{federation.model}-2", base=start.base, max_rank=8)
    federation.admin.take_over_sites(heir, federation.model)
    for step in (lambda: None, site.follow, lambda: site.pull(rank=4)):
        step()
        assert site.push(trained, 1) == receipt
        for adapter, examples in ((unsent, 1), (trained, 2)):
            with pytest.raises(Refused):
                site.push(adapter, examples)
    assert site.push(federation.train(site.pull(rank=4)), 1).model == heir
    federation.admin.take_over_sites(federation.model, heir, accept_differences=True)
    for begun in (start, None):
        assert site.push(trained, 1, begun) == receipt


def test_a_form_that_counted_gets_its_receipt_after_a_take_over(federation):
    federation.advance()
    trained = federation.train(start := (site := federation.site()).pull(rank=4))
    receipt = curl(federation, trained)
    federation.admin.create_model(heir := f"{federation.model}-2", base=start.base, max_rank=8)
    federation.admin.take_over_sites(heir, federation.model)
    assert site.push(trained, 1).upload == receipt["upload"]
    federation.model, left = heir, federation.model
    assert curl(federation, trained) == receipt
    federation.admin.delete_model(left, start.stamp.model_id)
    assert curl(federation, trained)["code"] == "forgotten"


def test_a_form_that_was_vouched_for_and_set_aside_is_told_so_without_that(federation):
    federation.advance()
    rebuilt, query = federation.train(federation.site().pull(rank=4)), "&version=1&rank=4"
    (rebuilt / CONFIG).write_text(json.dumps(json.loads((rebuilt / CONFIG).read_text()) | {"revision": None}))
    assert curl(federation, rebuilt, f"{query}&assume_start=true")["round"] == 2
    federation.admin.exclude(federation.model, ["a"])
    assert curl(federation, rebuilt, query)["code"] == "set_aside"
    federation.admin.rollback(federation.model, 1, wait=True)
    federation.advance()
    assert curl(federation, rebuilt, query)["code"] == "set_aside"


def test_a_form_that_counted_gets_its_receipt_from_a_workspace_that_has_pulled_since(federation):
    federation.advance()
    site = federation.site()
    trained = federation.train(site.pull(rank=4))
    other, receipt = moved(trained, "unsent", 1, 1e-4), curl(federation, trained)
    for is_open in (True, False, False):
        site.pull(rank=2)
        assert site.push(trained, 1).upload == receipt["upload"]
        for adapter, examples in [(other, 1), (trained, 2)]:
            with pytest.raises(Refused, match="started from"):
                site.push(adapter, examples)
        if not is_open:
            site.push(federation.train(site.pull(rank=4)), 1)
        federation.close()


def test_so_does_one_without_a_stamp(federation):
    federation.advance()
    site = federation.site()
    trained = federation.train(site.pull(rank=4))
    (trained / CONFIG).write_text(json.dumps(json.loads((trained / CONFIG).read_text()) | {"revision": None}))
    receipt = curl(federation, trained, "&version=1&rank=4&assume_start=true")
    assert receipt["round"] == 2
    federation.close()
    site.pull(rank=4)
    assert site.push(trained, 1).upload == receipt["upload"]


@pytest.mark.parametrize("rank", [0, 4])
def test_and_so_it_does_after_later_uploads(federation, rank):
    federation.advance()
    site = federation.site()
    unstamp(trained := federation.train(site.pull(rank=rank), fresh_rank=None if rank else 2))
    other, receipt = moved(trained, "unsent", 1, 1e-4), curl(federation, trained, f"{VOUCHED}&rank={rank}")
    for _ in range(2):
        federation.close()
        site.push(federation.train(site.pull(rank=4)), 1)
        assert site.push(trained, 1).upload == receipt["upload"]
        for adapter, examples in [(other, 1), (trained, 2)]:
            with pytest.raises(Refused, match=r"no stamp|pulled at rank"):
                site.push(adapter, examples)


def test_the_search_files_no_refusal_and_is_not_misled_by_an_excluded_upload(federation):
    federation.advance()
    site = federation.site()
    first = federation.train(site.pull(rank=0), fresh_rank=2)
    receipt = curl(federation, first, f"{VOUCHED}&rank=0")
    for _ in range(3):
        federation.close()
        site.push(federation.train(site.pull(rank=4)), 1)
    with pytest.raises(Refused, match="already"):
        site.push(federation.train(site.pull(rank=0), fresh_rank=2), 1)
    assert [(each.round, each.code) for each in site.refusals()] == [(5, "duplicate")]
    federation.admin.exclude(federation.model, ["a"])
    federation.advance()
    site.pull(rank=4)
    assert site.push(first, 1).upload == receipt["upload"]


@pytest.mark.parametrize(("has_stamp", "pushes_on"), [(True, False), (False, False), (True, True), (False, True)])
def test_and_once_its_start_has_expired(federation, has_stamp, pushes_on):
    federation.admin.set_policy(federation.model, keep_versions=2, keep_uploads=0)
    federation.advance()
    site = federation.site()
    trained = federation.train(site.pull(rank=4))
    if not has_stamp:
        unstamp(trained)
    other, receipt = moved(trained, "unsent", 1, 1e-4), curl(federation, trained, f"{VOUCHED}&rank=4")
    federation.close()
    for _ in range(4):
        later = site if pushes_on else federation.site("b")
        later.push(federation.train(later.pull(rank=4)), 1)
        federation.close()
    until(lambda: {1, 2}.isdisjoint(site.latest().kept), "the versions to expire")
    site.pull(rank=4)
    assert site.push(trained, 1).upload == receipt["upload"]
    with pytest.raises(Refused):
        site.push(other, 1)


@pytest.mark.parametrize("has_expired", [False, True])
def test_and_with_extras(federation, has_expired):
    federation.model, norm = f"{federation.model}-extras", "model.norm.weight"
    policy = {"min_sites": 1, "allow_unverified": True, "keep_versions": 2 if has_expired else 9, "keep_uploads": 0}
    federation.admin.create_model(federation.model, base=federation.base, extras=["norm"], **policy)

    def train(site):
        trained = federation.train(start := site.pull(rank=4))
        extra = {f"base_model.model.{norm}": (weights(start.base)[norm] + 1e-3).astype("f4")}
        save_file(load_file(trained / WEIGHTS) | extra, trained / WEIGHTS)
        return trained

    site, other = federation.site(), federation.site("b")
    for version in range(6):
        if version == 1:
            receipt = curl(federation, trained := train(site), f"{VOUCHED}&rank=4")
        else:
            other.push(train(other), 1)
        federation.close()
    until(lambda: (1 not in site.latest().kept) == has_expired, "the start to expire")
    site.pull(rank=4)
    assert site.push(trained, 1).upload == receipt["upload"]


def test_check_knows_the_last_upload_again(federation):
    site = federation.site()
    site.push(first := federation.train(site.pull(rank=0), fresh_rank=2), examples=1)
    assert finding(federation, site, first).state == "warning"
    federation.close()
    site.pull(rank=0)
    found = finding(federation, site, again := moved(first, "again", 1, 0))
    assert (found.state, "already pushed in round 1" in found.message) == ("failed", True)
    assert site.push(again, examples=1).round == site.latest().receipt.round == 1
    assert finding(federation, site, moved(first, "anew", 0, 1e-2)).state == "ok"


def test_check_knows_an_adapter_that_the_folder_sent_as_another_site(federation):
    one, other = federation.site("a", folder="both"), federation.site("b", folder="both")
    one.push(trained := federation.train(one.pull(rank=4)), examples=1)
    assert "already sent this adapter as site" in finding(federation, other, trained).message


def test_an_adapter_that_was_never_sent_is_refused_though_its_round_is_forgotten(federation):
    federation.admin.set_policy(federation.model, keep_versions=2, keep_uploads=0)
    site = federation.site()
    stale = federation.train(site.pull(rank=4))
    for _ in range(12):
        site.push(federation.train(site.pull(rank=4)), 1)
        federation.close()
    site.pull(rank=4)
    with pytest.raises(Refused, match="started from"):
        site.push(stale, 1)
