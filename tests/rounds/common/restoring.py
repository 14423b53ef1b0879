"""What test_restoring.py shares with other tests."""

import pytest
from msgspec.structs import replace

from exactmerge.errors import ExactMergeError
from exactmerge.formats import chain
from exactmerge.rounds.archive import backup
from exactmerge.rounds.state.lineage import Lineage
from tests.rounds.toy import Toy

delete, begin, restore = Toy.delete, Toy.begin_restore, Toy.restore


def snapshot(toy):
    return backup.snapshot(toy.view(), 0)


def as_of_an_earlier_release(taken, name="earlier"):
    def without_ids(sites):
        return {site: replace(each, id="") for site, each in sites.items()}

    models = [
        replace(each, format=5, lives=(), ended=frozenset(), sites=without_ids(each.sites)) for each in taken.models
    ]
    return backup.with_lives(replace(taken, models=models, lineage=Lineage(), lasting={}), name)


def roll_back(toy, disks):
    toy.keys = dict(disks)
    toy.start("a")


def restore_in_place(toy, taken):
    delete(toy)
    known = backup.lasting_of(snapshot(toy))
    restore(toy, *backup.with_all_that_lasts(taken.models, backup.lasting_of(taken), [known]))


def check_against_restored_head(lines, head):
    """That code comes only once every other check has passed, and the head that it gives then holds."""
    with pytest.raises(ExactMergeError, match=f"--head {lines[-1].hash}") as doubt:
        chain.verify(lines, head)
    assert doubt.value.code == "restored_log" and chain.verify(lines, str(doubt.value).split()[-1])


def with_uploads(sites="x", **policy):
    toy = Toy(**policy)
    toy.round()
    for site in sites:
        assert toy.commit(toy.accepting(site, site))
    return toy
