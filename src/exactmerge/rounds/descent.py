"""Whether a model as it is now builds on the model as a backup has it, once the versions between have expired.

Two histories part only where one of them was put back, and `Round.forks` lists those places for the model's life.
It travels with the model through every backup and restore, so the order of the restores does not matter. A cluster
whose disks were all put back at once lists no fork, but its nodes start anew, which `Round.eras` shows. Releases before
0.6.0 listed neither. For those there are the hashes and the figures that both still have, and the log.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property

from exactmerge.formats.api import Action
from exactmerge.rounds import stretches
from exactmerge.rounds.backup import SavedModel
from exactmerge.rounds.going_back import Position, forks_at, put_back_at
from exactmerge.rounds.starts import is_same_era


def _figures(model: SavedModel) -> dict[int, tuple[int, float, int]]:
    return {point.version: (point.sites, point.merge_s, point.download_bytes) for point in model.history}


def builds_on(was: SavedModel, version: int, manifests: Mapping[int, str], forks: Sequence[tuple[int, float]]) -> bool:
    """As far as a model's newest version, the hashes of those that it keeps, and its forks can tell."""
    same = (kept.manifest == manifests[number] for number, kept in was.versions.items() if number in manifests)
    has_forked = tuple(fork for fork in forks if fork[0] < was.version) != was.round.forks
    return version >= was.version and all(same) and (was.version in manifests or not has_forked)


@dataclass(frozen=True)
class Descent:
    was: SavedModel
    now: SavedModel
    old_log: Sequence[Action]
    news: Sequence[Action]  # what the log has gained since
    has_lost_lines: bool  # of this model, which the old log has

    @cached_property
    def put_back(self) -> list[Position]:
        """Where the model has been put since. If the log does not say, it may have gone back to the start."""
        has_gone_back = self.has_lost_lines or self.was.life not in ("", self.now.life)
        return put_back_at(self.news, self.was.name) or ([Position(0)] if has_gone_back else [])

    @cached_property
    def _since_own(self) -> list[Position]:
        """A restore of the backup's very position makes up for all before it."""
        mark = self.was.position.mark
        last = max((at for at, position in enumerate(self.put_back) if position.mark == mark), default=-1)
        return self.put_back[last + 1 :]

    def _unlisted(self) -> list[Position]:
        """Those that `forks` may lack. A line with a mark is from a release that lists them."""
        return [position for position in self._since_own if not position.mark]

    def has_version(self) -> bool:
        was, now = self.was, self.now
        manifests = {number: kept.manifest for number, kept in now.versions.items()}
        if not builds_on(was, now.version, manifests, now.round.forks):
            return False
        if was.version in now.versions:
            return True
        if not is_same_era(was.round, now.round):
            return False
        if any(position.version < was.version for position in self._unlisted()):
            return False
        if (figures := _figures(now).get(was.version)) and (own := _figures(was).get(was.version)):
            return figures == own
        return not (self._since_own and self._has_unlisted_fork())

    def _has_unlisted_fork(self) -> bool:
        """Whether the backup's own history may have parted from another where its `forks` does not show it.

        Not where a restore followed and both have an era for the next version, whose release lists every fork.
        """
        listed = {version for version, _ in self.was.round.forks}
        eras = (self.was.round.eras, self.now.round.eras)
        first_with_era = max(min((number for number, _ in each), default=self.was.round.number) for each in eras)
        positions = put_back_at(self.old_log, self.was.name)
        last_restore = max((index for index, at in enumerate(positions) if at.mark), default=-1)
        doubtful = (at for index, at in enumerate(positions) if index > last_restore or at.version + 1 < first_with_era)
        return any(not at.mark and at.version < self.was.version and at.version not in listed for at in doubtful)

    def has_round(self) -> bool:
        """Whether the round that was under way went on from all that the backup has of it."""
        needed = stretches.needed(self.was.round, self.was.uploads.values())
        verdicts = {stretches.has_reached(self.now.round, reach) for reach in needed}
        return False not in verdicts and (None not in verdicts or self._has_round_by_log())

    def _has_round_by_log(self) -> bool:
        was, own = self.was, self.was.position
        if not self._since_own:
            return True
        if any(position.version == own.version for position in self._unlisted()):
            return False
        forks = tuple(fork for fork in self.now.round.forks if fork[0] == own.version)
        if forks == forks_at(self.old_log, was.name, own.version):
            return True
        lines = (line for line in (*self.old_log, *self.news) if (own.version, line.time) in forks)
        return any(position.follows(own) for position in put_back_at(lines, was.name))
