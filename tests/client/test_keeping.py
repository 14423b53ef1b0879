"""A site loses none of its own files, nor the spare copy of its upload, and a repeat learns what became of it."""

import os
import shutil
from pathlib import Path

import pytest

from exactmerge import ExactMergeError, Refused, Site, Unavailable
from exactmerge.client import files
from exactmerge.client.admin.backup import back_up, restore
from exactmerge.client.http import links
from exactmerge.client.site.check import check
from exactmerge.client.site.push import sending
from exactmerge.deploy.local import down, up
from tests.client.common.push import counted, kept
from tests.client.federation import WEIGHTS, Federation, contents
from tests.client.roles import auditor
from tests.drivers.programs import wait_until


def copied_with_links_followed(federation, urls=None, **options):
    federation.site().pull(rank=4)
    shutil.copytree(federation.folder / "a", federation.folder / "copy", copy_function=shutil.copy)
    return federation.site(urls=urls, folder="copy", **options)


def test_an_adapter_saved_in_a_copied_workspace_is_set_aside_whole(federation):
    site = copied_with_links_followed(federation)
    (site.workspace.adapter / WEIGHTS).write_bytes(b"trained")
    site.pull(rank=4)
    assert b"trained" in [path.read_bytes() for path in site.workspace.folder.glob(f"set-aside/*/adapter/{WEIGHTS}")]


def test_nothing_that_was_set_aside_is_replaced(federation):
    site = federation.site()
    start = site.pull(rank=4)
    earlier = site.workspace.folder / "set-aside" / start.base.resolve().parent.name / "base" / "notes"
    earlier.parent.mkdir(parents=True)
    earlier.write_text("first")
    (start.base / "notes").write_text("second")
    site.pull(rank=4)
    assert sorted(path.read_text() for path in site.workspace.folder.glob("set-aside/*/base/*")) == ["first", "second"]


def test_a_cut_pull_leaves_a_copied_workspace_its_start(federation, link):
    relay = link(federation.urls[0])
    site = copied_with_links_followed(federation, relay.url, patience_s=0.2)
    before = contents(site.workspace.base), contents(site.workspace.adapter)
    federation.advance()
    site.latest()
    relay.rule = lambda _, data: None if b"Range:" in data else data
    with pytest.raises(Unavailable):
        site.pull(rank=4)
    assert (contents(site.workspace.base), contents(site.workspace.adapter)) == before


def unusable_proxy(_):
    raise Refused("not a web proxy", "proxy")


@pytest.mark.parametrize("slip", ["proxy", "model", "cluster"])
def test_no_slip_deletes_the_copy_of_an_accepted_upload(federation, cluster, start_cluster, monkeypatch, slip):
    site = federation.site()
    trained = federation.train(site.pull(rank=4))
    receipt, before = site.push(trained, examples=1), kept(site)
    if slip == "proxy":
        with monkeypatch.context() as patch, pytest.raises(ExactMergeError) as raised:
            patch.setattr(links, "proxy_for", unusable_proxy)
            federation.site().push(trained, examples=1)
        assert raised.value.code == "unknown"
    elif slip == "model":
        further = Federation(cluster, federation.folder)
        further.advance()
        further.site().latest()
    else:
        second = Federation(start_cluster(nodes=1), federation.folder)
        second.admin.create_model(federation.model, base=federation.base)
        token = second.admin.add_site(federation.model, "a")
        with pytest.raises(Refused):
            Site(second.urls, token, site.workspace.folder).push(trained, examples=1)
    assert kept(site) == before
    assert site.push(trained, examples=1) == receipt
    federation.close()
    site.latest()
    assert kept(site) == []


def test_an_upload_that_an_earlier_release_kept_goes_when_its_round_is_published(federation):
    site = federation.site()
    receipt = site.push(federation.train(site.pull(rank=4)), examples=1)
    kept(site)[0].rename(site.workspace.outbox.folder / f"1.{receipt.upload}")
    site.latest()
    assert site.workspace.outbox.read(1, receipt.upload)
    federation.close()
    site.latest()
    assert kept(site) == []


def test_an_upload_is_durable_before_its_first_byte_leaves(federation, monkeypatch):
    site, synced, fsync, send = federation.site(), [], os.fsync, sending.send_pack
    trained = federation.train(site.pull(rank=4))

    def noting(descriptor):
        is_writable = os.lstat(f"/proc/self/fd/{descriptor}").st_mode & 0o200
        synced.append((os.fstat(descriptor).st_ino, bool(is_writable)))
        fsync(descriptor)

    def checked(*arguments):
        file, folder = (kept(site)[0].stat().st_ino, True), (site.workspace.outbox.folder.stat().st_ino, False)
        assert folder in synced[synced.index(file) :]
        return send(*arguments)

    monkeypatch.setattr(files.os, "fsync", noting)
    monkeypatch.setattr(sending, "send_pack", checked)
    assert site.push(trained, examples=1).round == 1


def test_a_repeat_in_another_coding_resends_a_lost_upload_or_says_that_it_cannot(start_cluster, tmp_path):
    federation = Federation(start_cluster(nodes=1), tmp_path, width=256, upload_tolerance=0.1)
    site, elsewhere = federation.site(), federation.site(folder="elsewhere")
    trained = federation.train(site.pull(rank=4))
    elsewhere.pull(rank=4)
    receipt = site.push(trained, examples=1)
    down(federation.cluster.dir)
    next(Path(federation.cluster.dir).rglob(f"blobs/*.{receipt.upload}")).unlink()
    up(federation.cluster.dir)
    wait_until(lambda: elsewhere.latest().resend, 60)
    with pytest.raises(Unavailable, match="has no copy of it"):
        elsewhere.push(trained, examples=1, exact=True)
    assert site.push(trained, examples=1, exact=True) == receipt
    assert not federation.admin.model_status(federation.model).lost
    assert len(kept(site)) == 1


@pytest.mark.parametrize("rank", [0, 4])
def test_the_repeat_of_a_push_that_counted_gets_its_receipt_after_a_pull(federation, rank):
    site = federation.site()
    trained = federation.train(site.pull(rank=rank), fresh_rank=None if rank else 4)
    receipt = site.push(trained, examples=1)
    federation.close()
    site.pull(rank=rank)
    assert site.push(trained, examples=1) == receipt
    with pytest.raises(Refused):
        site.push(trained, examples=2)
    assert counted(federation) == 0


def test_training_that_gives_an_undone_rounds_bytes_again_is_no_repeat(federation):
    site = federation.site()
    trained = federation.train(site.pull(rank=0), fresh_rank=4)
    site.push(trained, examples=1)
    federation.close()
    federation.admin.rollback(federation.model, 0)
    site.wait(after=1, timeout=120)
    site.pull(rank=0)
    again = shutil.copytree(trained, federation.folder / "again", copy_function=shutil.copy)
    with pytest.raises(Refused):
        site.push(again, examples=1)


def test_a_push_with_no_answer_is_refused_only_once_its_round_has_gone_on_without_it(federation, link):
    site, relay = federation.site(), link(federation.urls[0])
    trained = federation.train(site.pull(rank=4))
    relay.rule = lambda _, data: None if data.startswith(b"PUT") else data
    with pytest.raises(Unavailable):
        federation.site(urls=relay.url, patience_s=0.2).push(trained, examples=1)
    site.pull(rank=8)
    with pytest.raises(ExactMergeError) as raised:
        site.push(trained, examples=1)
    assert raised.value.code == "unknown"
    federation.advance()
    site.pull(rank=4)
    with pytest.raises(Refused):
        site.push(trained, examples=1)


def test_no_byte_of_a_push_without_noise_leaves_while_the_settings_name_an_epsilon(federation, link):
    relay, early = link(federation.urls[0]), federation.site("early")
    site, requests = federation.site(urls=relay.url), []
    trained, sent_early = federation.train(site.pull(rank=4)), federation.train(early.pull(rank=4))
    receipt = early.push(sent_early, examples=1)
    federation.admin.set_policy(federation.model, settings={"epsilon": 3})
    relay.rule = lambda _, data: requests.append(data[:4]) or data
    with pytest.raises(Refused, match="epsilon of 3"):
        site.push(trained, examples=1, metrics={"loss": 1.0})
    assert b"PUT " not in requests and kept(site) == []
    assert early.push(sent_early, examples=1) == receipt
    *_, finding = check(federation.urls, federation.tokens["a"], federation.cluster.ca, site.workspace.folder, trained)
    assert (finding.state, "epsilon of 3" in finding.message) == ("warning", True)
    assert site.push(trained, examples=1, metrics={"epsilon": 2.5}).round == 1


def test_a_lost_upload_from_before_an_epsilon_was_set_can_be_pushed_again_and_no_other(start_cluster, tmp_path):
    federation = Federation(start_cluster(nodes=1), tmp_path, width=256)
    site, elsewhere = federation.site(), federation.site(folder="elsewhere")
    receipt = site.push(trained := federation.train(site.pull(rank=4)), examples=1)
    other = federation.train(elsewhere.pull(rank=4))
    federation.admin.set_policy(federation.model, settings={"epsilon": 3})
    down(federation.cluster.dir)
    next(Path(federation.cluster.dir).rglob(f"blobs/*.{receipt.upload}")).unlink()
    up(federation.cluster.dir)
    wait_until(lambda: elsewhere.latest().resend, 60)
    with pytest.raises(Refused, match="epsilon of 3"):
        elsewhere.push(other, examples=1)
    assert elsewhere.push(trained, examples=1) == receipt
    assert not federation.admin.model_status(federation.model).lost


def test_a_push_is_coded_again_if_the_tolerance_is_lowered_on_its_way(cluster, tmp_path, monkeypatch):
    federation, send = Federation(cluster, tmp_path, upload_tolerance=0.1), sending.send_pack
    site = federation.site()

    def overtaken(*arguments):
        federation.admin.set_policy(federation.model, upload_tolerance=0.01)
        return send(*arguments)

    monkeypatch.setattr(sending, "send_pack", overtaken)
    assert 0 < site.push(federation.train(site.pull(rank=4)), examples=1).rounding_error <= 0.01
    assert len(kept(site)) == 1


def test_two_models_in_one_folder_keep_their_own_versions(federation, cluster):
    federation.advance(2)
    younger = Federation(cluster, federation.folder)
    first, second = federation.site(patience_s=0.2), younger.site(patience_s=0.2)
    start = first.pull(rank=4)
    trained = federation.train(start)
    second.latest()
    first.push(trained, examples=1, start=start)
    assert second.latest().version == 0


def test_a_model_is_still_known_to_be_behind_after_the_folder_was_used_for_another(federation, cluster):
    site = federation.site(patience_s=0.2)
    back_up(auditor(federation.admin), federation.folder / "backup")
    federation.advance()
    site.latest()
    Federation(cluster, federation.folder).site().latest()
    federation.admin.delete_model(federation.model, federation.admin.model_status(federation.model).id)
    restore(federation.admin, federation.folder / "backup")
    with pytest.raises(Unavailable) as raised:
        site.latest()
    assert raised.value.code == "behind"


@pytest.mark.parametrize("pulled", [True, False])
def test_another_model_never_sweeps_an_upload_that_an_earlier_release_kept(federation, pulled):
    site = federation.site()
    receipt = site.push(federation.train(site.pull(rank=4)), examples=1)
    workspace = site.workspace
    kept(site)[0].rename(workspace.outbox.folder / f"1.{receipt.upload}")
    if not pulled:  # as a Learner's folder is
        (workspace.folder / ".exactmerge/current").unlink()
    for _ in range(2):
        workspace.turn_to("f" * 64, "other")
        workspace.outbox.discard_published("other", 5)
    site.latest()
    assert workspace.outbox.read(1, receipt.upload)
