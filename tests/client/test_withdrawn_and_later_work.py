"""Where work from before a withdrawal meets work from after it, or a round is repeated."""

import shutil

import pytest

from exactmerge import Refused
from tests.client.common.carry import step
from tests.client.federation import WEIGHTS, Federation


def push(federation, name, rank=4):
    (site := federation.site(name)).push(federation.train(site.pull(rank=rank)), 10)


def test_a_checkpoint_from_before_a_withdrawal_is_refused_though_it_was_resumed_on_a_later_pull(cluster, tmp_path):
    federation = Federation(cluster, tmp_path, allow_unverified=True)
    checkpoint = federation.train((site := federation.site()).pull(rank=4))
    site.withdraw()
    resumed = federation.train(site.pull(rank=4))
    shutil.copy(checkpoint / WEIGHTS, resumed / WEIGHTS)  # A Trainer resumes the weights, and keeps its own config.
    with pytest.raises(Refused, match="withdrawn records"):
        site.push(resumed, 1)


def test_late_work_from_after_a_withdrawal_is_carried_past_the_withdrawn_upload(cluster, tmp_path):
    federation = Federation(cluster, tmp_path)
    (site := federation.site()).pull(4)
    site.push(step(site, 0), 1), site.withdraw(), site.pull(4)
    late = step(site, 1)
    federation.advance()
    with pytest.raises(Refused) as refusal:
        site.push(late, 1)
    assert refusal.value.code == "round_closed"
    start = site.pull(4, carry=late)
    assert start.carried.state == "late" and site.push(start.adapter, 1).round == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a round is compared only with its own model's")
def test_a_round_that_an_heir_repeats_without_one_site_is_held(cluster, tmp_path):
    federation = Federation(cluster, tmp_path, min_sites=3, allow_unverified=True)
    admin, old = federation.admin, federation.model
    for name in "abcd":
        push(federation, name)
    federation.close(), admin.revoke_token(old, "d")
    federation.model = f"{old}-heir"
    admin.create_model(federation.model, federation.base, min_sites=3, allow_unverified=True)
    admin.take_over_sites(federation.model, old)
    for name in "abc":
        push(federation, name)
    assert not federation.close().published


def test_an_earlier_request_shows_no_version_that_is_held_for_an_exposure(cluster, tmp_path):
    federation = Federation(cluster, tmp_path, min_sites=3, hold=True, accept_exposure=True, allow_unverified=True)
    for name, rank in zip("abc", (4, 4, 8), strict=True):
        push(federation, name, rank)
    federation.close(), federation.admin.request_scores(federation.model, "held", ["b"])
    federation.admin.set_policy(federation.model, accept_exposure=False)
    assert not federation.site("b").latest().asked
    for version in ("held", 1):
        with pytest.raises(Refused):
            federation.site("b").pull(rank=4, version=version)
    federation.admin.set_policy(federation.model, accept_exposure=True)
    assert federation.site("b").pull(rank=4, version="held").version == 1
