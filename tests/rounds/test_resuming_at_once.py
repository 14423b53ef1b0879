"""Several nodes mend an accepted ledger at once, from notes of different ages, and are paused and killed midway."""

import random
from contextlib import suppress

import pytest

from exactmerge.errors import Unavailable
from exactmerge.rounds import admin, backup, resuming, retention
from tests.rounds.test_restoring import restore_in_place, snapshot
from tests.rounds.test_resuming import accept, advance, note
from tests.rounds.toy import Toy

SEEDS = 80


def serve(toy, node, noted):
    """It joins, says which of the listed files it has, and lets expired versions go."""
    toy.start(node, now=toy.revision)
    held = [saved.id_of(blob) for saved in noted.furthest for blob in saved.blobs]
    if holding := retention.set_holding(toy.view(), held, node, toy.view().incarnation(node), True):
        assert toy.commit(holding)
    if collecting := retention.collect(toy.view(), "m"):
        assert toy.commit(collecting)


def mending(toy, node, noted):
    """As a node runs the steps. Others have their turn before each look at the ledger, and before each write."""
    while True:
        with suppress(Unavailable):
            mirrored = toy.view()
            for step in resuming.steps(noted, mirrored, toy.revision):
                while transaction := step(toy.view()):
                    yield
                    has_landed = toy.commit(transaction)
                    yield
                    vars(mirrored).update(vars(toy.view()))
                    if has_landed:
                        break
            return serve(toy, node, noted)
        yield


def accept_at_once(toy, notes, chance):
    notes = dict(zip("abc", notes, strict=True))
    nodes = {node: mending(toy, node, noted) for node, noted in notes.items()}
    while nodes:
        node = chance.choice(list(nodes))
        for _ in range(chance.choice([1, 1, 2, 3, 5, 8, 30])):
            if next(nodes[node], "joined") == "joined":
                del nodes[node]
                break
            assert toy.model().version in toy.model().versions
        else:
            if chance.random() < 0.1:
                nodes[node] = mending(toy, node, notes[node])


def history(past):
    """A copy of the ledger, and the notes of nodes that died on the way from there. The last saw the end."""
    toy, notes = Toy(keep_versions=3), []
    advance(toy, 1)
    if "pinned" in past:
        assert toy.commit(admin.set_pin(toy.view(), "m", 1, True, 0))
    copy, taken = dict(toy.keys), snapshot(toy)
    if "given up" in past:
        advance(toy, 2)
        copy = dict(toy.keys)
    if "restore" in past:
        restore_in_place(toy, taken)
    for _ in range(7):
        advance(toy, 1)
        notes.append(note(toy))
    return toy, copy, notes


def kept(toy):
    (saved,) = snapshot(toy).models
    return saved.version, saved.versions, saved.pins, saved.metrics, set(saved.blobs)


@pytest.mark.parametrize("past", ["plain", "pinned", "a restore", "pinned, and a restore", "given up by a restore"])
def test_the_newest_note_wins_whole_in_any_interleaving(past, monkeypatch):
    monkeypatch.setattr(backup, "AT_ONCE", 6)
    toy, copy, notes = history(past)
    truth = kept(toy)
    for seed in range(SEEDS):
        chance, toy.keys = random.Random(seed), dict(copy)
        accept_at_once(toy, [notes[-1], *chance.choices(notes, k=2)], chance)
        assert kept(toy) == truth, seed


@pytest.mark.parametrize("rounds", [4, 8, 12])
@pytest.mark.parametrize("by", ["a restore", "a ledger"])
def test_so_it_does_over_nodes_that_were_away_while_the_model_was_put_back(by, rounds, monkeypatch):
    monkeypatch.setattr(backup, "AT_ONCE", 6)
    toy, away = Toy(keep_versions=3), []
    advance(toy, 1)
    copy = dict(toy.keys)
    advance(toy, 1)
    taken = snapshot(toy)
    for _ in range(6):
        advance(toy, 1)
        away.append(note(toy))
    later = dict(toy.keys)
    for _ in range(2):
        advance(toy, 1)
        away.append(note(toy))
    if by == "a restore":
        restore_in_place(toy, taken)
    else:
        toy.keys = later
        accept(toy, away[-1])
        rounds //= 4
    advance(toy, rounds)
    own, truth = note(toy, away[-1]), kept(toy)
    for seed in range(SEEDS):
        chance, toy.keys = random.Random(seed), dict(copy)
        accept_at_once(toy, [own, *chance.choices(away[-6:], k=2)], chance)
        assert kept(toy) == truth, seed
