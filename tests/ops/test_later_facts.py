"""What came after a snapshot, or while it was taken."""

import pytest
from msgspec.structs import replace

from exactmerge import Unavailable
from exactmerge.client.admin.backup import back_up, prune, restore, snapshots, taking
from exactmerge.client.admin.backup.archive import Archive
from exactmerge.client.admin.backup.store import Folder
from exactmerge.client.admin.backup.taking import facts_of
from exactmerge.rounds.archive.backup import stamp
from tests.client.federation import Federation
from tests.client.roles import auditor
from tests.ops.common.backup import admin_of, push
from tests.ops.common.backup_faults import copies, hasty, spoil
from tests.ops.common.ended_tokens import delete, valid


@pytest.fixture
def federation(start_cluster, tmp_path):
    return Federation(start_cluster(nodes=1), tmp_path, max_rank=16)


@pytest.fixture
def folder(tmp_path):
    return tmp_path / "backup"


@pytest.mark.parametrize("known_to", ["the ledger", "a later snapshot"])
def test_a_restore_keeps_what_was_made_stricter(federation, folder, start_cluster, known_to, caplog):
    admin, model = federation.admin, federation.model
    admin.add_sites(model, ["capped", "private", "plain"])
    early = back_up(admin, folder).snapshot
    admin.set_policy(model, hold=True, min_sites=3, max_examples=500, keep_versions=3)
    admin.change_settings(model, {"epsilon": 8, "lr": 0.1})
    admin.cap_site(model, "capped", 20), admin.pause_site(model, "plain")
    admin.change_settings(model, {"epsilon": 2}, site="private")
    if known_to == "the ledger":
        delete(admin, model)
    else:
        back_up(admin, folder)
        admin = admin_of(start_cluster(nodes=1))
    restore(admin, folder, snapshot=early)
    (now,) = facts_of(admin, look=True).models
    policy = now.policy
    assert (policy.hold, policy.min_sites, policy.max_examples, policy.settings) == (True, 3, 500, {"epsilon": 8})
    assert policy.keep_versions != 3
    limits = {site: (each.max_examples, each.settings) for site, each in now.sites.items()}
    assert limits == {"capped": (20, {}), "private": (None, {"epsilon": 2}), "plain": (None, {})}
    assert "hold=True" in caplog.text and "epsilon of 'capped', 'private'" in caplog.text
    assert "pause or resumption of 'plain'" in caplog.text

    admin.set_policy(model, hold=False), admin.cap_site(model, "capped", 30)
    lifted = back_up(admin, folder).snapshot
    prune(folder, drop=[each.id for each in snapshots(folder) if each.id != lifted])
    delete(admin, model)
    restore(admin, folder)
    (now,) = facts_of(admin, look=True).models
    assert (now.policy.hold, now.sites["capped"].max_examples) == (False, 30)


def test_a_snapshot_keeps_the_ended_tokens_of_a_model_that_it_lacks(federation, folder, start_cluster):
    admin, model = federation.admin, federation.model
    admin.add_sites(model, ["leaver", "stayer"])
    early = back_up(admin, folder).snapshot
    admin.revoke_token(model, "leaver")
    delete(admin, model)
    Archive(Folder(folder)).add(replace(facts_of(admin), log=[]))  # A recovery keeps marks, but gives their lines up.
    restore(other := admin_of(start_cluster(nodes=1)), folder, snapshot=early)
    assert valid(other, model) == ["stayer"]


def test_a_prune_keeps_the_only_copy_of_a_log(federation, folder, start_cluster):
    old, new = federation.admin, admin_of(start_cluster(nodes=1))
    delete(old, federation.model)
    first, last = (back_up(old, folder).snapshot for _ in range(2))
    new.create_model("other", federation.base)
    back_up(new, folder)
    assert prune(folder, keep=1).dropped == [first]
    restore(new, folder, snapshot=last)
    back_up(new, folder)
    assert last in prune(folder, keep=1).dropped


def test_a_seal_during_a_backup_does_not_fail_it(federation, folder, monkeypatch):
    def look_and_seal(admin):
        facts = facts_of(admin)
        federation.admin.set_policy(federation.model, seal_uploads=True)
        return facts

    push(federation, "a")
    monkeypatch.setattr(taking, "facts_of", look_and_seal)
    assert back_up(auditor(federation.admin), folder).withheld == {federation.model: "sealed"}


def test_the_cluster_notes_a_snapshot_that_a_slow_clock_has_stamped(federation, folder, monkeypatch):
    back_up(admin := federation.admin, folder)
    monkeypatch.setattr(taking, "facts_of", lambda admin: replace(facts_of(admin), time=86400.0))
    assert (slow := back_up(admin, folder).snapshot).startswith(stamp(86400))
    assert list(facts_of(admin, look=True).last_snapshots.values()) == [slow]


@pytest.fixture
def standing_in(federation, folder):
    """The snapshot that could not read the model after an erasure, and so has it as the one before the erasure."""
    admin, model = federation.admin, federation.model
    push(federation, "leaver")
    back_up(auditor(admin), folder)
    erased = admin.erase_site(model, "leaver", [folder])
    federation.advance()
    for path in copies(federation, f"*.{facts_of(admin, look=True).models[0].versions[1].blob}"):
        spoil(path)
    with pytest.raises(Unavailable, match="all else that is new"):
        back_up(hasty(federation), folder)
    (last,) = prune(folder, drop=erased.snapshots).kept
    return last


def test_a_snapshot_with_a_gap_takes_no_erased_upload_over(federation, folder, standing_in, start_cluster, caplog):
    (taken,) = snapshots(folder)
    assert [blob for blob in taken.backup.models[0].blobs if blob.kind == "upload"] == []
    assert any(f"snapshot {standing_in} has model" in each.getMessage() for each in caplog.get_records("setup"))
    restore(other := admin_of(start_cluster(nodes=1)), folder)
    (model,) = facts_of(other, look=True).models
    assert model.round.sets_aside("leaver", model.round.number)
    assert not model.lost and "leaver" not in valid(other, model.name)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/gap-keeps-an-erased-site.md")
def test_no_snapshot_has_an_erased_name_once_those_that_the_erasure_named_are_dropped(folder, standing_in):
    assert not [each.id for each in snapshots(folder) if "leaver" in each.backup.models[0].sites]


@pytest.mark.parametrize("is_published", [False, True])
def test_a_wait_that_turns_to_another_model_says_what_it_leaves_behind(federation, is_published, caplog):
    admin, model = federation.admin, federation.model
    push(federation, "a")
    if is_published:
        federation.close(), federation.site("a").wait()
    admin.create_model("heir", federation.base), admin.take_over_sites("heir", model)
    delete(admin, model)
    assert federation.site("a").wait(timeout=120) == 0
    assert (f"upload to round 1 of {model} was not seen" in caplog.text) != is_published
