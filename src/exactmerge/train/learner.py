"""A site's loop: take a version, let the user train, push, and again."""

import functools
from collections.abc import Generator

from exactmerge.checkpoints.peft.stamp import Stamp
from exactmerge.formats.withdrawal import Withdrawal
from exactmerge.train.deadline import Pace
from exactmerge.train.ending import Ending, Rounds
from exactmerge.train.member import Member
from exactmerge.train.patience import patiently
from exactmerge.train.round import Round
from exactmerge.train.schedule import Adjust, Schedule


class Learner(Member[Round]):
    """Keeps one model in memory and takes it through the rounds.

    `rank`, `alpha`, `rslora`, `targets`, `dropout` and `fresh` may be changed between rounds. With `fresh`, the whole
    merged model is frozen and each round trains a new adapter. `load` makes the model from a folder, if the default
    `from_pretrained` will not do. `held_out` is a file of records, or a function from the model to its loss.
    `evaluate` is a function from the model to its metrics. Both are filed as the score of each version. With
    `exact`, uploads are never rounded, whatever the model's `upload_tolerance`. `ignore` names fields of the
    held-out file to leave out. `own_code` has patterns that allow the script's own hooks and patches on the model; if
    a push is refused for want of one, set it and push again.
    """

    @functools.cached_property
    def ending(self) -> Ending:
        return Ending(self.site, self.group.leads)

    @functools.cached_property
    def pace(self) -> Pace:
        return Pace()

    def load_newest(self) -> Stamp:
        if "ending" in vars(self):
            self.ending.raise_lost()
        return super().load_newest()

    def withdraw(self) -> Withdrawal:
        """As `Site.withdraw`. It also drops the work in memory, and the `push` of a round under way returns None."""
        self.carrier.forget()
        if round := self.newest_round:
            round.bring = None  # The next must not begin on top of this one's steps.
        return self.group.lead("withdraw", lambda: patiently(self.site.withdraw))

    def rounds(
        self,
        count: int | None = None,
        *,
        until: int | None = None,
        adjust: Adjust | None = None,
        # Keeps the site training through its transfers, and carries work that missed its round. Off, since `push` then
        # returns before there is a receipt. Turn it on if the site has more to train on than fits into a round.
        # See journal/training-on.md.
        overlap: bool = False,
    ) -> Generator[Round, None, None]:
        """Each open round that has no upload from this site yet: `count` of them, or those up to round `until`.
        When the programme ends, so do the rounds, once the last version is scored.

        `adjust` is given the admin's settings before each round, in time to change the adapter's shape. With `overlap`
        a round begins as soon as the last is pushed, and takes its version between two steps.
        """
        self.ending.raise_lost()
        return Rounds(self._rounds(Schedule(self, self.ending, self.pace, until, adjust, overlap), count), self.ending)

    def _rounds(self, schedule: Schedule, count: int | None) -> Generator[Round, None, None]:
        yield from schedule.rounds(count)
        if self._saved_base:
            self._saved_base.put_for_checkpoints()
