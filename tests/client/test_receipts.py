"""An adapter gets one answer for the model's life, by every route, whatever the admin has done since."""

import json
import shutil

import pytest

from exactmerge import ExactMergeError, Refused
from exactmerge.client.admin.backup import back_up, restore
from tests.client.common.careless import curl
from tests.client.federation import CONFIG, Federation
from tests.ops.tools import until


@pytest.fixture
def brief(start_cluster, tmp_path):
    """A model that keeps only its newest versions."""
    federation = Federation(start_cluster(nodes=1), tmp_path, width=16, keep_versions=2, keep_uploads=0)
    federation.advance()
    return federation


def pushed(federation, name):
    site = federation.site(name)
    trained = federation.train(site.pull(rank=4))
    return trained, site.push(trained, 1)


def unstamp(adapter):
    (adapter / CONFIG).write_text(json.dumps(json.loads((adapter / CONFIG).read_text()) | {"revision": None}))


def let_expire(federation, round, *sites):
    """Each of these sites uploads again, so its last receipt tells nothing of that round."""
    for _ in range(3):
        for name in sites:
            pushed(federation, name)
        federation.advance()
    until(lambda: {round - 1, round}.isdisjoint(federation.site("other").latest().kept), "the versions to expire")


def answers(federation, name, adapter):
    """The upload that curl and another folder are each told of, or else the error's code."""
    by_curl = curl(federation, adapter, site=name)
    (site := federation.site(name, folder=f"another-{name}")).pull(rank=4)
    try:
        return by_curl.get("upload") or by_curl["code"], site.push(adapter, 1).upload
    except ExactMergeError as error:
        return by_curl.get("upload") or by_curl["code"], error.code


def test_each_fate_outlasts_its_version_and_a_restore(brief, tmp_path):
    admin, model = brief.admin, brief.model
    unsent = brief.train(brief.site("a").pull(rank=4))
    (counted, receipt), (excluded, _) = pushed(brief, "a"), pushed(brief, "b")
    admin.exclude(model, ["b"])
    brief.close()
    undone, undone_receipt = pushed(brief, "a")
    brief.close()
    admin.rollback(model, 2)
    discarded, last = pushed(brief, "a")
    admin.discard_round(model)
    let_expire(brief, last.round, "a", "b")
    for is_restored in (False, True):
        assert answers(brief, "a", counted) == (receipt.upload,) * 2
        assert answers(brief, "a", undone) == (undone_receipt.upload,) * 2
        assert answers(brief, "b", excluded) == answers(brief, "a", discarded) == ("set_aside",) * 2
        assert answers(brief, "a", unsent) == answers(brief, "b", counted) == ("round_closed", "wrong_start")
        assert brief.site("a").push(counted, 1) == receipt
        if not is_restored:
            back_up(admin, tmp_path / "backup")
            admin.delete_model(model, admin.model_status(model).id)
            restore(admin, tmp_path / "backup")


def test_an_erased_sites_receipts_are_gone_and_its_namesake_is_not_told_no(brief):
    (erased, receipt), (kept, other) = pushed(brief, "a"), pushed(brief, "b")
    brief.close()
    let_expire(brief, 2, "a", "b")

    def is_in_a_backup(folder):
        back_up(brief.admin, folder)
        return any(receipt.upload.encode() in path.read_bytes() for path in folder.rglob("*") if path.is_file())

    assert is_in_a_backup(brief.folder / "before")
    brief.admin.erase_site(brief.model, "a")
    assert not is_in_a_backup(brief.folder / "after")
    del brief.tokens["a"]
    pushed(brief, "a")
    assert answers(brief, "a", erased) == ("forgotten", "unknown")
    assert answers(brief, "b", kept) == (other.upload,) * 2


def test_an_upload_that_came_without_its_values_digest_is_never_called_refused(brief, monkeypatch):
    """As the sites of 0.7.0 send theirs."""
    with monkeypatch.context() as patched:
        patched.setattr("exactmerge.verify.identifying.values_digest", lambda *_: "")
        trained, receipt = pushed(brief, "a")
    brief.close()
    let_expire(brief, 2, "a")
    assert answers(brief, "a", trained) == (receipt.upload,) * 2
    unstamp(unstamped := shutil.copytree(trained, brief.folder / "unstamped"))
    assert answers(brief, "a", unstamped) == ("forgotten", "unknown")
    with pytest.raises(Refused):
        brief.site("a").push(trained, 2)


def test_values_that_a_rollback_undid_are_not_taken_for_a_push_from_the_new_start(brief):
    site = brief.site("a")
    receipt = site.push(fresh := brief.train(site.pull(rank=0), fresh_rank=2), 1)
    brief.close()
    site.pull(rank=0)
    assert site.push(fresh, 1) == receipt
    brief.admin.rollback(brief.model, 1)
    site.pull(rank=0)
    with pytest.raises(Refused, match="counted in round 2, which was rolled back"):
        site.push(fresh, 1)


def moved(federation):
    """To a new model, which the federation then stands for. Returns the name of the old one."""
    old, federation.model = federation.model, f"{federation.model}-heir"
    federation.admin.create_model(federation.model, base=federation.base, like=old)
    federation.admin.take_over_sites(federation.model, old)
    return old


def test_a_site_is_not_given_the_receipt_of_its_namesake_at_a_model_that_it_never_had(brief):
    trained, _ = pushed(brief, "a")
    brief.close()
    brief.admin.create_model(unrelated := f"{moved(brief)}-unrelated", base=brief.base)
    brief.model, brief.tokens = unrelated, {}
    brief.site("a")
    assert answers(brief, "a", trained) == ("wrong_start",) * 2


@pytest.mark.parametrize("then", ["revoke", "erase", "delete"])
def test_what_counted_at_a_model_that_the_site_has_left_is_never_called_refused(brief, then):
    admin, (trained, receipt) = brief.admin, pushed(brief, "a")
    unstamp(unstamped := shutil.copytree(trained, brief.folder / "unstamped"))
    brief.close()
    old = moved(brief)
    if then == "delete":
        admin.delete_model(old, admin.model_status(old).id)
    else:
        admin.revoke_token(brief.model, "a")
        (admin.erase_site if then == "erase" else admin.revoke_token)(old, "a")
    brief.tokens["a"] = admin.rotate_token(brief.model, "a")
    expected = (receipt.upload,) * 2 if then == "revoke" else ("forgotten", "unknown")
    assert answers(brief, "a", trained) == answers(brief, "a", unstamped) == expected


@pytest.mark.parametrize("has_expired", [False, True])
def test_a_form_that_counted_is_not_refused_at_the_model_that_the_site_has_left(brief, has_expired):
    unsent = brief.train(brief.site("a").pull(rank=4))
    (trained, receipt), (excluded, _) = pushed(brief, "a"), pushed(brief, "b")
    unstamp(unstamped := shutil.copytree(trained, brief.folder / "unstamped"))
    idle = brief.train(brief.site("idle").pull(rank=4))
    brief.admin.exclude(brief.model, ["b"])
    if has_expired:
        brief.close()
        let_expire(brief, receipt.round, "a")
    brief.model = moved(brief)
    assert curl(brief, trained)["upload"] == curl(brief, unstamped)["upload"] == receipt.upload
    assert curl(brief, excluded, site="b")["code"] == "set_aside"
    assert curl(brief, unsent)["code"] == curl(brief, idle, site="idle")["code"] == "moved"
    assert brief.admin.model_status(brief.model).accepted == (0 if has_expired else 2)
    brief.admin.delete_model(brief.model, brief.admin.model_status(brief.model).id)
    assert curl(brief, trained)["code"] == "forgotten"


def test_nor_is_it_given_the_receipt_of_a_namesake_there(brief):
    trained, _ = pushed(brief, "a")
    stranger, brief.tokens = brief.model, {}
    brief.model = f"{stranger}-other"
    brief.admin.create_model(brief.model, base=brief.base)
    brief.site("a"), moved(brief)
    brief.model = stranger
    assert curl(brief, trained)["code"] == "moved"
