"""Open bugs where work from before a withdrawal meets work from after it, or a round is repeated."""

import shutil

import pytest

from exactmerge import Refused
from tests.client.common.carry import step
from tests.client.federation import WEIGHTS, Federation


def push(federation, name, rank=4):
    (site := federation.site(name)).push(federation.train(site.pull(rank=rank)), 10)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the new pull's stamp vouches for resumed weights")
def test_a_checkpoint_from_before_a_withdrawal_is_refused_though_it_was_resumed_on_a_later_pull(cluster, tmp_path):
    federation = Federation(cluster, tmp_path, allow_unverified=True)
    checkpoint = federation.train((site := federation.site()).pull(rank=4))
    site.withdraw()
    resumed = federation.train(site.pull(rank=4))
    shutil.copy(checkpoint / WEIGHTS, resumed / WEIGHTS)  # A Trainer resumes the weights, and keeps its own config.
    with pytest.raises(Refused):
        site.push(resumed, 1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the withdrawn upload's receipt is taken for this work's")
def test_late_work_from_after_a_withdrawal_is_carried_past_the_withdrawn_upload(cluster, tmp_path):
    federation = Federation(cluster, tmp_path)
    (site := federation.site()).pull(4)
    site.push(step(site, 0), 1), site.withdraw(), site.pull(4)
    late = step(site, 1)
    federation.advance()
    assert site.pull(4, carry=late).carried.state == "late"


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


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only a new request is checked for exposure")
def test_an_earlier_request_shows_no_version_that_is_held_for_an_exposure(cluster, tmp_path):
    federation = Federation(cluster, tmp_path, min_sites=3, hold=True, accept_exposure=True, allow_unverified=True)
    for name, rank in zip("abc", (4, 4, 8), strict=True):
        push(federation, name, rank)
    federation.close(), federation.admin.request_scores(federation.model, "held", ["b"])
    federation.admin.set_policy(federation.model, accept_exposure=False)
    with pytest.raises(Refused):
        federation.site("b").pull(rank=4, version="held")
