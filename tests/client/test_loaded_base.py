"""Every base has the same path, and an adapter that was trained on an earlier one is still refused."""

import os
from unittest import mock

import pytest

from exactmerge import Refused
from exactmerge.client.site.check import check
from tests.client.federation import weights

pytestmark = pytest.mark.usefixtures("notes_reads")


@pytest.fixture
def notes_reads(tmp_path):
    if os.statvfs(tmp_path).f_flag & os.ST_NOATIME:
        pytest.skip("this file system does not note reads")


def trained_through_the_path(federation, start):
    trained = federation.train(start, fresh_rank=None if start.adapter else 2)
    (trained / "README.md").write_text(f"---\nbase_model: {start.base}\n---\n")
    return trained


@pytest.mark.parametrize("rank", [0, 4])
def test_an_adapter_that_was_put_on_the_last_pulls_base_is_refused(federation, rank):
    site = federation.site()
    weights(site.pull(rank=rank).base)
    federation.advance()
    trained = trained_through_the_path(federation, site.pull(rank=rank))
    for _ in range(2):
        with pytest.raises(Refused, match="earlier base"):
            site.push(trained, examples=1)
        *_, finding = check(
            federation.urls[0], federation.tokens["a"], workspace=site.workspace.folder, adapter=trained
        )
        assert "earlier base" in finding.message
        if rank:
            site.pull(rank=rank)
    start = site.pull(rank=rank)
    weights(start.base)
    assert site.push(trained_through_the_path(federation, start), examples=1).round == 2


def test_a_base_that_no_pull_has_changed_may_stay_in_memory(federation):
    site = federation.site()
    weights(site.pull(rank=4).base)
    site.pull(rank=8)  # Nothing is learnt yet, so every rank has the same base.
    assert site.push(trained_through_the_path(federation, site.pull(rank=8)), examples=1).round == 1


def train_unnoticed(federation, start):
    """As through a mount that notes no reads."""
    before = {path: path.stat() for path in start.adapter.iterdir()}
    trained = trained_through_the_path(federation, start)
    for path, state in before.items():
        os.utime(path, ns=(state.st_atime_ns, state.st_mtime_ns))
    return trained


def test_a_trainer_whose_reads_are_not_noted_is_not_refused(federation):
    federation.advance()
    site = federation.site()
    assert site.push(train_unnoticed(federation, site.pull(rank=4)), examples=1).round == 2


def test_a_trainer_that_sees_only_the_base_through_such_a_mount_is_not_refused(federation):
    site = federation.site()
    for _ in range(2):
        federation.advance()
        assert site.push(trained_through_the_path(federation, site.pull(rank=4)), examples=1)


def test_a_pull_works_where_times_cannot_be_set(federation, monkeypatch):
    real = os.utime

    def utime(path, *given, **named):
        return mock.Mock(side_effect=PermissionError)() if given or "ns" in named else real(path, **named)

    site = federation.site()
    with monkeypatch.context() as share:
        share.setattr(os, "utime", utime)
        start = site.pull(rank=4)
    assert site.push(trained_through_the_path(federation, start), examples=1)


@pytest.mark.parametrize("leaves_links", [False, True])
def test_weights_that_were_removed_to_make_room_may_have_been_loaded(federation, leaves_links):
    site = federation.site()
    weights(site.pull(rank=4).base)
    federation.advance()
    weights((start := site.pull(rank=4)).base)
    trained = trained_through_the_path(federation, start)
    for path in list(start.base.glob("*.safetensors")):
        path.unlink()
        if leaves_links:
            path.symlink_to("wiped")
    site.pull(rank=4)
    assert site.push(trained, examples=1).round == 2


def test_a_trainer_whose_reads_are_not_noted_vouches_once_after_a_read_on_the_host(federation):
    site = federation.site()
    weights(site.pull(rank=0).base)
    for vouched in (True, False, False):
        federation.advance()
        assert site.push(trained_through_the_path(federation, site.pull(rank=0)), examples=1, assume_start=vouched)


def test_vouching_for_a_base_that_was_read_does_not_excuse_keeping_it(federation):
    site = federation.site()
    for vouched in (False, True):
        federation.advance()
        weights((start := site.pull(rank=0)).base)
        site.push(trained_through_the_path(federation, start), examples=1, assume_start=vouched)
    federation.close()
    with pytest.raises(Refused, match="earlier base"):
        site.push(trained_through_the_path(federation, site.pull(rank=0)), examples=1)


@pytest.mark.xfail(strict=True, raises=Refused, reason="it looks like a trainer that keeps the first base in memory")
def test_one_read_on_the_host_does_not_bar_a_trainer_whose_reads_are_not_noted(federation):
    site = federation.site()
    weights(site.pull(rank=0).base)
    for _ in range(2):
        federation.advance()
        start = site.pull(rank=0)
    assert site.push(trained_through_the_path(federation, start), examples=1)


@pytest.mark.xfail(strict=True, reason="PEFT saves only the base's path, so without access times nothing tells")
def test_an_earlier_base_is_refused_where_reads_are_not_noted(federation):
    site = federation.site()
    weights(site.pull(rank=4).base)
    federation.advance()
    with pytest.raises(Refused):
        site.push(train_unnoticed(federation, site.pull(rank=4)), examples=1)


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="the trainer's folder does not name the base by the usual path"
)
@pytest.mark.parametrize("card", ["resolved", "folded", "absent"])
def test_an_earlier_base_is_refused_however_the_card_names_it(federation, card):
    site = federation.site(folder="a folder with spaces")
    weights(first := site.pull(rank=4).base.resolve())
    federation.advance()
    trained = federation.train(start := site.pull(rank=4))
    if name := {"resolved": first, "folded": str(start.base).replace(" ", "\n  ", 1)}.get(card):
        (trained / "README.md").write_text(f"---\nbase_model: {name}\n---\n")
    with pytest.raises(Refused, match="earlier base"):
        site.push(trained, examples=1)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the note of a read goes with the deleted weights")
def test_an_earlier_base_is_refused_at_rank_0_after_its_weights_were_deleted(federation):
    site = federation.site()
    weights(base := site.pull(rank=0).base)
    federation.advance()
    (base / "model.safetensors").unlink()
    with pytest.raises(Refused, match="earlier base"):
        site.push(trained_through_the_path(federation, site.pull(rank=0)), examples=1)
