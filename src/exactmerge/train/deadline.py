"""Keeps a site in time for the end of each round."""

import asyncio
import contextlib
import functools
import math
import time
from collections import deque
from collections.abc import Iterator

from exactmerge.client.files import write_whole
from exactmerge.client.http.trial import TRIAL_BYTES, try_upload
from exactmerge.client.http.versions import wait_for_version
from exactmerge.client.site.site import Site
from exactmerge.client.site.timing import KEPT, SLOWER, Pushes, TimedPush, reserve_s
from exactmerge.errors import ExactMergeError, Refused
from exactmerge.formats.api import Latest
from exactmerge.formats.documents import decode, encode

ASK_EVERY_S = 20.0  # while training, since a round may run past its deadline
PAUSE_S = 1.0


class Uplink:
    """Learns how long this site's pushes take, and keeps that over a restart."""

    def __init__(self, site: Site) -> None:
        self._site, self._path = site, site.workspace.folder / ".pushes.json"
        self._tried_bytes_per_s: float | None = None
        self.last_push_s: float | None = None  # of this process, as it was measured

    @functools.cached_property
    def _pushes(self) -> Pushes:
        try:
            return decode(self._path.read_bytes(), Pushes, "the push times")
        except (FileNotFoundError, Refused):
            return Pushes()

    def push_s(self, size: float) -> float:
        if self._pushes.timed:
            return self._pushes.push_s(size)
        if self._tried_bytes_per_s is None:
            trial = try_upload(self._site.transport, self._site.model, size=min(TRIAL_BYTES, math.ceil(size)))
            _, self._tried_bytes_per_s = self._site.run(trial)
        return SLOWER * size / self._tried_bytes_per_s  # Neither the size nor the time for coding is known yet.

    def note(self, size: float, seconds: float, late: bool = False) -> None:
        self._pushes = self._pushes.plus(TimedPush(size, seconds), late)
        write_whole(self._path, [encode(self._pushes)], durable=False)


class Pace:
    """What a Learner has seen of its own rounds. See journal/short-rounds.md."""

    def __init__(self) -> None:
        self.scoring_s = self.switch_s = 0.0  # the last; a switch includes a scoring
        self.pull_s = 0.0  # of the last version, until it was in the model or ready for it
        self._busy_s: deque[float] = deque(maxlen=KEPT)  # of the last rounds that the deadline stopped

    @contextlib.contextmanager
    def timing_pull(self) -> Iterator[None]:
        began_at = time.monotonic()
        yield
        self.pull_s = time.monotonic() - began_at

    def is_cut_short(self, done: float, busy_s: float, round_s: float, is_told: bool) -> bool:
        """Of a round that was stopped with the share `done` of its steps, by a pause or a signal if it `is_told`.

        A site whose transfers take most of each round is not cut short, so the deadline's stops go by its usual time.
        """
        usual_s = round_s if is_told else min(round_s, max(self._busy_s, default=math.inf))
        return done < 0.5 and busy_s < usual_s / 2

    def note_stop(self, busy_s: float) -> None:
        """By the deadline."""
        self._busy_s.append(busy_s)


class Deadline:
    """When training must stop in one round, by this machine's monotonic clock."""

    def __init__(self, site: Site, version: int, latest: Latest, asked_at: float, push_s: float) -> None:
        self.push_s, self.round_s, self.was_paused = push_s, latest.round_s or math.inf, False
        self._site, self._version, self._began_at = site, version, asked_at
        self._following: asyncio.Task[None] | None = None
        self._heed(latest, asked_at)

    def _is_news(self, latest: Latest) -> bool:
        return latest.paused or not latest.open or latest.deadline != self._told

    def _heed(self, latest: Latest, now: float) -> None:
        self._told = latest.deadline
        if latest.version > self._version or not latest.open:
            self.closes_at = self.stop_at = -math.inf
        elif latest.paused:
            self.closes_at, self.stop_at, self.was_paused = math.inf, now, True
        elif latest.deadline is None or latest.round_s is None:
            self.closes_at = self.stop_at = math.inf
        else:
            # A round that is past its deadline waits for more sites, so it gets a usual round's work.
            overdue = latest.deadline <= latest.now
            self.closes_at = self._began_at + latest.round_s if overdue else now + latest.deadline - latest.now
            self.stop_at = self.closes_at - reserve_s(self.push_s, latest.round_s)

    @property
    def round_has_ended(self) -> bool:
        return self.stop_at == -math.inf

    def follow(self) -> None:
        """Listen to the cluster from now on, so that a round that ends early wastes no more training."""

        async def listen() -> None:
            while not self.round_has_ended:
                with contextlib.suppress(ExactMergeError):  # The push will say what is wrong.
                    site, version = self._site, self._version
                    latest = await wait_for_version(
                        site.transport,
                        site.model,
                        version,
                        timeout_s=ASK_EVERY_S,
                        is_news=self._is_news,
                        known_deadline=self._told or 0,
                    )
                    self._heed(latest, time.monotonic())
                await asyncio.sleep(PAUSE_S)

        async def start() -> asyncio.Task[None]:
            return asyncio.create_task(listen())

        self._following = self._following or self._site.run(start())

    def end(self) -> None:
        if self._following:
            self._following.get_loop().call_soon_threadsafe(self._following.cancel)
