"""Every base has the same path, and an adapter that was trained on an earlier one is still refused."""

import contextlib
import json
import os
import shutil
from unittest import mock

import numpy as np
import pytest
from safetensors.numpy import load_file, save_file

from exactmerge import ExactMergeError, Refused
from exactmerge.checkpoints.whole import whole_factors
from exactmerge.client.site import loaded, opens
from exactmerge.client.site.check import check
from exactmerge.client.site.folding import Folding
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
@pytest.mark.parametrize("processes", [1, 2], indirect=True)
def test_an_adapter_that_was_put_on_the_last_pulls_base_is_refused(federation, rank, processes):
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


@pytest.fixture
def processes(request, monkeypatch):
    """With two, as on the command line, the one that pushes has not watched the files since the pull."""
    if request.param == 2:
        monkeypatch.setattr(opens, "watch", lambda *_: None)


def load_unnoticed(base):
    with open(os.open(base / "model.safetensors", os.O_RDONLY | os.O_NOATIME), "rb") as file:
        file.read()


def also_from_two_processes(raises, reason):
    marks = pytest.mark.xfail(strict=True, raises=raises, reason=reason)
    return pytest.mark.parametrize("processes", [1, pytest.param(2, marks=marks)], indirect=True)


@also_from_two_processes(Refused, "it looks like a trainer that keeps the first base in memory")
def test_one_read_on_the_host_does_not_bar_a_trainer_whose_reads_are_not_noted(federation, processes):
    site = federation.site()
    weights(site.pull(rank=0).base)
    for _ in range(2):
        federation.advance()
        load_unnoticed((start := site.pull(rank=0)).base)
    assert site.push(trained_through_the_path(federation, start), examples=1)


@also_from_two_processes(
    pytest.fail.Exception, "PEFT saves only the base's path, so without access times nothing tells"
)
def test_an_earlier_base_is_refused_where_reads_are_not_noted(federation, processes):
    site = federation.site()
    load_unnoticed(site.pull(rank=4).base)
    federation.advance()
    trained = train_unnoticed(federation, site.pull(rank=4))
    for _ in range(2):
        with pytest.raises(Refused, match="earlier base"):
            site.push(trained, examples=1)
        start = federation.site().pull(rank=4)
    load_unnoticed(start.base)
    assert site.push(train_unnoticed(federation, start), examples=1).round == 2


def test_opens_that_one_process_saw_do_not_count_against_a_push_from_another(federation, monkeypatch):
    site = federation.site()
    load_unnoticed(site.pull(rank=0).base)
    federation.advance()
    load_unnoticed((start := site.pull(rank=0)).base)
    monkeypatch.setattr(opens, "_watched", {})
    assert site.push(trained_through_the_path(federation, start), examples=1).round == 2


def test_a_pull_that_fails_is_not_taken_for_a_trainer_that_opened_the_base(federation, monkeypatch):
    site = federation.site()
    weights(site.pull(rank=4).base)
    federation.advance()
    trained = trained_through_the_path(federation, site.pull(rank=4))
    with monkeypatch.context() as full, pytest.raises(ExactMergeError):
        full.setattr(Folding, "finish", mock.Mock(side_effect=OSError))
        site.pull(rank=4)
    with pytest.raises(Refused, match="earlier base"):
        site.push(trained, examples=1)


@pytest.mark.parametrize("is_stale", [True, False])
def test_a_pull_that_fails_does_not_forget_which_base_was_opened(federation, monkeypatch, is_stale):
    def fail_to_pull():
        with monkeypatch.context() as full, pytest.raises(ExactMergeError):
            full.setattr(Folding, "finish", mock.Mock(side_effect=OSError))
            site.pull(rank=4)

    site = federation.site()
    load_unnoticed(site.pull(rank=4).base)
    federation.advance()
    fail_to_pull()
    trained = train_unnoticed(federation, start := site.pull(rank=4))
    if not is_stale:
        load_unnoticed(start.base)
    fail_to_pull()
    with pytest.raises(Refused, match="earlier base") if is_stale else contextlib.nullcontext():
        assert site.push(trained, examples=1).round == 2


@pytest.mark.parametrize("card", ["resolved", "folded", "absent", "in a container"])
def test_an_earlier_base_is_refused_however_the_card_names_it(federation, card):
    site = federation.site(folder="a folder with spaces")
    weights(first := site.pull(rank=4).base.resolve())
    federation.advance()
    trained = federation.train(start := site.pull(rank=4))
    names = {"resolved": first, "folded": str(start.base).replace(" ", "\n  ", 1), "in a container": "/mounted/base"}
    if name := names.get(card):
        (trained / "README.md").write_text(f"---\nbase_model: {name}\n---\n")
    with pytest.raises(Refused, match="earlier base"):
        site.push(trained, examples=1)


def test_an_earlier_base_is_refused_at_rank_0_after_its_weights_were_deleted(federation):
    site = federation.site()
    weights(base := site.pull(rank=0).base)
    federation.advance()
    (base / "model.safetensors").unlink()
    with pytest.raises(Refused, match="earlier base"):
        site.push(trained_through_the_path(federation, site.pull(rank=0)), examples=1)


def naming(trained, base):
    (trained / "README.md").write_text(f"---\nbase_model: {base}\n---\n")
    return trained


def test_a_resolved_path_shows_its_base_whatever_was_read(federation):
    federation.advance()
    site = federation.site()
    weights(earlier := site.pull(rank=4).base.resolve())
    federation.advance()
    other_rank, right = (site.pull(rank=rank).base.resolve() for rank in (2, 4))
    start = site.pull(rank=4)
    unmarked = earlier.parent.with_name("version-1-0123abcd") / "base"  # as 0.5.0 names a start
    for name in (earlier, other_rank, unmarked):
        with pytest.raises(Refused, match="another pull wrote"):
            site.push(naming(federation.train(start), name), examples=1)
    assert site.push(naming(federation.train(start), right), examples=1).round == 3


@pytest.mark.parametrize("rank", [0, 4])
@pytest.mark.parametrize("mount", ["read-only", "noatime"])
def test_deleting_the_weights_does_not_bar_a_trainer_whose_reads_are_not_noted(federation, monkeypatch, mount, rank):
    def pull():
        for path in site.workspace.base.glob("*.safetensors"):
            path.unlink()
        return site.pull(rank=rank)

    site = federation.site()
    if mount == "noatime":
        monkeypatch.setattr(loaded, "_was_read", lambda path: False if path.exists() else None)
        pull()
    for _ in range(2):
        federation.advance()
        assert site.push(trained_through_the_path(federation, pull()), examples=1)


@pytest.mark.parametrize("processes", [1, 2], indirect=True)
def test_a_base_that_was_read_before_the_last_one_must_be_read_again(federation, processes):
    federation.advance()
    site = federation.site()
    for rank in (8, 0):
        weights(site.pull(rank=rank).base)
    trained = trained_through_the_path(federation, start := site.pull(rank=8))
    with pytest.raises(Refused, match="earlier base"):
        site.push(trained, examples=1)
    weights(start.base)
    assert site.push(trained_through_the_path(federation, start), examples=1).round == 2


def create_anew(federation, **options):
    federation.model += "-anew"
    federation.admin.create_model(federation.model, base=federation.base, min_sites=1, max_rank=16, **options)


def test_a_pull_between_two_shards_is_seen_and_a_shard_that_no_round_changes_need_not_be_read(federation):
    tensors = load_file(federation.base / "model.safetensors")
    (federation.base / "model.safetensors").unlink()
    shards = {key: f"{key.split('.')[2] if 'layers' in key else 'rest'}.safetensors" for key in tensors}
    for name in set(shards.values()):
        save_file({key: tensors[key] for key in shards if shards[key] == name}, federation.base / name)
    (federation.base / "model.safetensors.index.json").write_text(json.dumps({"weight_map": shards}))
    create_anew(federation)
    site = federation.site()
    load_file(site.pull(rank=4).base / "0.safetensors")
    federation.advance()
    load_file(site.pull(rank=4).base / "1.safetensors")
    for _ in range(2):
        with pytest.raises(Refused, match="earlier base"):
            site.push(trained_through_the_path(federation, start := site.pull(rank=4)), examples=1)
    load_file(start.base / "0.safetensors")
    assert site.push(trained_through_the_path(federation, start), examples=1).round == 2


@pytest.mark.parametrize("held", ["in memory", "as a copy"])
def test_a_base_whose_biases_alone_are_stale_is_refused(federation, held):
    key = "model.layers.0.self_attn.q_proj.bias"
    tensors = load_file(federation.base / "model.safetensors") | {key: (zero := np.zeros(96, np.float32))}
    save_file(tensors, federation.base / "model.safetensors")
    create_anew(federation, extras=["bias"])
    site, other = federation.site(), federation.site("other")
    copy = shutil.copytree(site.pull(rank=4).base, federation.folder / "copy")
    weights(site.workspace.base)
    version = other.fetch()
    records = [whole_factors(spec, zero + 0.01, zero) if spec.whole else None for spec in version.layout.matrices]
    other.push_factors(records, 1, version.stamp(0))
    federation.close()
    trained = naming(federation.train(start := site.pull(rank=4)), start.base if held == "in memory" else copy)
    factors = load_file(trained / "adapter_model.safetensors") | {f"base_model.model.{key}": zero + 0.001}
    save_file(factors, trained / "adapter_model.safetensors")
    with pytest.raises(Refused, match="earlier base" if held == "in memory" else "bias is not the pulled one"):
        site.push(trained, examples=1)


def test_a_copy_that_cannot_be_compared_is_refused_if_nothing_has_read_the_base(federation):
    site = federation.site()
    weights(site.pull(rank=4).base)
    federation.advance()
    start = site.pull(rank=4)
    (copy := federation.folder / "copy").mkdir()
    (copy / "model.gguf").write_bytes(b"GGUF")
    with pytest.raises(Refused, match="earlier base"):
        site.push(naming(federation.train(start), copy), examples=1)
    weights(start.base)
    assert site.push(naming(federation.train(start), copy), examples=1).round == 2


def test_a_start_that_has_one_digest_for_its_whole_base_can_be_pushed_from_and_followed(federation):
    site = federation.site()
    record = (start := site.pull(rank=4)).base.resolve().parent / "start.json"
    record.write_text(json.dumps(json.loads(record.read_text()) | {"reads": {"base": "ab", "loaded": ["cd"]}}))
    assert site.push(trained_through_the_path(federation, start), examples=1).round == 1
    federation.close()
    assert site.pull(rank=4).version == 1
    assert not (site.workspace.folder / "set-aside").exists()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it looks like a base on a read-only mount")
def test_the_original_base_is_refused_where_the_adapter_has_no_card(federation):
    federation.advance()
    start = (site := federation.site()).pull(rank=4)
    weights(federation.base)
    with pytest.raises(Refused):
        site.push(federation.train(start), examples=1)


def test_another_way_to_the_pulled_files_is_no_copy(federation):
    """As a bind mount is. Comparing them would only show that they are themselves."""
    site = federation.site()
    base = site.pull(rank=4).base
    (view := federation.folder / "view").mkdir()
    (view / "model.safetensors").symlink_to(base / "model.safetensors")
    weights(view)
    federation.advance()
    start = site.pull(rank=4)
    with pytest.raises(Refused, match="earlier base"):
        site.push(naming(federation.train(start), view), examples=1)
    weights(view)
    assert site.push(naming(federation.train(start), view), examples=1).round == 2


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="neither a read nor an open says whose it was")
def test_an_earlier_base_is_refused_after_something_else_has_read_the_new_one(federation):
    site = federation.site()
    weights(site.pull(rank=4).base)
    federation.advance()
    shutil.copytree((start := site.pull(rank=4)).base, federation.folder / "backup")
    with pytest.raises(Refused):
        site.push(trained_through_the_path(federation, start), examples=1)
