"""What test_obstacles.py shares with other tests."""

from exactmerge.rounds import admin

BOTH, FIRST, NEITHER = b"\xc0", b"\x80", b"\x00"


def exclude(toy, *sites):
    assert toy.commit(admin.exclude(toy.view(), "m", toy.model().round.number, sites, 0))


def publish(toy):
    assert toy.commit(toy.closing())
    toy.finish()
