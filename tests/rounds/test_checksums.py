"""No damaged fact gets into a view, and no version is made with other weights than its receipts'."""

import pytest
from msgspec.structs import replace

from exactmerge.errors import Damaged, Unavailable
from exactmerge.rounds.state.checksums import with_checksums
from exactmerge.rounds.state.ledger import Change
from tests.rounds.common.checksums import closed_round
from tests.rounds.toy import Toy


def flips(data):
    return (data[:at] + bytes([data[at] ^ 1 << bit]) + data[at + 1 :] for at in range(len(data)) for bit in range(8))


def test_any_flipped_bit_in_a_facts_key_or_value_is_noticed():
    toy = Toy()
    before = toy.view()
    assert toy.commit(with_checksums(toy.accepting("x", "one", examples=100)))
    fact = toy.keys["entry/m/x"]
    damaged = [Change(fact.key, value, fact.revision) for value in flips(fact.value)]
    damaged += [Change(key.decode(errors="replace"), fact.value, fact.revision) for key in flips(fact.key.encode())]
    for change in damaged:
        with pytest.raises(Damaged):
            before.apply([change])
    assert not before.models["m"].accepted
    assert [receipt.examples for receipt in toy.model().accepted] == [100]


def test_results_that_were_made_with_different_weights_are_not_published_together():
    toy = closed_round()
    assert toy.commit(toy.recording(0, "right"))
    sound = toy.keys["entry/m/x"]
    toy.keys[sound.key] = Change(sound.key, sound.value.replace(b":100", b":900"), sound.revision)
    assert toy.commit(toy.recording(1, "wrong"))
    for _ in ("as the damaged node sees it", "as the others do"):
        with pytest.raises(Unavailable, match=r"different weights.*round discard m"):
            toy.publishing()
        toy.keys[sound.key] = sound


def test_results_of_an_earlier_release_are_published_though_they_name_no_weights():
    toy = closed_round()
    for matrix in range(2):
        assert toy.commit(toy.recording(matrix, f"result{matrix}"))
        recorded = toy.model().results[matrix]
        toy.put(f"result/m/{matrix}", replace(recorded, inputs=recorded.inputs[:64]))
    assert toy.commit(toy.publishing())
