"""What test_witness.py shares with other tests."""

from exactmerge.rounds import admin
from exactmerge.rounds.cluster import retention


def go_on(toy, *rounds):
    for sites in rounds:
        for site in sites:
            assert toy.commit(toy.accepting(site, f"{site}{toy.model().round.number}"))
        assert toy.commit(toy.closing())
        toy.finish()
        if collecting := retention.collect(toy.view(), "m"):
            assert toy.commit(collecting)


def roll_back(toy, keys):
    toy.keys = dict(keys)
    toy.start("a")


CHANGES = {
    "an upload": lambda toy: toy.commit(toy.accepting("y", "y1")),
    "a version": lambda toy: go_on(toy, "y"),
    "a revocation": lambda toy: toy.commit(admin.set_token(toy.view(), "m", "y", None, 0)),
    "a deletion": lambda toy: toy.commit(admin.delete_model(toy.view(), "m", "m1", 0)) and toy.create("m2"),
}
