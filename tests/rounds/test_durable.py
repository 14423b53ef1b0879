"""Which copies of a result count towards the quorum that a publish needs."""

from exactmerge.rounds import admin, rules
from tests.rounds.toy import Toy


def test_a_forgotten_node_holds_no_copy():
    toy = Toy("abcde")
    assert toy.commit(toy.accepting("x", "upload")) and toy.commit(toy.closing())
    assert toy.commit(toy.recording(0, "result", nodes="de"))
    toy.stop("e")
    assert rules.is_durable(toy.view(), toy.model().blob("result"))
    assert toy.commit(admin.forget_node(toy.view(), "e", 0))
    assert not rules.is_durable(toy.view(), toy.model().blob("result"))
