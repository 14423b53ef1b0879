"""Late work outlasts a fault of the site's disk that leaves it whole."""

import pytest

from exactmerge import Refused
from exactmerge.verify import proofs
from tests.client.common.carry import step
from tests.client.federation import Federation


@pytest.mark.xfail(strict=True, raises=Refused, reason="only the log counts, and a write to it may fail or be lost")
def test_late_work_is_carried_though_the_log_lacks_its_proof(cluster, tmp_path, real_default):
    federation = Federation(cluster, tmp_path, max_rank=16)
    federation.advance()
    site, other = federation.site(), federation.site("other")
    site.pull(4)
    late = step(site, 0)
    for log in (site.workspace.folder / proofs.LOGS).glob("*.jsonl"):
        log.write_bytes(b"")  # as a full disk leaves it, or a power cut
    proofs.recent.clear()
    other.push(other.pull(4).adapter, 1, assume_start=True)
    federation.close()
    assert site.pull(4, carry=late).carried.state == "late"
