"""Clients before 0.7.0 refuse an answer whose policy has a field that they do not know. They get only their own."""

from typing import Any

import msgspec

from exactmerge.formats.api import ClusterStatus, ModelStatus, Policy
from exactmerge.rounds.backup import Backup

AGENT = "Python/"  # They left aiohttp's default, and later ones name themselves.
LATER_FIELDS = Policy.__struct_fields__[Policy.__struct_fields__.index("allow_unverified") :]


def as_read_by(agent: str, answer: object) -> object:
    if not (agent.startswith(AGENT) and isinstance(answer, Policy | ModelStatus | ClusterStatus | Backup)):
        return answer
    plain: dict[str, Any] = msgspec.to_builtins(answer)
    for model in plain.get("models", [plain]):
        for field in LATER_FIELDS:
            model.get("policy", model).pop(field)
    return plain
