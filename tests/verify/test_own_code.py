"""Names of own code, and the patterns that allow them."""

import pytest
from msgspec import convert

from exactmerge import Refused
from exactmerge.formats import own_code
from exactmerge.formats.upload import Cover

NAME = "__main__:log_norm"


@pytest.mark.parametrize("count", [1, 60, 3000])
def test_any_number_of_names_fits_a_cover_and_none_slips_past_a_pattern(count):
    names = [f"fast.models.file{number % 70}:Layer{number}.forward" for number in range(count)] + [NAME]
    short = own_code.shortened(names, own_code.COVER_NAME_BYTES)
    convert({"site": "a", "version": 0, "manifest": "", "examples": 1, "stamped": True, "own_code": short}, Cover)
    assert len(",".join(short)) <= own_code.COVER_NAME_BYTES and not own_code.unallowed(names, short)
    assert own_code.unallowed(short, ["fast.*"]) == [NAME]


def test_the_option_that_is_advised_allows_every_name():
    names = [f"package{number}:hook" for number in range(70)]
    option = own_code.advice(names, ()).split('own_code="')[1].partition('"')[0]
    assert not own_code.unallowed(names, own_code.patterns_of(option))


@pytest.mark.parametrize("given", [True, [print], "a b", "hook(", ["a"] + [f"b{number}" for number in range(64)]])
def test_a_bad_pattern_is_refused(given):
    with pytest.raises(Refused, match=r"own.code"):
        own_code.patterns_of(given)


def test_the_stricter_of_two_policies_allows_what_both_do():
    assert own_code.stricter(["*"], ["wandb*"]) == ("wandb*",)
    assert own_code.stricter(["wandb*", "own:*"], ["own:log", "other:*"]) == ("own:log",)
    assert own_code.stricter(["*"], []) == ()
