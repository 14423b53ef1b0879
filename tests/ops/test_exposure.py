"""The admin and the sites hear of what a version gives away, on a real cluster."""

import pytest

from exactmerge import Refused
from tests.client.federation import Federation
from tests.client.roles import as_auditor
from tests.ops.test_backup import push


def test_a_restore_says_what_it_may_give_away(start_cluster, tmp_path, command):
    federation = Federation(cluster := start_cluster(nodes=1), tmp_path)
    admin, model = federation.admin, federation.model
    push(federation, "a")
    command(cluster, "backup", "--out", tmp_path / "backup", *as_auditor(admin))
    assert "give away" not in command(cluster, "restore", "--from", tmp_path / "backup")
    admin.delete_model(model, admin.model_status(model).id)
    said = command(cluster, "restore", "--from", tmp_path / "backup")
    assert "pulled a version 1" in said and "give away" in said and "Discarding round 1 is no cure" in said


def test_a_rollback_says_what_it_may_give_away_and_a_discard_has_nothing_to_say(cluster, tmp_path, command):
    federation = Federation(cluster, tmp_path)
    federation.advance()
    assert "give away" not in command(cluster, "round", "discard", federation.model)
    said = command(cluster, "round", "rollback", federation.model, "--to", 0)
    assert "give away" in said and "only while version 1 is kept" in said


def test_a_clinic_that_leaves_does_not_publish_the_round_and_a_misspelt_one_does_not_block_it(
    cluster, tmp_path, command
):
    federation = Federation(cluster, tmp_path, min_sites=None)
    admin, model = federation.admin, federation.model
    push(federation, "a", "b")
    federation.site("misspelt")
    assert "--min-sites" not in command(cluster, "site", "revoke", model, "misspelt")
    assert admin.model_status(model).min_sites == 2

    federation.site("leaver").pull(rank=4)
    way_out = f"`exactmerge model policy {model} --min-sites 2`"
    assert way_out in command(cluster, "site", "revoke", model, "leaver")
    assert way_out in command(cluster, "status", model)
    with pytest.raises(Refused, match="at least 3"):
        federation.close()
    command(cluster, *way_out.strip("`").split()[1:])
    assert federation.close().published


def test_the_only_site_of_high_rank_is_flagged_and_told(cluster, tmp_path, command, caplog):
    federation = Federation(cluster, tmp_path, min_sites=None)
    push(federation, "a", "b")
    site = federation.site("high")
    site.push(federation.train(site.pull(rank=16)), examples=1)
    assert "update of high: it alone has a rank over 4" in command(cluster, "round", "report", federation.model)
    assert federation.close().published
    federation.site("a").wait()
    assert "differential privacy" not in caplog.text
    site.wait()
    assert "from version 1, since it alone has a rank over 4; only differential privacy" in caplog.text
    assert [row.site for row in federation.admin.round_report(federation.model).sites if row.flagged] == ["high"]
