"""A site is erased from a running cluster."""

import json
import logging
import secrets
from contextlib import suppress
from pathlib import Path

import pytest

from exactmerge import Admin, Refused
from exactmerge.client.admin.audit import audit
from exactmerge.client.admin.backup import back_up, prune, restore, restoring
from exactmerge.client.admin.backup.archive import Archive
from exactmerge.client.admin.leaving import snapshots_in_log
from exactmerge.formats import chain
from exactmerge.formats.api import Action
from exactmerge.formats.documents import encode
from exactmerge.rounds.identity import erasure
from exactmerge.rounds.state import books
from exactmerge.rounds.state.ledger import Delete, Transaction
from exactmerge.server.node.logs import JsonLines
from tests.client.federation import Federation, contents
from tests.client.roles import auditor
from tests.ops.common.corners import cut_upload
from tests.ops.tools import logs_of, request, until
from tests.rounds.toy import Toy

LEAVER, SECOND, LOSS = "St Mary's Leaver", "Other Leaver", 7.654321


def push(federation, *names):
    sites = map(federation.site, names)
    losses = ({"loss": LOSS if name == LEAVER else 1.0} for name in names)
    return [
        site.push(federation.train(site.pull(rank=4)), examples=5, metrics=loss).upload
        for site, loss in zip(sites, losses, strict=True)
    ]


def has_traces(paths):
    try:
        return any(trace in path.read_bytes() for path in paths for trace in (b"Leaver", str(LOSS).encode()))
    except FileNotFoundError:
        return True


@pytest.mark.parametrize("state", ["open", "held"])
def test_nothing_of_it_is_left_and_all_else_goes_on(start_cluster, tmp_path, command, state):
    federation = Federation(cluster := start_cluster(nodes=3), tmp_path, width=16)
    admin, model, uploads = federation.admin, federation.model, []
    back_up(admin, tmp_path / "backup")
    for examples in range(1, books.LOOSE_ROWS + 20 if state == "open" else 2):
        federation.site(LEAVER).report(0, {"loss": LOSS}, examples)
    until(lambda: admin.status().ledger_keys < books.LOOSE_ROWS, "some scores to leave the ledger")
    for names in ([LEAVER, SECOND, "a"], [SECOND, "a"], [LEAVER, "a"]):
        uploads += push(federation, *names)[:-1]
        federation.close()
    federation.site("a").report(1, {"loss": 1.0}, 5)
    admin.set_policy(model, hold=state == "held")
    uploads += push(federation, LEAVER, "a", "b")[:1]
    with pytest.raises(Refused, match="has no upload from"):
        admin.exclude(model, [SECOND])
    if state == "held":
        federation.close()
    taken, head, before = (
        back_up(auditor(admin), tmp_path / "backup"),
        admin.verify_log().head,
        contents(federation.export()),
    )
    assert [each["version"] for each in command(cluster, "site", "history", model, LEAVER, "--json")["versions"]] == [
        1,
        3,
    ]

    done = command(cluster, "site", "erase", model, LEAVER, "--backup", tmp_path / "backup", "--json")
    assert (done["versions"], done["set_aside"], done["snapshots"]) == ([1, 3], 4, [taken.snapshot])
    assert admin.erase_site(model, SECOND).snapshots == [taken.snapshot.rpartition("-")[0]]
    with pytest.raises(Refused, match="revoked"):
        federation.site(LEAVER).whoami()
    assert [site.name for site in admin.sites(model)] == ["a", "b"] and admin.verify_log(head)
    assert any(line.action == "erase_site" and "round 4 is set aside" in line.detail for line in admin.log())
    assert [score.site for score in admin.scores(model)] == ["a"]
    assert done["alias"] in command(cluster, "round", "report", model, "--round", 1)
    until(lambda: not has_traces(Path(cluster.dir).glob("node*/data/blobs/*")), "its files to go")
    until(lambda: not has_traces(Path(cluster.dir).glob("node*/data/presence.json")), "its presence to go")
    back_up(auditor(admin), later := tmp_path / "later")
    assert not has_traces(path for path in later.rglob("*") if path.is_file())
    assert "Leaver" not in json.dumps(command(cluster, "log", "--json"))
    assert not any(path.suffix[1:] in uploads for path in Path(cluster.dir).glob("node*/data/blobs/*"))

    assert contents(federation.export())["model.safetensors"] == before["model.safetensors"]
    assert "erased" in (found := audit(auditor(admin), model, 3)).not_recomputed and not found.problems
    admin.set_policy(model, hold=False, keep_versions=2, keep_uploads=1)
    admin.close_round(model, round=4)
    assert federation.site("a").wait(after=3, timeout=120) == 4
    found = audit(auditor(admin), model, 4)
    assert (found.verdict, [each.site for each in found.counted]) == ("passed", ["a", "b"])
    until(lambda: admin.latest(model).kept == [0, 3, 4], "old versions to expire")
    admin.add_site(model, LEAVER)
    assert not admin.site_history(model, LEAVER).versions and "Traceback" not in logs_of(cluster)

    admin.delete_model(model, admin.model_status(model).id)
    restore(admin := Admin(cluster.url, cluster.admin_token), later)
    assert admin.close_round(model, wait=True, timeout=120).sites == 2 and admin.round_report(model, 1).sites


def test_it_names_the_model_that_the_site_came_from_and_erases_it_there_after_a_deletion(cluster, tmp_path, command):
    old, new = (Federation(cluster, tmp_path, width=16) for _ in range(2))
    admin, key, backup = old.admin, tmp_path / "key", tmp_path / "backup"
    admin.add_sites(old.model, [LEAVER, "stayer"])
    admin.take_over_sites(new.model, old.model)
    key.write_text(secrets.token_hex(32))
    taken = back_up(admin, backup, key_file=key)
    admin.delete_model(old.model, admin.model_status(old.model).id)
    head, where = admin.verify_log().head, ("--backup", backup, "--key-file", key)

    said = command(cluster, "site", "erase", new.model, LEAVER, *where)
    assert f"site erase {old.model} " in said and taken.snapshot in said
    assert "there is no model" in command(cluster, "site", "erase", old.model, "mistyped", code=3)
    said = command(cluster, "site", "erase", old.model, LEAVER, *where)
    assert "site erase" not in said and taken.snapshot in said
    lines = json.dumps(command(cluster, "log", "--json"))
    assert "Leaver" not in lines and lines.count("stayer") == 2 and admin.verify_log(head)


def test_a_restore_says_whom_it_brings_back_and_does_not_merge_the_erased_upload(start_cluster, tmp_path, caplog):
    federation = Federation(start_cluster(nodes=1), tmp_path, width=16)
    admin, model = federation.admin, federation.model
    push(federation, LEAVER, "a", "revoked")
    back_up(auditor(admin), tmp_path / "backup")
    admin.revoke_token(model, "revoked")
    admin.erase_site(model, LEAVER)
    admin.delete_model(model, admin.model_status(model).id)
    restore(admin, tmp_path / "backup")
    assert federation.close().sites == 2 and admin.site_history(model, LEAVER).set_aside == [1]
    assert f"has brought back {LEAVER!r}, whom" in caplog.text
    admin.erase_site(model, LEAVER)
    assert not any("Leaver" in line.detail for line in admin.log())


def test_a_name_that_is_enrolled_again_is_told_of_which_rounds_its_receipts_are_gone(federation):
    admin, model, url = federation.admin, federation.model, federation.cluster.url
    push(federation, LEAVER, "a")
    federation.close()
    admin.erase_site(model, LEAVER)
    again = request(url, "GET", f"/v1/models/{model}/latest", admin.add_site(model, LEAVER)).json
    assert (again["receipt"], again["receipts_from"]) == (None, 3)
    assert federation.site("a").latest().receipts_from == federation.site("newcomer").latest().receipts_from == 0


@pytest.mark.parametrize("state", ["present", "deleted", "made anew"])
def test_it_can_be_repeated_and_names_each_snapshot_whose_log_has_the_name(start_cluster, tmp_path, state):
    federation = Federation(start_cluster(nodes=1), tmp_path, width=16)
    admin, model, backup = federation.admin, federation.model, tmp_path / "backup"
    admin.add_sites(model, [LEAVER, "first"])
    taken = [back_up(admin, backup).snapshot]
    if state != "present":
        admin.delete_model(model, admin.model_status(model).id)
    if state == "made anew":
        admin.create_model(model, base=federation.base)
    taken.append(back_up(admin, backup).snapshot)
    admin.erase_site(model, "first")  # That moves the log's lines into a volume.
    taken.append(back_up(admin, backup).snapshot)
    for _ in range(2):
        assert sorted(admin.erase_site(model, LEAVER, [backup]).snapshots) == sorted(taken)
        back_up(admin, backup)
        with pytest.raises(Refused, match=r"no site|no model"):
            admin.erase_site(model, "mistyped")
    assert not any("Leaver" in line.detail for line in admin.log())


def test_it_names_the_snapshot_of_a_backup_that_is_still_copying(start_cluster, tmp_path, monkeypatch):
    federation = Federation(cluster := start_cluster(nodes=1), tmp_path, width=16)
    admin, backup, add, named = Admin(cluster.url, cluster.admin_token), tmp_path / "backup", Archive.add, []
    first = back_up(admin, backup)
    federation.site(LEAVER), federation.advance()
    until(lambda: admin.whoami().time > first.time + 1, "another second")

    def erase_first(*arguments):
        named.extend(admin.erase_site(federation.model, LEAVER, [backup]).snapshots)
        return add(*arguments)

    monkeypatch.setattr(Archive, "add", erase_first)
    taken = back_up(federation.admin, backup).snapshot
    assert prune(backup, drop=named).dropped == [taken]


def test_a_settings_value_is_not_taken_for_a_site(cluster, tmp_path):
    one, other = (Federation(cluster, tmp_path, width=16) for _ in range(2))
    admin = one.admin
    admin.set_policy(one.model, settings={"ward": "cardiology"})
    with pytest.raises(Refused, match="no site"):
        admin.erase_site(one.model, "cardiology")
    admin.add_site(other.model, "cardiology")
    assert "site erase" not in str(admin.erase_site(other.model, "cardiology"))
    assert [line.action for line in admin.log_lines() if "'ward': 'cardiology'" in line.detail] == ["set_policy"]


def test_its_list_can_be_dropped_though_a_backup_was_cut(start_cluster, tmp_path, monkeypatch, caplog):
    federation = Federation(start_cluster(nodes=1), tmp_path, width=16)
    admin, backup = federation.admin, tmp_path / "backup"
    federation.site(LEAVER)
    first = back_up(admin, backup)
    federation.advance()
    until(lambda: admin.whoami().time > first.time + 1, "another second")
    with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError):
        patch.setattr(Archive, "add", lambda *_: 1 / 0)
        back_up(admin, backup)
    named, cut_at = admin.erase_site(federation.model, LEAVER, [backup]).snapshots, admin.whoami().time
    with pytest.raises(Refused, match="no snapshot"):  # It may still come.
        prune(backup, drop=named)
    until(lambda: admin.whoami().time > cut_at + 1, "another second")
    back_up(admin, backup)
    assert prune(backup, drop=named).dropped == [first.snapshot] and f"begins with {named[1]}" in caplog.text


def test_an_erasure_holds_for_a_later_snapshot_and_waits_for_a_restore_that_was_cut(
    start_cluster, tmp_path, monkeypatch
):
    federation, backup = Federation(cluster := start_cluster(nodes=1), tmp_path, width=16), tmp_path / "backup"
    admin, model = federation.admin, federation.model
    model_id, before = admin.model_status(model).id, back_up(admin, backup).snapshot
    token = admin.add_site(model, LEAVER)
    back_up(admin, backup)
    admin.delete_model(model, model_id)
    with monkeypatch.context() as patched, pytest.raises(ZeroDivisionError):
        patched.setattr(restoring, "_send", lambda *_: 1 / 0)
        restore(admin, backup)
    with pytest.raises(Refused, match="finish that or delete it"):
        admin.erase_site(model, LEAVER)
    restore(admin, backup, snapshot=before)
    admin.erase_site(model, LEAVER)
    admin.delete_model(model, model_id)
    restore(admin, backup)
    assert request(cluster.url, "GET", "/v1/me", token).status == 401


def test_it_names_the_snapshot_of_a_backup_that_has_yet_to_copy(start_cluster, tmp_path, monkeypatch):
    federation = Federation(cluster := start_cluster(nodes=1), tmp_path, width=16)
    admin, backup, begin, named = Admin(cluster.url, cluster.admin_token), tmp_path / "backup", Archive.begin_run, []
    federation.site(LEAVER)

    def erase_first(*arguments):
        named.extend(admin.erase_site(federation.model, LEAVER, [backup]).snapshots)
        return begin(*arguments)

    monkeypatch.setattr(Archive, "begin_run", erase_first)
    taken = back_up(federation.admin, backup).snapshot
    assert prune(backup, drop=named).dropped == [taken]


def test_a_drop_that_was_cut_can_be_repeated(start_cluster, tmp_path, monkeypatch):
    federation, backup = Federation(start_cluster(nodes=1), tmp_path, width=16), tmp_path / "backup"
    taken = back_up(federation.admin, backup).snapshot
    with monkeypatch.context() as patched, pytest.raises(ZeroDivisionError):
        patched.setattr(Archive, "sweep", lambda _: 1 / 0)
        prune(backup, drop=[taken])
    assert prune(backup, drop=[taken]).freed_bytes and not list(backup.glob("blobs/*"))
    assert prune(backup, drop=[taken.rpartition("-")[0]]).dropped == [taken]


def test_an_erasure_at_the_wrong_model_stores_no_name():
    with pytest.raises(Refused, match="no site") as refusal:
        erasure.begin(Toy().view(), "m", LEAVER, 0)
    assert "Leaver" not in str(refusal.value)  # The ledger keeps a refusal, for the request's repeats.


def test_its_files_that_the_ledger_does_not_list_go_though_the_round_never_ends(start_cluster, tmp_path):
    def files_of(site, folder="*"):
        found = []
        for path in Path(cluster.dir).glob(f"node*/data/{folder}/*.*.*"):
            with suppress(FileNotFoundError):
                found += [path] * (f'"site":"{site}"'.encode() in path.read_bytes())
        return found

    federation = Federation(cluster := start_cluster(nodes=1), tmp_path, refuse_outliers=True)
    admin, model = federation.admin, federation.model
    push(federation, *"bcde")
    federation.close()
    cut_upload(federation)
    for site in map(federation.site, (LEAVER, "stayer")):
        with pytest.raises(Refused, match="outliers"):
            site.push(federation.train(site.pull(rank=4), step=0.02), examples=5)
    admin.set_policy(model, hold=True)
    push(federation, SECOND, *"bcd")
    federation.close()
    admin.exclude(model, ["d"])
    until(lambda: admin.model_status(model).held, "the second merge")
    assert files_of("a", "partial") and files_of(LEAVER, "blobs") and len(files_of(SECOND, "blobs")) >= 3
    for site in (leaving := ("a", LEAVER, SECOND)):
        admin.erase_site(model, site)
    admin.add_site(model, LEAVER)
    until(lambda: not any(map(files_of, leaving)), "their files to go")
    assert files_of("stayer", "blobs")
    admin.set_policy(model, hold=False)
    assert federation.site("b").wait(after=1, timeout=120) == 2
    assert audit(auditor(admin), model, 2).verdict == "passed" and "Traceback" not in logs_of(cluster)


def test_an_enrolment_that_a_restore_has_put_at_the_logs_end_hides_no_snapshot():
    said = [("backup", "snapshot 20260101-000000"), ("add_sites", "m: 'a'"), ("restore_log", "")]
    assert snapshots_in_log((Action(0.0, *each) for each in said), "m", "a") == ["20260101-000000"]


def test_late_lines_from_an_older_clients_restore_bring_no_erased_name_back(start_cluster, tmp_path):
    federation = Federation(cluster := start_cluster(nodes=1), tmp_path)
    admin = federation.admin
    admin.add_sites(federation.model, ["leaver", "stayer"])
    lines = [*admin.log(), Action(1.0, "revoke_token", f"{federation.model}: 'leaver'")]  # The last is of 0.6.0.
    admin.erase_site(federation.model, "leaver")
    for _ in range(2):
        assert request(cluster.url, "POST", "/v1/restore/log", cluster.admin_token, encode(lines)).status == 204
    details = [line.detail for line in admin.log()]
    assert not any("leaver" in each for each in details) and sum("'stayer'" in each for each in details) == 2
    assert all(line.hash == chain.hash_of(line) for line in admin.log())


def test_a_nodes_own_log_names_no_site(start_cluster, tmp_path):
    federation = Federation(cluster := start_cluster(nodes=1), tmp_path)
    site = federation.site(LEAVER)
    site.push(federation.train(site.pull(rank=4)), examples=5)
    with pytest.raises(Refused, match="Leaver"):
        site.push(federation.train(site.pull(rank=4)), examples=5)
    assert "refused an upload" in logs_of(cluster) and "Leaver" not in logs_of(cluster)


def test_nor_does_an_error_that_it_logs():
    toy = Toy(sites=["Leaver", "Mary's", "Stayer"])
    assert toy.act(erasure.begin(toy.view(), "m", "Leaver", 0))
    assert toy.commit(Transaction((), (Delete("site/m/Leaver"),)))
    view = toy.view()
    error = KeyError("the node's", ["Leaver", "Mary's"], "entry/gone/Early Leaver", "Stayer", "/a/file")
    record = logging.LogRecord("source", logging.ERROR, "", 0, "%s", (error,), (KeyError, error, None))
    line = json.loads(JsonLines("node", lambda text: erasure.is_a_name(view, text)).format(record))
    told = """("the node's", [[site], [site]], 'entry/gone/[site]', [site], '/a/file')"""
    assert (line["message"], line["traceback"]) == (told, f"KeyError: {told}")
