"""Holds a fact against its table's declaration."""

import re
from functools import cache

import msgspec

from exactmerge.deploy.member import config
from exactmerge.rounds.archive import backup, safeguards
from exactmerge.rounds.identity import expiry
from exactmerge.rounds.reports import history
from exactmerge.rounds.state import lineage, tables

_PARTS = {"PATH": ".+", "NUMBER": r"\d+", "ROUND": r"\d+"}


def table_of(key):
    return tables.TABLES[key.partition("/")[0]]


@cache
def _forms(name):
    table = tables.TABLES[name]
    pattern = re.compile(re.sub("[A-Z]+", lambda part: _PARTS.get(part[0], "[^/]*"), re.escape(table.key)))
    if not isinstance(table.kind, str):
        return pattern, [table.kind]
    modules = {"backup": backup, "expiry": expiry, "history": history, "lineage": lineage, "safeguards": safeguards}
    return pattern, [eval(kind, vars(tables) | modules | {"config": config}) for kind in table.kind.split(" | ")]


def _is_of(value, kind):
    try:
        msgspec.json.decode(value, type=kind)
    except msgspec.ValidationError:
        return False
    return True


def check_fact(key, value):
    pattern, kinds = _forms(table_of(key).name)
    assert pattern.fullmatch(key), f"{key} is not {table_of(key).key}"
    assert any(_is_of(value, kind) for kind in kinds), f"{key} is declared as {kinds}, and has {value[:200]}"
