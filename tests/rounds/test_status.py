"""What `status` says of a round that waits for the nodes."""

from msgspec.structs import replace

from exactmerge.rounds.cluster import retention
from exactmerge.rounds.reports import status
from tests.rounds.common.room import tell
from tests.rounds.toy import LAYOUT, Toy


def cause(toy, now=0, layout=LAYOUT):
    return status.model_status(toy.view(), toy.model(), layout, now).waiting_for


def closed():
    toy = Toy()
    assert toy.commit(toy.accepting("x", "upload"))
    assert toy.commit(toy.closing())
    return toy


def test_a_result_that_lacks_its_second_copy():
    toy = closed()
    for matrix in range(2):
        assert toy.commit(toy.recording(matrix, f"result{matrix}", nodes="ab"))
    assert cause(toy) == "the manifest to be stored"
    lost = [toy.model().blob("result1")]
    assert toy.commit(retention.set_holding(toy.view(), lost, "b", toy.holders("b")["b"], holds=False))
    assert cause(toy).startswith("a second copy of 1 of its 2 results")


def test_another_model_that_has_the_memory():
    toy = closed()
    assert cause(toy) == "the merge of 2 of 2 matrices"
    tell(toy, "b", troubles={status.wait_key(toy.model()): "memory that is in use for 'other'"})
    assert cause(toy).endswith("It is in line on 'b', on b for memory that is in use for 'other'")


def test_a_layout_that_cannot_be_read():
    assert "cannot read the model's layout" in cause(closed(), layout=None)


def test_a_deadline_that_only_the_time_of_day_has_passed():
    toy = Toy(round_every_s=100)
    assert toy.commit(toy.accepting("x", "upload"))
    assert cause(toy, now=101) == "its deadline in 0 s"
    assert "check their clocks" in cause(toy, now=200)


def test_a_node_that_is_cut_off():
    toy = closed()
    tell(toy, "a", slow=True, cut_off=True)
    assert "do not answer 'a'" in cause(toy)


def test_too_little_memory_while_the_only_large_node_is_degraded():
    toy = Toy()
    for node in "ab":
        toy.put(f"node/{node}", replace(toy.view().members[node], memory_bytes=1))
    tell(toy, "ab")
    assert status.lack_of_mergers(toy.view(), LAYOUT) is None
    tell(toy, "c", slow=True)
    assert status.lack_of_mergers(toy.view(), LAYOUT).startswith("more memory")
