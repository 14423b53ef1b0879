"""Each round's bytes, as `status` gives them."""

import time

from tests.simulation.common.folds import federation
from tests.simulation.runner import simulate

ROUNDS = 12


def rounds_with_no_pause(cluster):
    """Each one's bytes, and what the nodes have sent to sites since the first."""
    model = federation(cluster, keep_versions=ROUNDS + 1)

    def sent_bytes():
        return sum(node.usage.site_bytes for node in model.admin.status().nodes)

    model.push()
    before = sent_bytes()
    model.close()
    for _ in range(ROUNDS - 1):
        model.round()
    model._kept_site().fetch()
    time.sleep(60)
    return model.status().versions[1:], sent_bytes() - before


def test_rounds_that_are_quicker_than_the_measuring_all_have_their_bytes():
    versions, sent_bytes = simulate(rounds_with_no_pause)
    assert len(versions) == ROUNDS and all(one.site_bytes and one.cross_zone_bytes for one in versions)
    assert sum(one.site_bytes for one in versions) == sent_bytes
