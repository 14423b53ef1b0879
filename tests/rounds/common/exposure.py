"""What test_exposure.py shares with other tests."""

from exactmerge.rounds import admin


def upload(toy, sites, **alike):
    for site in sites:
        assert toy.commit(toy.accepting(site, f"{site}{toy.revision}", **{"rank": 8, "update_norm": 1.0} | alike))


def roll_back(toy, version):
    assert toy.commit(admin.rollback(toy.view(), "m", toy.model().round.number, version, True, 0))
    toy.finish()
