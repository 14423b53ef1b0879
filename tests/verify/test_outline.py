"""The outline's native comparisons."""

from itertools import chain
from types import SimpleNamespace

import pytest

from exactmerge.verify import _tables

CHANGES = {
    "an equal value": lambda table: table.update(a=[]),
    "one more": lambda table: table.update(c=None),
    "the last one gone": lambda table: table.popitem(),
    "all gone": dict.clear,
    "another name": lambda table: table.update(c=table.pop("b")),
}


@pytest.mark.parametrize("at", [0, 2])
@pytest.mark.parametrize("change", CHANGES)
def test_any_change_of_a_table_shows(change, at):
    tables = [{"a": [], "b": 1}, {}, {"a": [], "b": 1}]
    held = tuple(chain(*((table, *chain(*table.items()), table) for table in tables)))
    assert _tables.have_entries(held)
    CHANGES[change](tables[at])
    assert not _tables.have_entries(held)


def test_so_does_another_class_or_dict():
    first, second = type("First", (), {}), type("Second", (), {})
    for name, value in (("__class__", second), ("__dict__", {})):
        held = (owner := first(), first, vars(owner))
        assert _tables.have_states(held)
        setattr(owner, name, value)
        assert not _tables.have_states(held)


def test_a_list_that_is_cut_or_wrong_is_not_read_past_its_end():
    assert not _tables.have_entries(({"a": 1}, "a")) and not _tables.have_states((SimpleNamespace(),))
    with pytest.raises(TypeError, match="not a dict"):
        _tables.have_entries((1,))
    with pytest.raises(AttributeError):
        _tables.have_states((1,))
