"""The keys of single facts, spelt as tables.py declares them. With "" as its last part, a key is a prefix."""

import re
from collections.abc import Callable

from exactmerge.rounds.state.tables import TABLES


def _spelling(table: str) -> Callable[..., str]:
    return re.sub("[A-Z]+", "{}", TABLES[table].key).format


outcome = _spelling("outcome")
admin = _spelling("admin")
node = _spelling("node")
alive = _spelling("alive")
drain = _spelling("drain")
beat = _spelling("beat")
left = _spelling("left")
model = _spelling("model")
policy = _spelling("policy")
site = _spelling("site")
entry = _spelling("entry")
training = _spelling("training")
refusal = _spelling("refusal")
result = _spelling("result")
fold = _spelling("fold")
held = _spelling("held")
version = _spelling("version")
pin = _spelling("pin")
means = _spelling("means")
history = _spelling("history")
restored = _spelling("restored")
asked = _spelling("asked")
ranking = _spelling("ranking")
scored = _spelling("scored")
deleted = _spelling("deleted")
source = _spelling("source")
token = _spelling("token")
identity = _spelling("identity")
locked = _spelling("locked")
reached = _spelling("reached")
followed = _spelling("followed")
