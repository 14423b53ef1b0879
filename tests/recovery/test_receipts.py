"""A recovery keeps the receipts of the history that it chooses, and no others."""

import pytest

from exactmerge import Refused
from tests.ops.tools import until


def test_expired_receipts_outlast_a_recovery_and_those_that_it_gives_up_do_not(one_machine):
    scene = one_machine()
    scene.admin.set_policy(scene.model, keep_versions=1, keep_uploads=0)

    def count(folder=None):
        site = scene.site("a", folder=folder)
        receipt = site.push(trained := scene.train(site.pull(rank=4)), 1)
        scene.close()
        return trained, receipt

    first, receipt = count()
    count(), count()
    until(lambda: 1 not in scene.site("a").latest().kept, "version 1 to expire")
    scene.admin.set_policy(scene.model, keep_versions=9)
    copy = scene.copy_ledger()
    given_up, _ = count("lost")  # That folder would send it again.
    scene.choose_copy(copy)
    scene.unlock()
    count()
    (site := scene.site("a", folder="another")).pull(rank=4)
    assert site.push(first, 1) == receipt
    with pytest.raises(Refused):
        site.push(given_up, 1)
