"""Refusals that the admin can mend, and how `train` waits for that. See journal/unattended-sites.md."""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple, TypeVar

from exactmerge.client.http.transport import route
from exactmerge.client.http.versions import wait_for_version
from exactmerge.client.site.site import Site
from exactmerge.durable import exists, write_private
from exactmerge.errors import ExactMergeError, Refused, Unavailable
from exactmerge.formats.api import Identity, Latest
from exactmerge.formats.charges import Standing
from exactmerge.formats.presence import TROUBLES, Activity, Trouble
from exactmerge.train.patience import patiently

T = TypeVar("T")

# These take another token, folder or release, which no running process can get.
FINAL = ("unauthorized", "forbidden", "not_found", "duplicate", "upgrade", "moved")
LOOK_S = 20.0
FIRST_RETRY_S, LAST_RETRY_S = 600.0, 12 * 3600.0
FAREWELL_S = 3.0


class Mendable(Refused):
    """Another setting, cap or policy may end it."""

    def __init__(self, message: str, code: str | None = None, trouble: Trouble | None = None) -> None:
        super().__init__(message, code)
        self.trouble: Trouble = trouble or TROUBLES.get(self.code, "refused")


@contextlib.contextmanager
def mendable(trouble: Trouble | None = None) -> Iterator[None]:
    try:
        yield
    except Refused as refusal:
        if refusal.code in FINAL:
            raise
        raise Mendable(str(refusal), refusal.code, trouble) from refusal


class Limits(NamedTuple):
    """What an upload is judged by."""

    cap: int | None
    max_update: float | None
    refuse_outliers: bool
    allow_unverified: bool

    @classmethod
    def of(cls, latest: Latest, standing: Standing) -> "Limits":
        return cls(standing.cap, latest.max_update, latest.refuse_outliers, latest.allow_unverified)


def retry_s(failures: int) -> float:
    """Until a site tries again though the admin has changed nothing. The cause may have been the site's own."""
    return min(LAST_RETRY_S, FIRST_RETRY_S * 2.0 ** min(failures - 1, 32))


class PaidRefusal:
    """Keeps a private site from paying twice for one mistake, however often it is restarted."""

    def __init__(self, folder: Path) -> None:
        self._path = folder / "refused.txt"

    def note(self, terms: str, refusal: Refused) -> None:
        write_private(self._path, f"{terms}\n{refusal}\n")

    def check(self, terms: str) -> None:
        """`terms` names the settings and limits of the round that is about to be trained."""
        if not exists(self._path):
            return
        noted, _, cause = self._path.read_text("utf-8", "replace").partition("\n")
        if noted == terms:
            raise Mendable(
                f"a private round was paid for and refused under these very settings ({cause.strip()}). "
                f"To pay for another try, remove {self._path}"
            )


def watch(site: Site, is_over: Callable[[Latest], bool], for_s: float = math.inf) -> Latest:
    """Stays in touch with the cluster until `is_over` says so, or for that long."""
    end = time.monotonic() + for_s

    def is_news(now: Latest) -> bool:
        return (now.settings, now.max_update, now.open) != (latest.settings, latest.max_update, latest.open)

    while not is_over(latest := patiently(site.latest)) and (left_s := min(LOOK_S, end - time.monotonic())) > 0:
        if latest.resend:  # The cluster answers at once for as long as it misses the upload.
            time.sleep(left_s)
            continue
        with contextlib.suppress(Unavailable):
            site.run(wait_for_version(site.transport, site.model, latest.version, None, left_s, is_news))
    return latest


def following(site: Site, action: Callable[[], T]) -> T:
    """For an action that keeps nothing of a model: it begins anew when another takes the site over."""
    while True:
        try:
            return action()
        except Refused as refusal:
            if refusal.code != "moved" or not patiently(site.follow):
                raise


def tell(site: Site, state: Activity, trouble: Trouble | None = None) -> None:
    """At once, for a site that has nothing else to ask. A cluster that is away does not hold it up."""
    site.transport.presence.say(state, trouble)
    with contextlib.suppress(ExactMergeError, TimeoutError):
        site.run(asyncio.wait_for(site.transport.get(route("me"), Identity), FAREWELL_S))
