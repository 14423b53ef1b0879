"""Which node to ask next. No I/O: the caller gives the time."""

import random
from collections.abc import Sequence

FIRST_PENALTY_S = 10.0
LONGEST_PENALTY_S = 300.0
DOWN_FOR_S = 60.0
JUST_DOWN_S = 20.0  # for which a proxy may still give requests to a node that has failed


class Nodes:
    """The cluster's URLs in an order of this client's own, so that clients spread out, also after a failure."""

    def __init__(self, urls: Sequence[str], first: int | None = None) -> None:
        self.urls = random.sample(list(urls), len(urls))
        if first is not None:
            self.urls.remove(urls[first % len(urls)])
            self.urls.insert(0, urls[first % len(urls)])
        self.spares: list[str] = []  # other nodes, used only while a lone URL fails
        self.is_proxy: dict[str, bool] = {}  # of each URL at which a node has named itself
        self.has_choice = len(urls) > 1  # whether a new connection may reach another node
        self._avoided_until: dict[str, float] = {}
        self._penalty_s: dict[str, float] = {}
        self._down_since: dict[str, float] = {}

    def __len__(self) -> int:
        return len(self.urls) + len(self.spares)

    def is_unknown(self, url: str) -> bool:
        return url not in self.is_proxy and url in self.urls

    def may_hide_nodes(self, url: str) -> bool:
        return self.is_unknown(url) or self.is_proxy.get(url, False)

    def note_named(self, url: str, named: Sequence[str]) -> None:
        self.is_proxy[url] = len(named) > 1 and named[0] != url
        self.learn(named)

    def learn(self, named: Sequence[str]) -> None:
        """Take a node's list of the cluster, itself first. If that is not our URL, we keep to the proxy in between."""
        if len(self.urls) == 1:
            scheme = self.urls[0].partition("/")[0]
            others = named[1:] if named[:1] == self.urls else []
            self.has_choice = len(named) > 1 and not others
            self.spares = [url for url in others if url.startswith(scheme) and url not in self.urls]
            random.shuffle(self.spares)

    def pick(self, lane: int, tried: Sequence[str], now: float, wary: bool = False) -> str:
        """Lanes get different nodes, and keep them while all is well. `tried` failed this call, the latest last.

        A `wary` call would be slow to notice a silent node, so it leaves it to others to give one another chance.
        So does a call that has failed already, or it might never get past the first few.
        """
        if not tried and not self._avoided_until:
            return self.urls[lane % len(self.urls)]
        fresh = [url for url in (*self.urls, *self.spares) if url not in tried]
        if not fresh:
            return next(url for url in tried if url in self.urls or url in self.spares)
        well = [url for url in fresh if self._avoided_until.get(url, now) <= now]
        well = [url for url in well if not ((wary or tried) and url in self._avoided_until)] or well
        well = [url for url in well if url not in self.spares] or well
        return well[lane % len(well)] if well else min(fresh, key=self._avoided_until.__getitem__)

    def avoid(self, url: str, now: float) -> None:
        if self._avoided_until.get(url, now) <= now:  # Several requests that fail together count as one failure.
            self._penalty_s[url] = min(2 * self._penalty_s.get(url, FIRST_PENALTY_S / 2), LONGEST_PENALTY_S)
        self._avoided_until[url] = now + self._penalty_s[url]

    def prefer_the_next(self) -> None:
        self.urls = [*self.urls[1:], self.urls[0]]

    def heed(self, down: Sequence[str], now: float) -> None:
        """The cluster's word on which nodes are down spares each lane from finding out by silence."""
        for url in {*self.urls, *self.spares}.intersection(down):
            self._avoided_until[url] = max(self._avoided_until.get(url, now), now + DOWN_FOR_S)
            self._penalty_s.setdefault(url, FIRST_PENALTY_S)

    def note_all_down(self, down: Sequence[str], now: float) -> None:
        self.heed(down, now)
        self._down_since = {url: self._down_since.get(url, now) for url in down}

    def one_just_failed(self, now: float) -> bool:
        return any(now < since + JUST_DOWN_S for since in self._down_since.values())

    def answered(self, url: str) -> None:
        self._avoided_until.pop(url, None)
        self._penalty_s.pop(url, None)
