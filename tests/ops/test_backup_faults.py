"""A backup saves all that it can, destroys nothing, and gets over faults of its own folder."""

import errno
import json
import os
import shutil
import signal
import time
from contextlib import suppress
from functools import partial
from pathlib import Path

import pytest
from msgspec.structs import replace

from exactmerge import Admin, ExactMergeError, Refused, Unavailable
from exactmerge.client import files
from exactmerge.client.admin.backup import back_up, prune, restore, restoring, restoring_log, snapshots, verify
from exactmerge.client.admin.backup.archive import Archive
from exactmerge.client.admin.backup.encrypted import read_key, unlocked
from exactmerge.client.admin.backup.store import Folder
from exactmerge.client.admin.backup.taking import facts_of
from exactmerge.deploy.local import down, up
from exactmerge.rounds.archive.backup import Backup
from tests.client.federation import Federation
from tests.client.roles import as_auditor, auditor
from tests.ops.common.backup import admin_of, push, replace_with_backup
from tests.ops.common.backup_faults import copies, hasty, spoil
from tests.ops.tools import recorded_sites, request, until
from tests.rounds.common.restoring import check_against_restored_head


@pytest.fixture
def federation(start_cluster, tmp_path):
    return Federation(start_cluster(nodes=1), tmp_path, max_rank=16)


@pytest.fixture
def folder(tmp_path):
    return tmp_path / "backup"


@pytest.mark.parametrize("where", ["in place", "on a new cluster"])
def test_a_cluster_that_went_back_takes_nothing_from_a_newer_snapshot(federation, folder, start_cluster, where):
    admin, model = federation.admin, federation.model
    admin.set_policy(model, keep_versions=1, keep_uploads=0)
    federation.advance()
    until(lambda: not admin.model_status(model).versions[-1].uploads_kept, "the round's uploads to expire")
    push(federation, "a")
    federation.site("b")
    back_up(auditor(admin), federation.folder / "early")
    push(federation, "b")
    admin.pin(model, 1), admin.cap_site(model, "a", 500), admin.rotate_token(model, "a"), admin.exclude(model, ["a"])
    admin.set_policy(model, hold=True)
    nightly, before = (
        back_up(auditor(admin), folder).snapshot,
        (admin.model_status(model), recorded_sites(admin, model)),
    )

    if where == "in place":
        admin.delete_model(model, before[0].id)
    else:
        federation.admin = admin = admin_of(cluster := start_cluster(nodes=1))
        federation.cluster = cluster
    restore(admin, federation.folder / "early", accept_exposure=True)
    assert admin.model_status(model).policy.hold == (where == "in place")
    admin.set_policy(model, hold=False)
    admin.close_round(model, wait=True, timeout=120)
    until(lambda: 1 not in admin.latest(model).kept, "version 1 to expire")
    later = back_up(auditor(admin), folder).snapshot
    assert prune(folder, keep=1).kept == [nightly, later]
    with pytest.raises(Refused, match="does not descend from the snapshot"):
        restore(admin, folder, snapshot=nightly, accept_exposure=True)
    assert restore(admin, federation.folder / "early", accept_exposure=True).restored == ()
    if where != "in place":
        for names in ([], [model]):
            with pytest.raises(Refused, match=f"rival histories.*{nightly}.*{later}"):
                restore(admin, folder, names, accept_exposure=True)

    replace_with_backup(federation, folder, nightly)
    if where != "in place":
        federation.admin.confirm_sites(model)
    after = federation.admin.model_status(model)
    assert recorded_sites(federation.admin, model) == before[1]
    for field in ("policy", "versions", "excluded", "accepted", "lost"):
        assert getattr(after, field) == getattr(before[0], field)


def test_a_backup_goes_on_from_a_cluster_that_was_restored_from_it(federation, folder, start_cluster):
    other = admin_of(start_cluster(nodes=1))
    back_up(auditor(federation.admin), folder)
    federation.advance()
    back_up(auditor(federation.admin), folder)
    restore(other, folder)
    last = back_up(other, folder)
    assert last.moved_bytes == 0 and restore(other, folder).snapshot == last.snapshot
    assert prune(folder, keep=1).kept == [last.snapshot]


def test_a_revoked_token_stays_dead_when_its_model_is_restored_in_place(federation, folder, caplog):
    gone, kept = federation.site("gone"), federation.site("kept")
    back_up(auditor(federation.admin), folder)
    federation.admin.revoke_token(federation.model, "gone")
    replace_with_backup(federation, folder)
    with pytest.raises(Refused):
        gone.whoami()
    assert kept.whoami() and "stay dead" in caplog.text
    back_up(auditor(federation.admin), folder)


def test_a_faulty_snapshot_does_not_replace_the_last_backup(federation, folder, monkeypatch):
    federation.advance()
    back_up(auditor(federation.admin), folder)
    get = federation.admin.transport.get

    async def without_version_0(path, kind):
        found = await get(path, kind)
        if kind is Backup:
            del found.models[0].versions[0]
        return found

    monkeypatch.setattr(federation.admin.transport, "get", without_version_0)
    with pytest.raises(Refused, match="not complete"):
        back_up(federation.admin, folder)
    assert verify(folder).versions == {federation.model: 1}


def test_all_else_is_saved_if_an_upload_is_lost_during_the_run_or_in_both_places(federation, folder):
    push(federation, "a")
    back_up(auditor(federation.admin), folder)
    push(federation, "b", "c")
    a, b, _ = (site.receipt.upload for site in federation.admin.sites(federation.model))
    for path in (*copies(federation, f"*.{a}"), *folder.glob(f"blobs/*.{a}"), *copies(federation, f"*.{b}")):
        spoil(path)
    taken = back_up(auditor(hasty(federation)), folder)
    assert taken.lost == verify(folder, taken.snapshot).lost == {federation.model: ["a", "b"]}
    assert list(snapshots(folder)[-1].backup.models[0].uploads) == ["a", "b", "c"]


@pytest.mark.parametrize("version", [1, 2])
def test_a_lost_version_does_not_keep_the_rest_from_being_saved(federation, folder, version):
    admin, model = federation.admin, federation.model
    push(federation, "a")
    back_up(auditor(admin), folder)
    admin.rotate_token(model, "a")
    federation.advance(2)
    admin.create_model("spare", federation.base)
    (saved,) = (saved for saved in admin.run(admin.transport.get("/v1/backup", Backup)).models if saved.name == model)
    spoil(*copies(federation, f"*.{saved.versions[version].blob}"))
    for _ in range(2):
        with pytest.raises(Unavailable, match=f"lacks version {version} of model {model}"):
            back_up(auditor(hasty(federation)), folder)
        assert verify(folder).versions == {model: 2 if version == 1 else 0, "spare": 0}


@pytest.mark.parametrize("harm", ["a flipped bit", "a bad sector", "a lost end", "a lost file"])
@pytest.mark.parametrize("is_checked", [False, True])
def test_a_damaged_blob_is_copied_again(federation, folder, monkeypatch, harm, is_checked):
    back_up(auditor(federation.admin), folder)
    victim, read_whole = next(folder.glob("blobs/*")), files.read_whole
    data = victim.read_bytes()

    def failing(path):
        if path == victim:
            raise OSError(errno.EIO, "Input/output error")
        return read_whole(path)

    with monkeypatch.context() as patch:
        {
            "a flipped bit": lambda: spoil(victim),
            "a bad sector": lambda: patch.setattr(files, "read_whole", failing),
            "a lost end": lambda: victim.write_bytes(data[:-1]),
            "a lost file": victim.unlink,
        }[harm]()
        if is_checked:
            with pytest.raises(Refused, match=victim.name):
                verify(folder)
        assert back_up(auditor(federation.admin), folder).moved_bytes == len(data)
    assert back_up(auditor(federation.admin), folder).moved_bytes == 0
    assert verify(folder).versions == {federation.model: 0}


def test_a_backup_keeps_an_upload_that_the_cluster_lost_and_fails_for_one_that_it_never_had(
    federation, start_cluster, command
):
    folder, node = federation.folder / "backup", federation.cluster.nodes[0]
    push(federation, "a")
    back_up(auditor(federation.admin), folder)
    push(federation, "b")
    down(federation.cluster.dir)
    for upload in Path(node.dir, "data/blobs").glob("*.1.*"):
        upload.unlink()
    up(federation.cluster.dir)
    assert federation.admin.model_status(federation.model).lost == ["a", "b"]
    assert command(federation.cluster, "backup", "--out", folder, "--json", *as_auditor(federation.admin), code=4)[
        "lost"
    ] == {federation.model: ["b"]}
    other = admin_of(start_cluster(nodes=1))
    restore(other, folder)
    assert other.model_status(federation.model).lost == ["b"]


def test_a_deleted_model_stays_in_the_backup_and_is_restored_beside_one_that_has_moved_on(federation, command):
    cluster, admin, folder = federation.cluster, federation.admin, federation.folder / "backup"
    admin.set_policy(federation.model, keep_versions=1, keep_uploads=0)
    federation.advance()
    spare = admin.create_model("spare", federation.base)
    back_up(auditor(admin), folder)
    admin.delete_model("spare", spare.id)
    federation.advance(2)
    until(lambda: 1 not in admin.latest(federation.model).kept, "version 1 to expire")
    assert restore(admin, folder).restored == ("spare",)
    assert "Nothing was restored" in command(cluster, "restore", "--from", folder)

    admin.delete_model("spare", spare.id)
    for _ in range(2):
        assert spare.id in command(cluster, "backup", "--out", folder)
    assert restore(admin, folder).restored == ()
    with pytest.raises(Refused, match="no deleted model"):
        back_up(auditor(admin), folder, forget=[admin.model_status(federation.model).id])
    with pytest.raises(Refused, match="has no model 'spar'"):
        restore(admin, folder, ["spar"])
    assert "Restored spare" in command(cluster, "restore", "--from", folder, "--model", "spare")
    assert admin.latest("spare").manifest == spare.versions[0].manifest
    assert back_up(auditor(admin), folder).versions == {federation.model: 3, "spare": 0}


def test_all_else_is_saved_if_the_holders_of_an_upload_have_just_died(start_cluster, tmp_path, folder):
    federation = Federation(cluster := start_cluster(nodes=6), tmp_path)
    back_up(auditor(federation.admin), folder)
    push(federation, *"abcd")
    upload = federation.admin.sites(federation.model)[0].receipt.upload
    until(lambda: not federation.admin.status().blobs_short_of_copies, "every copy")
    holders = {path.parts[-4] for path in copies(federation, f"*.{upload}")}
    for node in (node for node in cluster.nodes if node.name in holders):
        os.kill(node.pid, signal.SIGKILL)
        federation.urls.remove(node.url)
    assert (
        "a"
        in back_up(auditor(Admin(federation.urls, cluster.admin_token, patience_s=3)), folder).lost[federation.model]
    )
    assert list(snapshots(folder)[-1].backup.models[0].uploads) == list("abcd") and verify(folder)


def test_a_deleted_model_that_was_restored_cannot_be_forgotten(federation, folder):
    admin, model_id = federation.admin, federation.admin.model_status(federation.model).id
    back_up(auditor(admin), folder)
    admin.delete_model(federation.model, model_id)
    assert model_id in back_up(auditor(admin), folder).deleted
    restore(admin, folder, [model_id])
    with pytest.raises(Refused, match="no deleted model"):
        back_up(auditor(admin), folder, forget=[model_id])
    assert snapshots(folder)[0].backup.model(model_id) and verify(folder)


def test_a_rounds_time_does_not_run_while_its_sites_are_locked(federation, folder, start_cluster):
    model, other = federation.model, admin_of(start_cluster(nodes=1))
    push(federation, "a")
    back_up(auditor(federation.admin), folder)
    restore(other, folder, accept_exposure=True)
    other.set_policy(model, round_every=0.01)
    assert other.model_status(model).deadline is None and other.latest(model).open
    other.set_policy(model, round_every=2)
    confirmed = time.time()
    other.confirm_sites(model)
    until(lambda: other.latest(model).version == 1, "the round to end by itself")
    assert other.model_status(model).versions[-1].closed_at >= confirmed + 1.99


@pytest.mark.parametrize("is_pruned", [False, True])
def test_a_restore_beside_a_backup_is_whole_and_one_whose_snapshot_is_pruned_shows_nothing(
    federation, folder, start_cluster, monkeypatch, is_pruned
):
    model, other, check_blobs = federation.model, admin_of(start_cluster(nodes=1)), restoring.check_blobs
    push(federation, "a")
    back_up(auditor(federation.admin), folder)
    federation.close()

    def meanwhile(*args):
        check_blobs(*args)
        back_up(auditor(federation.admin), folder)
        prune(folder, keep=1 if is_pruned else 2)

    monkeypatch.setattr(restoring, "check_blobs", meanwhile)
    if is_pruned:
        with pytest.raises(ExactMergeError, match="pruned"):
            restore(other, folder)
        with pytest.raises(Refused):
            other.latest(model)
    restore(other, folder)
    status = other.model_status(model)
    assert (status.version, status.accepted, status.lost) == ((1, 0, []) if is_pruned else (0, 1, []))


def test_a_prune_relies_on_no_snapshot_whose_damage_nobody_has_noticed(federation, folder):
    first = back_up(auditor(federation.admin), folder).snapshot
    federation.advance()
    back_up(auditor(federation.admin), folder)
    spoil(next(folder.glob("blobs/*.1.*")))
    assert first in prune(folder, keep=1).kept and verify(folder, first)


def test_records_that_the_cluster_has_lost_outlast_a_prune_and_come_back(federation, folder, start_cluster):
    admin, model, site = federation.admin, federation.model, federation.site("a")

    def score(numbers, rows):
        for number in numbers:
            site.report(0, {f"m{number}": 1}, 1)
            admin.cap_site(model, "a", 1000 + number)

        def bound():
            facts = facts_of(admin, look=True)
            return len(facts.log) < 200 and [each.rows for each in facts.models[0].volumes.values()] == [rows]

        until(bound, "the volumes")
        return facts_of(admin, look=True)

    score(range(210), 100)
    hashes = {line.hash for line in admin.log()}
    whole = back_up(admin, folder).snapshot
    facts = score(range(210, 310), 200)
    for volume in (*facts.log_volumes, *facts.models[0].volumes.values()):
        spoil(*copies(federation, f"*.{volume.hash}"))
    for _ in range(2):
        with pytest.raises(Unavailable, match=r"some records.*a part of the log"):
            back_up(hasty(federation), folder)
    assert prune(folder, keep=1).kept == [whole, snapshots(folder)[-1].id]
    restore(other := admin_of(start_cluster(nodes=1)), folder)
    assert other.scores(model)[0].metrics.keys() >= {f"m{number}" for number in range(210)}
    assert hashes <= {line.hash for line in other.log()} and other.verify_log()


def test_a_restore_brings_back_lost_lines_of_the_log_without_an_erased_name(federation, folder):
    admin, model = federation.admin, federation.model
    admin.add_sites(model, ["a", "leaver"])
    for number in range(210):
        admin.cap_site(model, "leaver" if number < 5 else "a", 1000 + number)
    until(lambda: facts_of(admin, look=True).log_volumes, "the log's first volume")
    back_up(admin, folder)
    admin.erase_site(model, "leaver")
    back_up(admin, federation.folder / "later")
    head = admin.verify_log().head
    spoil(*copies(federation, f"log.*.{facts_of(admin, look=True).log_volumes[0].hash}"))
    for source in (folder, federation.folder / "later"):
        with pytest.raises(ExactMergeError, match="lines were lost"):
            admin.verify_log()
        assert restore(admin, source).restored == ()
    assert admin.verify_log(head) and not [line for line in admin.log() if "leaver" in line.detail]
    assert not back_up(admin, federation.folder / "new").gaps


def test_a_model_that_lives_on_at_another_cluster_cannot_be_forgotten(federation, folder, start_cluster):
    admin, other = federation.admin, admin_of(start_cluster(nodes=1))
    moved = admin.create_model("moved", federation.base)
    back_up(admin, folder)
    restore(other, folder, ["moved"])
    admin.delete_model("moved", moved.id)
    live = back_up(other, folder).snapshot
    with pytest.raises(Refused, match=f"lives on.*{live}"):
        back_up(admin, folder, forget=[moved.id])
    assert not back_up(admin, folder).deleted


@pytest.mark.parametrize("is_encrypted", [False, True])
def test_damage_to_a_file_without_data_stops_nothing(federation, folder, is_encrypted):
    (key := federation.folder / "key").write_text("ab" * 32)
    key_file = key if is_encrypted else None
    back_up(federation.admin, folder, key_file=key_file)
    store = unlocked(Folder(folder), key_file and read_key(key))
    store.put("condemned/killed", b"a.0.b\n"), store.put("unfinished", b"a.0.b\n")
    for path in filter(Path.is_file, (*folder.iterdir(), *folder.glob("condemned/*"))):
        spoil(path)
    assert restore(federation.admin, folder, key_file=key_file) and prune(folder, 1, key_file=key_file).kept
    last = back_up(federation.admin, folder, key_file=key_file).snapshot
    assert prune(folder, 1, key_file=key_file).kept == [verify(folder, key_file=key_file).snapshot] == [last]
    assert json.loads(bytes(store.get("backup.json")))["format"] == 2


def fill_a_volume_of_the_log(federation):
    for number in range(210):
        federation.admin.change_settings(federation.model, {"steps": number + 1})
    until(lambda: facts_of(federation.admin, look=True).log_volumes, "the log's first volume")


def test_a_restore_that_cannot_read_the_log_fails_and_its_repeat_adds_it(federation, folder, start_cluster, command):
    fill_a_volume_of_the_log(federation)
    head, other = federation.admin.verify_log().head, start_cluster(nodes=1)
    back_up(federation.admin, folder)
    spoil(volume := next(folder.glob("blobs/log.*")))
    assert command(other, "restore", "--from", folder, "--json", code=4)["restored"] == [federation.model]
    spoil(volume)  # The fault passes.
    command(other, "restore", "--from", folder)
    check_against_restored_head(admin_of(other).log(), head)


def test_a_restore_takes_no_more_lines_from_a_volume_than_its_ledger_counted(federation, folder, start_cluster):
    fill_a_volume_of_the_log(federation)
    back_up(federation.admin, folder)
    ((name, taken),), other = snapshots(folder), admin_of(start_cluster(nodes=1))
    assert [volume.rows for volume in taken.log_volumes] == [100]
    recovered = replace(taken, log=[], log_volumes=(replace(taken.log_volumes[0], rows=60),))
    Archive(Folder(folder)).add(recovered, name)
    restore(other, folder)
    restored = {line.hash for line in other.log()}
    assert [line.number for line in federation.admin.log() if line.hash in restored] == list(range(1, 61))


def test_a_model_that_cannot_be_read_stays_as_its_last_sound_snapshot_has_it(federation, folder):
    admin, model = federation.admin, federation.model
    spare = admin.create_model("spare", federation.base)
    for _ in range(2):
        back_up(admin, folder)
        federation.advance()
    admin.delete_model("spare", spare.id)
    next(folder.glob(f"blobs/{spare.id}.*")).unlink()
    versions = facts_of(admin, look=True).models[0].versions
    for path in (*copies(federation, f"*.{versions[2].blob}"), *folder.glob(f"blobs/*.{versions[1].blob}")):
        spoil(path)
    with pytest.raises(Unavailable, match="all else that is new"):
        back_up(hasty(federation), folder)
    assert verify(folder, snapshots(folder)[-1].id).versions == {model: 0}


def test_an_upload_that_was_copied_before_its_seal_is_in_no_later_snapshot(federation, folder):
    push(federation, "a")
    back_up(auditor(federation.admin), folder)
    federation.admin.set_policy(federation.model, seal_uploads=True)
    assert back_up(auditor(federation.admin), folder).lost == {federation.model: ["a"]}


def test_the_restore_of_an_old_snapshot_gives_up_no_line_that_a_later_one_has(federation, folder):
    admin = federation.admin
    old = back_up(admin, folder).snapshot
    fill_a_volume_of_the_log(federation)
    head = admin.verify_log().head
    back_up(admin, folder)
    spoil(*copies(federation, f"log.*.{facts_of(admin, look=True).log_volumes[0].hash}"))
    with pytest.raises(ExactMergeError, match="lines were lost"):
        admin.verify_log()
    restore(admin, folder, snapshot=old)
    assert not admin.verify_log(head).late and "lost" not in {line.action for line in admin.log()}


def test_the_restore_of_a_deleted_model_brings_back_no_name_that_another_has_erased(federation, folder, start_cluster):
    admin, pilot = federation.admin, Federation(federation.cluster, federation.folder, width=16).model
    admin.add_site(federation.model, "leaver")
    back_up(admin, folder)
    admin.delete_model(pilot, admin.model_status(pilot).id)
    admin.erase_site(federation.model, "leaver")
    back_up(admin, folder)
    restore(other := admin_of(start_cluster(nodes=1)), folder, [pilot])
    assert other.verify_log() and not [line for line in other.log() if "leaver" in line.detail]


def test_a_prune_deletes_the_draft_of_a_snapshot(federation, folder):
    back_up(federation.admin, folder)
    (draft := folder / "snapshots" / f".killed{files.DRAFT}").write_text("every site's name")
    prune(folder, keep=1)
    assert not draft.exists()


def test_a_restore_keeps_a_later_seal_and_its_lock_shows_as_a_stall(federation, folder, start_cluster):
    admin, model = federation.admin, federation.model
    early = back_up(admin, folder).snapshot
    admin.set_policy(model, seal_uploads=True)
    admin.delete_model(model, admin.model_status(model).id)
    restore(admin, folder)
    assert admin.model_status(model).policy.seal_uploads
    back_up(admin, folder)
    restore(other := admin_of(new := start_cluster(nodes=1)), folder, snapshot=early)
    assert other.model_status(model).policy.seal_uploads
    assert f'round_stalled{{model="{model}"}} 1' in request(new.url, "GET", "/metrics", new.admin_token).body.decode()


def test_a_forget_that_was_cut_is_repeated_on_a_new_cluster(federation, folder, start_cluster, monkeypatch):
    admin, other = federation.admin, admin_of(start_cluster(nodes=1))
    back_up(admin, folder)
    admin.delete_model(federation.model, model_id := admin.model_status(federation.model).id)
    back_up(admin, folder)
    with monkeypatch.context() as patched, pytest.raises(ZeroDivisionError):
        patched.setattr(Archive, "sweep", lambda _: 1 / 0)
        back_up(other, folder, [model_id])
    back_up(other, folder, [model_id])
    assert not list(folder.glob(f"blobs/{model_id}.*"))


def test_a_storage_that_is_put_back_to_before_an_upgrade_is_noticed_once(federation, folder):
    admin, archive = federation.admin, Archive(Folder(folder))
    archive.claim()
    earlier = replace(facts_of(admin, look=True), models=[])
    _, second = (archive.add(replace(earlier, time=day * 86400.0)).id for day in (1, 2))
    for name in (second, lost := back_up(admin, folder).snapshot):
        (folder / f"snapshots/{name}.json").unlink()
    with pytest.raises(ExactMergeError, match=f"lacks snapshot {lost}"):
        back_up(admin, folder)
    assert back_up(admin, folder)


def test_a_copy_that_takes_turns_with_its_original_is_reported_only_once(federation, folder):
    def swap_and_back_up():
        folder.rename(held := folder.with_name("held"))
        spare.rename(folder)
        held.rename(spare)
        return back_up(federation.admin, folder)

    back_up(federation.admin, folder)
    spare = shutil.copytree(folder, folder.with_name("spare"))
    swap_and_back_up()
    with pytest.raises(ExactMergeError, match="put back"):
        swap_and_back_up()
    assert all(swap_and_back_up() for _ in range(3))


def lose_the_logs_volume(federation):
    spoil(*copies(federation, f"log.*.{facts_of(federation.admin, look=True).log_volumes[0].hash}"))
    with pytest.raises(ExactMergeError, match="lines were lost"):
        federation.admin.verify_log()


def test_a_restore_that_cannot_read_all_of_a_lost_file_leaves_its_places_to_the_repeat(federation, folder):
    admin = federation.admin
    admin.add_site(federation.model, "leaver")
    fill_a_volume_of_the_log(federation)
    back_up(admin, folder)
    admin.erase_site(federation.model, "leaver")  # The file grows by lines that the snapshot holds itself.
    back_up(admin, later := federation.folder / "later")
    head = admin.verify_log().head
    lose_the_logs_volume(federation)
    spoil(next(folder.glob("blobs/log.*")))
    assert restore(admin, folder).unread
    restore(admin, later)
    assert admin.verify_log(head)


@pytest.mark.parametrize("has_landed", [False, True])
def test_a_restores_late_requests_neither_give_a_file_up_nor_bring_a_name_back(
    federation, folder, monkeypatch, has_landed
):
    admin, send, late = federation.admin, restoring_log._send, []
    admin.add_site(federation.model, "leaver")
    fill_a_volume_of_the_log(federation)
    back_up(admin, folder)
    lose_the_logs_volume(federation)
    monkeypatch.setattr(restoring_log, "_send", lambda *args, **query: late.append(partial(send, *args, **query)))
    restore(admin, folder)
    for attempt in late * has_landed:
        attempt()
    admin.erase_site(federation.model, "leaver")
    if has_landed:
        lose_the_logs_volume(federation)
    awaited = facts_of(admin, look=True).log_volumes[0]
    for attempt in (*late, partial(send, admin, [])):  # 0.7.0 ends with an empty list.
        with suppress(Refused):
            attempt()
    assert late and not [line for line in admin.log() if "leaver" in line.detail]
    assert facts_of(admin, look=True).log_volumes[0] == awaited


def test_a_snapshot_that_has_lost_a_part_of_its_log_still_heeds_a_later_revocation(federation, folder, start_cluster):
    old, new, model = federation.admin, admin_of(start_cluster(nodes=1)), federation.model
    old.add_sites(model, ["forgiven", "revoked"])
    old.revoke_token(model, "forgiven"), old.rotate_token(model, "forgiven")
    fill_a_volume_of_the_log(federation)
    old.create_model("heir", federation.base, like=model), old.take_over_sites("heir", model)
    back_up(old, folder)
    restore(new, folder, [model])
    new.revoke_token(model, "revoked")
    spoil(next(folder.glob("blobs/log.*")))
    assert restore(new, folder, ["heir"]).unread
    assert [site.name for site in new.sites("heir") if site.revoked] == ["revoked"]
