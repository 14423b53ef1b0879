"""A round that comes back without an upload which its published version had."""

import subprocess

import pytest

from exactmerge import Admin, Refused
from exactmerge.client.admin.backup import back_up, restore
from tests.client.roles import auditor
from tests.ops.tools import until
from tests.recovery.scenes import EXACTMERGE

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


def decide_and_publish(scene, missing=("leaver",)):
    admin, model = scene.admin, scene.model
    assert admin.round_report(model).missing == tuple(missing)
    assert "cannot be listed" in admin.model_status(model).waiting_for
    closed = scene.close()
    assert closed.held and not closed.published
    with pytest.raises(Refused, match="--accept-exposure"):
        admin.approve(model)
    assert admin.latest(model).version == closed.round - 1
    closed = admin.approve(model, accept_exposure=True)
    assert closed.published and "exposure is accepted" in admin.log()[-1].detail
    return closed


@pytest.mark.parametrize("way", WAYS)
def test_it_waits_for_the_admin_if_that_site_was_erased(scene, start_cluster, way, caplog):
    scene.site("leaver")
    past = Past(scene, start_cluster)
    scene.push("leaver"), scene.close()
    scene.admin.erase_site(scene.model, "leaver")
    past.go_back(way)
    assert way == "copy" or ("round 1 of" in caplog.text and "brought back 'leaver'" in caplog.text)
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


def test_and_if_it_was_let_back_in_and_erased_again(scene, start_cluster):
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
    scene.admin.revoke_token(scene.model, "north")
    past.go_back("deletion")
    assert "tokens of 'north' have ended" in caplog.text and "site erase" not in caplog.text
    assert decide_and_publish(scene, ["north"]).sites == 3


def test_a_discard_ends_the_wait_too(scene, start_cluster):
    scene.site("leaver")
    past = Past(scene, start_cluster)
    scene.push("leaver"), scene.close()
    scene.admin.erase_site(scene.model, "leaver")
    past.go_back("deletion")
    scene.admin.discard_round(scene.model)
    scene.admin.erase_site(scene.model, "leaver")
    until(lambda: scene.admin.latest(scene.model).version, "the version")
    for site in "abc":
        scene.push(site)
    assert scene.close().published


@pytest.mark.parametrize("way", ["copy", "deletion", "new cluster"])
@pytest.mark.parametrize("leaver", ["stays silent", "was enrolled after the snapshot, and erased"])
def test_no_other_site_that_does_not_send_again_is_given_away_unasked(scene, start_cluster, leaver, way):
    if "silent" in leaver:
        scene.site("leaver")
    past = Past(scene, start_cluster)
    scene.push("leaver"), scene.close()
    if "erased" in leaver:
        scene.admin.erase_site(scene.model, "leaver")
    past.go_back(way)
    assert decide_and_publish(scene, ["leaver"] * ("silent" in leaver)).sites == 3


def test_nor_is_an_erased_site_that_is_let_back_in_sends_again_and_is_erased_again(scene, start_cluster):
    scene.site("leaver")
    past = Past(scene, start_cluster)
    scene.push("leaver"), scene.close()
    scene.admin.erase_site(scene.model, "leaver")
    past.go_back("deletion")
    scene.tokens["leaver"] = scene.admin.rotate_token(scene.model, "leaver")
    scene.push("leaver")
    scene.admin.erase_site(scene.model, "leaver")
    [alias] = scene.admin.model_status(scene.model).excluded
    assert decide_and_publish(scene, [alias]).sites == 3


@pytest.mark.parametrize("way", ["restore", "recover", "round approve"])
def test_a_command_that_accepts_the_exposure_lets_the_round_go_on_unattended(scene, way):
    def command(*words):
        access = "--url", scene.urls[0], "--token", scene.cluster.admin_token
        done = subprocess.run([*EXACTMERGE, *words, *access], capture_output=True, text=True, check=True)
        return done.stdout + done.stderr

    scene.site("leaver")
    past, option = Past(scene, None), "--accept-exposure"
    scene.push("leaver"), scene.close()
    if way == "recover":
        scene.recover("--copy", past.copy, "--from", f"copy:{past.copy.name}", option)
    else:
        scene.admin.delete_model(scene.model, scene.admin.model_status(scene.model).id)
        scene.admin = Admin(scene.urls, scene.cluster.admin_token)
        said = command("restore", "--from", past.folder, *[option] * (way == "restore"))
        assert ("is held" in said) == (way != "restore")
    scene.admin.confirm_sites(scene.model)
    if way == "round approve":
        assert "It lacks 'leaver'" in command("status")
        assert "Missing (1): leaver" in command("round", "report", scene.model)
        assert "goes on as usual" in command("round", "approve", scene.model, option)
    scene.admin.set_policy(scene.model, close_at=3)
    until(lambda: scene.admin.model_status(scene.model).version, "the version")
    assert sum("exposure is accepted" in line.detail for line in scene.admin.log()) == 1


@pytest.mark.parametrize("way", [*WAYS, "empty disks"])
def test_the_round_after_it_is_held_if_that_was_published_too(scene, start_cluster, way):
    past = Past(scene, start_cluster)
    scene.close()
    for site in ("a", "b", "c", "leaver"):
        scene.push(site)
    scene.close()
    if way == "empty disks":
        scene.admin = Admin((cluster := start_cluster(nodes=1)).url, cluster.admin_token)
    past.go_back(way)
    scene.urls = scene.admin.transport.nodes.urls
    decide_and_publish(scene, missing=())
    assert scene.admin.model_status(scene.model).returned
    assert not scene.admin.approve(scene.model, accept_exposure=True).published
    assert not scene.admin.model_status(scene.model).returned
    for site in (scene.site(name, folder=f"{name} again") for name in "abc"):
        site.push(scene.train(site.pull(rank=4)), 1)
    assert scene.close().published
    assert scene.admin.model_status(scene.model).returned == ("cluster" in way or way == "empty disks")
