"""A round that comes back without an upload which its published version had."""

import numpy as np
import pytest

from exactmerge import Admin, Refused
from exactmerge.client.admin.backup import back_up, restore
from tests.client.federation import weights, with_adapter
from tests.client.roles import auditor
from tests.ops.tools import until

WAYS = ["copy", "snapshot", "deletion", "new cluster", "new cluster, after a deletion"]


class Past:
    """A snapshot and a copy of the ledger, both of this moment."""

    def __init__(self, scene, start_cluster):
        self.scene, self.start_cluster, self.folder = scene, start_cluster, scene.folder / "backup"
        self.copy, self.snapshot = scene.copy_ledger(), back_up(auditor(scene.admin), self.folder).snapshot

    def go_back(self, way):
        scene = self.scene
        if "deletion" in way and scene.admin.status().models:
            scene.admin.delete_model(scene.model, scene.admin.model_status(scene.model).id)
        if "cluster" in way:
            back_up(scene.admin, self.folder)
            scene.admin = Admin((cluster := self.start_cluster(nodes=1)).url, cluster.admin_token)
        if way == "snapshot":
            scene.recover("--backup", self.folder, "--from", f"snapshot:{self.snapshot}")
        if way == "copy":
            scene.choose_copy(self.copy)
        else:
            restore(scene.admin, self.folder, snapshot=self.snapshot)
        scene.admin.confirm_sites(scene.model)


@pytest.fixture
def scene(one_machine):
    """Round 1 is open, with three uploads."""
    scene = one_machine(keep_uploads=2, min_sites=3)
    for site in "abc":
        scene.push(site)
    return scene


def decide_and_publish(scene):
    admin, model = scene.admin, scene.model
    assert "the erased 'leaver'" in admin.model_status(model).waiting_for
    for step in (
        admin.close_round,
        lambda _: admin.exclude(model, ["leaver"]),
        lambda _: admin.erase_site(model, "leaver"),
    ):
        with pytest.raises(Refused, match="--accept-exposure"):
            step(model)
    admin.exclude(model, ["leaver"], accept_exposure=True)
    assert any("from before an erasure" in line.detail for line in admin.log())
    admin.erase_site(model, "leaver")
    return scene.close()


@pytest.mark.parametrize("way", WAYS)
def test_it_waits_for_the_admin_if_that_site_was_erased(scene, start_cluster, way, caplog):
    scene.site("leaver")
    past = Past(scene, start_cluster)
    scene.push("leaver"), scene.close()
    scene.admin.erase_site(scene.model, "leaver")
    past.go_back(way)
    assert way == "copy" or "once you have decided on round 1" in caplog.text
    assert decide_and_publish(scene).sites == 3


@pytest.mark.parametrize("is_second", [False, True])
@pytest.mark.parametrize("way", ["snapshot", "deletion", "new cluster"])
def test_or_was_erased_once_the_model_was_deleted(scene, start_cluster, way, is_second, caplog):
    if is_second:
        scene.admin.add_site(scene.model, "leaver"), scene.admin.erase_site(scene.model, "leaver")
    scene.site("leaver")
    past = Past(scene, start_cluster)
    scene.push("leaver"), scene.close()
    scene.admin.delete_model(scene.model, scene.admin.model_status(scene.model).id)
    scene.admin.erase_site(scene.model, "leaver")
    past.go_back(way)
    assert [site.revoked for site in scene.admin.sites(scene.model) if site.name == "leaver"] == [True]
    assert "brought back 'leaver'" in caplog.text
    assert decide_and_publish(scene).sites == 3


@pytest.mark.parametrize("has_upload", [True, False])
@pytest.mark.parametrize("way", WAYS)
def test_so_it_does_after_the_second_erasure_of_a_name(scene, start_cluster, way, has_upload):
    scene.admin.add_site(scene.model, "leaver"), scene.admin.erase_site(scene.model, "leaver")
    (scene.push if has_upload else scene.site)("leaver")
    past = Past(scene, start_cluster)
    if not has_upload:
        scene.push("leaver")
    scene.close()
    scene.admin.erase_site(scene.model, "leaver")
    past.go_back(way)
    assert [site.revoked for site in scene.admin.sites(scene.model) if site.name == "leaver"] == [True]
    assert decide_and_publish(scene).sites == 3


@pytest.mark.parametrize("way", ["copy", "deletion", "new cluster"])
def test_but_not_for_sites_that_no_version_since_can_have_had(scene, start_cluster, way):
    leavers = ["idle", "earlier", "set aside"]
    scene.push("earlier"), scene.close(), scene.site("idle"), scene.site("set aside")
    for site in "abc":
        scene.push(site)
    past = Past(scene, start_cluster)
    scene.push("set aside")
    for site in leavers:
        scene.admin.erase_site(scene.model, site)
    scene.close()
    past.go_back(way)
    for site in leavers:
        scene.admin.erase_site(scene.model, site)
    assert scene.close().sites == 3


def test_unless_one_was_let_back_in_and_erased_again(scene, start_cluster):
    scene.site("leaver")
    past = Past(scene, start_cluster)
    scene.admin.erase_site(scene.model, "leaver")
    past.go_back("deletion")
    scene.tokens["leaver"] = scene.admin.rotate_token(scene.model, "leaver")
    scene.push("leaver"), scene.close()
    scene.admin.erase_site(scene.model, "leaver")
    past.go_back("deletion")
    assert decide_and_publish(scene).sites == 3


def test_nor_is_an_erased_sites_namesake_called_erased(scene, start_cluster, caplog):
    scene.admin.add_site(scene.model, "north"), scene.admin.erase_site(scene.model, "north")
    scene.site("north")
    past = Past(scene, start_cluster)
    scene.admin.rotate_token(scene.model, "north")
    past.go_back("deletion")
    assert "tokens of 'north' were revoked or rotated" in caplog.text and "site erase" not in caplog.text
    assert scene.close().sites == 3


def test_a_discard_ends_the_wait_too(scene, start_cluster):
    scene.site("leaver")
    past = Past(scene, start_cluster)
    scene.push("leaver"), scene.close()
    scene.admin.erase_site(scene.model, "leaver")
    past.go_back("deletion")
    scene.admin.discard_round(scene.model)
    scene.admin.erase_site(scene.model, "leaver")
    until(lambda: scene.admin.latest(scene.model).version, "the version")
    assert "erased" not in scene.admin.model_status(scene.model).waiting_for


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/going-back-before-an-erased-upload.md")
@pytest.mark.parametrize("leaver", ["stays silent", "was enrolled after the snapshot, and erased"])
def test_no_other_site_that_does_not_send_again_is_given_away_without_a_flag(scene, start_cluster, leaver):
    if "silent" in leaver:
        scene.site("leaver")
    past = Past(scene, start_cluster)
    start = (site := scene.site("leaver")).pull(rank=4)
    site.push(trained := scene.train(start), examples=1)
    scene.close()
    first = weights(scene.export(dtype="float64"))
    if "erased" in leaver:
        scene.admin.erase_site(scene.model, "leaver")
    past.go_back("deletion")
    scene.close()
    second, own, base = weights(scene.export(dtype="float64")), with_adapter(start.base, trained), weights(scene.base)
    key = "model.layers.0.self_attn.q_proj.weight"
    error = np.linalg.norm(4 * first[key] - 3 * second[key] - own[key]) / np.linalg.norm(own[key] - base[key])
    assert error > 0.01 or any(row.flags for row in scene.admin.round_report(scene.model, 1).sites), error


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/new-upload-ends-the-wait-for-good.md")
def test_nor_is_an_erased_site_that_is_let_back_in_sends_again_and_is_erased_again(scene, start_cluster):
    scene.site("leaver")
    past = Past(scene, start_cluster)
    scene.push("leaver"), scene.close()
    scene.admin.erase_site(scene.model, "leaver")
    past.go_back("deletion")
    scene.tokens["leaver"] = scene.admin.rotate_token(scene.model, "leaver")
    scene.push("leaver")
    try:
        scene.admin.erase_site(scene.model, "leaver")
        version = scene.close()
    except Refused as refusal:
        assert refusal.code == "exposed_update"
    else:
        assert version.sites == 4 or any(row.flags for row in scene.admin.round_report(scene.model, 1).sites)
