"""Whether a model as it is now builds on the model as a backup has it, once the versions between have expired.

Two histories part only where one of them was put back, and `Round.forks` lists those places for the model's life.
It travels with the model through every backup and restore, so the order of the restores does not matter. A cluster
whose disks were all put back at once lists no fork, but its nodes start anew, which `Round.eras` shows. So the same
forks and the same era mean the same version. Releases before 0.6.0 listed neither. For those there are the hashes, the
figures and the means that both still have, and the log.
"""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property

from exactmerge.formats.api import Action
from exactmerge.formats.review import RoundMetrics
from exactmerge.rounds.backup import SavedModel
from exactmerge.rounds.going_back import ACCEPTANCE, Position, forks_at, put_back_at, went_back_to


def _figures(model: SavedModel) -> dict[int, tuple[int, float, int]]:
    return {point.version: (point.sites, point.merge_s, point.download_bytes) for point in model.history}


def _means(model: SavedModel) -> dict[int, RoundMetrics]:
    return {item.round: item for item in model.metrics}


def _agree(by_version: Callable[[SavedModel], Mapping[int, object]], was: SavedModel, now: SavedModel) -> bool | None:
    """On the backup's newest version. None unless both have a record of it."""
    own, other = by_version(was).get(was.version), by_version(now).get(was.version)
    return None if own is None or other is None else own == other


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
        verdicts = (None, _agree(_figures, was, now), _agree(_means, was, now))
        if False in verdicts:
            return False
        has_same_era, has_same_figures, _ = verdicts
        return has_same_era or self._has_version_by_log(bool(has_same_figures))

    def _has_version_by_log(self, has_same_figures: bool) -> bool:
        """Of one that an earlier release has published, or whose era is forgotten."""
        version, eras = self.was.version, list[tuple[int, str]]()
        if not self._since_own:
            return True
        if any(position.version < version for position in self._unlisted()):
            return False
        if has_same_figures:  # An earlier release resumed a model with the figures of the ledger's copy.
            return not any(version < at and not (eras and eras[0][0] <= at) for at in self._accepted_at)
        return not (self._has_unlisted_fork() or any(version <= at for at in self._accepted_at))

    @cached_property
    def _accepted_at(self) -> list[int]:
        """Each may have resumed another history than that of the ledger's copy, whose log does not show the fork."""
        return went_back_to((line for line in (*self.old_log, *self.news) if line.action == ACCEPTANCE), self.was.name)

    def _has_unlisted_fork(self) -> bool:
        """Whether the backup's own history may have parted from another where its `forks` does not show it."""
        listed = {version for version, _ in self.was.round.forks}
        positions = put_back_at(self.old_log, self.was.name)
        return any(not at.mark and at.version < self.was.version and at.version not in listed for at in positions)

    def has_round(self) -> bool:
        """Whether the round that was under way went on from all that the backup has of it."""
        return self._has_round_by_log()

    def _has_round_by_log(self) -> bool:
        was, own = self.was, self.was.position
        if not self._since_own:
            return True
        if any(position.version == own.version for position in self._unlisted()):
            return False
        if any(own.version < at for at in self._accepted_at):
            return False
        forks = tuple(fork for fork in self.now.round.forks if fork[0] == own.version)
        if forks == forks_at(self.old_log, was.name, own.version):
            return True
        lines = (line for line in (*self.old_log, *self.news) if (own.version, line.time) in forks)
        return any(position.follows(own) for position in put_back_at(lines, was.name))
