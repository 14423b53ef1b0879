"""What test_checksums.py shares with other tests."""

from tests.rounds.toy import Toy


def closed_round():
    toy = Toy()
    for site in "xy":
        assert toy.commit(toy.accepting(site, f"from{site}", examples=100))
    assert toy.commit(toy.closing())
    return toy
