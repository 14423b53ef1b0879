"""The keys of single facts, spelt as tables.py declares them. With "" as its last part, a key is a prefix."""

import re
from collections.abc import Callable

from exactmerge.rounds.tables import TABLES


def _spelling(table: str) -> Callable[..., str]:
    return re.sub("[A-Z]+", "{}", TABLES[table].key).format


outcome = _spelling("outcome")
admin = _spelling("admin")
node = _spelling("node")
alive = _spelling("alive")
beat = _spelling("beat")
model = _spelling("model")
policy = _spelling("policy")
site = _spelling("site")
entry = _spelling("entry")
refusal = _spelling("refusal")
result = _spelling("result")
held = _spelling("held")
version = _spelling("version")
history = _spelling("history")
asked = _spelling("asked")
scored = _spelling("scored")
