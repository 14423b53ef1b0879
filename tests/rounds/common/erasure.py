"""What test_erasure.py shares with other tests."""

from exactmerge.rounds.identity import erasure


def finish(toy, site):
    while alias := erasure.alias_during(toy.model(), site):
        assert toy.commit(erasure.next_write(toy.view(), "m", site, alias))
