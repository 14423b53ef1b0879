"""Every copy of a file of a model's records is lost."""

from pathlib import Path

import pytest

from exactmerge import Unavailable
from exactmerge.client.admin.backup import back_up, restore
from exactmerge.rounds.state import books
from tests.client.federation import Federation
from tests.ops.common.backup_faults import hasty
from tests.ops.tools import until


@pytest.mark.long
def test_a_site_is_erased_all_the_same_and_its_history_names_the_gap(start_cluster, tmp_path):
    federation = Federation(
        cluster := start_cluster(nodes=1), tmp_path, width=16, keep_versions=1000, keep_uploads=1000
    )
    admin, model, site = federation.admin, federation.model, federation.site("leaver")
    site.push(federation.train(site.pull(rank=4)), examples=1)
    federation.close()
    federation.advance(books.LOOSE_ROWS + 1)
    blobs = Path(cluster.nodes[0].dir, "data/blobs")
    for path in until(lambda: [each for each in blobs.iterdir() if b'["000000000001",[1,' in each.read_bytes()], "it"):
        path.unlink()
    assert admin.site_history(model, "leaver").incomplete_until == books.AT_ONCE
    erased = admin.erase_site(model, "leaver")
    assert any(f"up to version {books.AT_ONCE}, of which there is no record" in line for line in erased.stays)

    with pytest.raises(Unavailable, match="some records"):
        back_up(hasty(federation), folder := tmp_path / "backup")
    for _ in range(2):
        admin.delete_model(model, admin.model_status(model).id)
        restore(admin, folder)
        assert admin.site_history(model, erased.alias).incomplete_until == books.AT_ONCE
        back_up(admin, folder)
