"""The admin and the sites hear of what a version gives away, on a real cluster."""

from tests.client.federation import Federation
from tests.ops.test_backup import push


def test_a_restore_says_what_it_revives_and_what_it_may_give_away(start_cluster, tmp_path, command):
    federation = Federation(cluster := start_cluster(nodes=1), tmp_path)
    admin, model = federation.admin, federation.model
    push(federation, "a")
    command(cluster, "backup", "--out", tmp_path / "backup")
    assert "give away" not in command(cluster, "restore", "--from", tmp_path / "backup")
    admin.delete_model(model, admin.model_status(model).id)
    said = command(cluster, "restore", "--from", tmp_path / "backup")
    assert "revoked or rotated since the backup work again" in said
    assert "pulled a version 1" in said and "give away" in said


def test_a_rollback_says_what_it_may_give_away_and_a_discard_has_nothing_to_say(cluster, tmp_path, command):
    federation = Federation(cluster, tmp_path)
    federation.advance()
    assert "give away" not in command(cluster, "round", "discard", federation.model)
    assert "give away" in command(cluster, "round", "rollback", federation.model, "--to", 0)
