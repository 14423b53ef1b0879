"""An open bug by which an adapter without proof counts twice."""

import pytest

from exactmerge.errors import Refused
from tests.rounds.toy import Toy


@pytest.mark.parametrize(
    "between",
    [
        1,
        pytest.param(
            8,
            marks=pytest.mark.xfail(
                strict=True, raises=pytest.fail.Exception, reason="an entry lists only the last eight"
            ),
        ),
    ],
)
def test_an_unstamped_adapter_is_not_accepted_again(between):
    toy = Toy()
    assert toy.commit(toy.accepting("x", "first", factors="old", stamped=False))
    assert toy.commit(toy.closing())
    toy.finish()
    for _ in range(between):
        toy.round()
    with pytest.raises(Refused):
        toy.accepting("x", "again", factors="old", stamped=False)
