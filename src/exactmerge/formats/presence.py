"""What a site says that it is doing, with each request. See journal/presence.md.

It is words from two fixed lists, so nothing of a record can be in it.
"""

import secrets
from typing import Annotated, Literal, get_args

from msgspec import Meta, Struct

from exactmerge.formats.documents import encode

PRESENCE_HEADER = "Exactmerge-Presence"
ONLOOKER = "none"  # as the header, from someone who only looks with the site's token, such as its dashboard

Activity = Literal["active", "starting", "training", "waiting", "blocked", "off_hours", "stopped", "finished"]
Trouble = Literal[
    "bad_records",
    "bad_setting",
    "diverged",
    "dominant_site",
    "failed",
    "not_private",
    "out_of_memory",
    "outlier",
    "private",
    "refused",
    "too_large",
    "unsuited_records",
    "untrained",
    "unverified",
]
TROUBLES: dict[str, Trouble] = {trouble: trouble for trouble in get_args(Trouble)}
TROUBLE_TEXTS: dict[Trouble, str] = {
    "bad_records": "it cannot read or use its file of records; its own log says where",
    "bad_setting": "it cannot use one of the admin's settings",
    "diverged": "its loss is not finite; lower the learning rate",
    "dominant_site": "it claims far more examples than the others; give it a cap",
    "failed": "it ended with an error, which is in its own log",
    "not_private": "the settings ask for an epsilon, and it has no privacy budget",
    "out_of_memory": "it ran out of memory; lower its batch size, length or rank",
    "outlier": "its update is far larger than those of other sites",
    "private": "it trains privately, so only its own log has the cause",
    "refused": "its update was refused, as when it is too large; its own log has the cause",
    "too_large": "its upload is over the limit; lower its rank",
    "unsuited_records": "it cannot use its records under your length and completions_only; its own log says where",
    "untrained": "its adapter did not change; raise the learning rate",
    "unverified": "it has no proof of its start",
}


class Doing(Struct, frozen=True, omit_defaults=True, gc=False):
    state: Activity = "active"
    trouble: Trouble | None = None
    # Requests reach different nodes, in any order. Of two in the same run, the higher number is the later.
    run: Annotated[str, Meta(max_length=16)] = ""
    number: Annotated[int, Meta(ge=0, le=1 << 53)] = 0


class Announcer:
    """The header for a client's requests. It is empty until the client has said something."""

    def __init__(self) -> None:
        self._run, self._number = "", 0
        self.headers: dict[str, str] = {}

    def say(self, state: Activity, trouble: Trouble | None = None) -> None:
        self._run, self._number = self._run or secrets.token_hex(4), self._number + 1
        self.headers = {PRESENCE_HEADER: encode(Doing(state, trouble, self._run, self._number)).decode()}
