"""Rows leave the ledger on a real node."""

from msgspec.structs import replace

from exactmerge.client.admin.backup import back_up, restore, restoring, snapshots
from exactmerge.formats.documents import encode
from exactmerge.rounds.state import books
from tests.client.federation import Federation
from tests.ops.tools import request, until

ROWS = books.LOOSE_ROWS + 50


def with_rows(saved, *_):
    """As in a snapshot that is taken while scores pour in."""
    return replace(saved, books={f"row/{saved.name}/crowded/{number:04}": "1" for number in range(ROWS)})


def test_the_book_of_a_restore_that_was_cut_keeps_no_other_in_the_ledger(start_cluster, tmp_path, monkeypatch):
    federation = Federation(cluster := start_cluster(nodes=1), tmp_path, width=16)
    admin, model = federation.admin, federation.model
    back_up(admin, tmp_path / "backup")
    admin.delete_model(model, admin.model_status(model).id)
    (saved,) = snapshots(tmp_path / "backup")[0].backup.models
    cut = with_rows(replace(saved, name="a", round=replace(saved.round, model_id="0" * 16)))
    for path, status in (("models", 200), ("models/finish", 503)):
        assert request(cluster.url, "POST", f"/v1/restore/{path}", cluster.admin_token, encode(cut)).status == status
    keys = admin.status().ledger_keys
    assert keys > ROWS

    monkeypatch.setattr(restoring, "_with_later_safeguards", with_rows)
    restore(admin, tmp_path / "backup")
    until(lambda: admin.status().ledger_keys < keys + ROWS, "the second model's rows to leave the ledger")
