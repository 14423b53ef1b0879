"""Brings the newest version into a model in memory: as it arrives, or prepared beside the training and then switched.

Every process of a site makes the same calls. The first fetches and decodes, and tells the others.
"""

import contextlib
import dataclasses
import functools
import os
import tempfile
import weakref
from collections.abc import Callable, Collection
from typing import IO, Any, NamedTuple

from exactmerge.arithmetic.types import FLOATS, Head
from exactmerge.checkpoints.peft.stamp import Stamp
from exactmerge.client.files import DRAFT, disk_errors
from exactmerge.client.shelf import Shelf
from exactmerge.client.site.pull.changes import Change
from exactmerge.client.site.pull.unfolded import Unfolded
from exactmerge.client.site.site import Site
from exactmerge.client.workers import in_runs, memory_bytes, useful_threads
from exactmerge.errors import Refused
from exactmerge.train.group import Group
from exactmerge.train.model.live import LiveModel
from exactmerge.train.model.weights import unthreaded
from exactmerge.train.patience import check_wanted, patiently


class Update(NamedTuple):
    """What a version changes in one matrix."""

    matrix: int
    head: Head | None  # None if it is folded into `values`
    values: Any = None  # None if the base is as it was
    scales: Any = None  # of `values`, if those are quantized
    positions: Any = None  # of the base's entries that are in `values`; None for all of them

    def through(self, move: Callable[[Any], Any]) -> "Update":
        """With its large arrays put on a shelf, or taken from it."""
        values, positions = (None if each is None else move(each) for each in (self.values, self.positions))
        return self._replace(values=values, positions=positions)

    def apply(self, live: LiveModel, shape: Stamp, seed: int) -> None:
        if self.positions is not None:
            live.set_entries(self.matrix, self.positions, self.values)
        elif self.values is not None:
            live.set_base(self.matrix, self.values, self.scales)
        if self.head is not None:
            live.set_head(self.matrix, self.head, shape, seed)


class Arrived(NamedTuple):
    stamp: Stamp
    version: Unfolded | None  # in the first process


class Prepared:
    """A version that only needs copying into the model."""

    def __init__(self, live: LiveModel, arrived: Arrived, updates: Collection[Update], file: IO[bytes]) -> None:
        self._live, self._updates, self._file = live, list(updates), file
        self.stamp, self.version = arrived
        weakref.finalize(self, file.close)  # The rounds may end before it is switched to.

    @unthreaded()
    def switch(self, seed: int = 0) -> None:
        """Once, between two steps. If it fails, the model holds parts of two versions and must be loaded in full."""
        take = Shelf(self._file, 0).take
        if self._file.closed:
            raise Refused("this version has been switched to already, or given up")
        with contextlib.closing(self), in_runs(useful_threads(self._live.layout)) as spread:
            spread(lambda update: update.through(take).apply(self._live, self.stamp, seed), self._updates)

    def close(self) -> None:
        self._updates.clear()
        self._file.close()


def load(
    site: Site, live: LiveModel, group: Group, shape: Stamp, since: Unfolded | None, spoiled: Collection[int], seed: int
) -> Arrived:
    """Each matrix goes into the model as it arrives. The model holds `since`, but for the matrices in `spoiled`."""
    apply = functools.partial(Update.apply, live=live, shape=shape, seed=seed)
    return _Fetch(site, live, shape, since, spoiled, applies=True).run(group, lambda update: update, apply)


def prepare(
    site: Site, live: LiveModel, group: Group, shape: Stamp, since: Unfolded | None, spoiled: Collection[int] = ()
) -> Prepared:
    """Changes nothing in the model, which may be training. What does not fit in memory waits in a file."""
    updates: dict[int, Update] = {}
    with contextlib.ExitStack() as unless_prepared:
        file = unless_prepared.enter_context(_shared_file(site, group))
        shelf = Shelf(file, memory_bytes() // group.size)
        arrived = _Fetch(site, live, shape, since, spoiled, applies=False).run(
            group, lambda update: update.through(shelf.put), lambda update: updates.update({update.matrix: update})
        )
        if group.size > 1:  # Another machine sees only what has reached a network disk.
            group.lead("prepare", lambda: os.fsync(file.fileno()))
        unless_prepared.pop_all()
    return Prepared(live, arrived, updates.values(), file)


def check_model(model_id: str, stamp: Stamp) -> None:
    if model_id != stamp.model_id:
        raise Refused("the cluster's model was replaced by another of the same name; start again", "wrong_start")


def _shared_file(site: Site, group: Group) -> IO[bytes]:
    """One that every process has open. It is deleted when the first closes it, or after a kill by the next of these."""
    made, folder = [], site.workspace.folder

    def make() -> str:
        with disk_errors(folder, "the next version"):
            for left in folder.glob(f".prepared-*{DRAFT}"):
                left.unlink(missing_ok=True)
            made.append(tempfile.NamedTemporaryFile(suffix=DRAFT, prefix=".prepared-", dir=folder))  # noqa: SIM115
        return os.path.basename(made[0].name)

    name = group.lead("prepare", make)
    return made[0] if made else open(folder / name, "rb")


@dataclasses.dataclass
class _Fetch:
    site: Site
    live: LiveModel
    shape: Stamp
    since: Unfolded | None
    spoiled: Collection[int]
    applies: bool  # whether each update goes into the model at once
    version: Unfolded | None = None

    def run(self, group: Group, pack: Callable[[Update], Update], hear: Callable[[Update], None]) -> Arrived:
        """The first process packs each update, and then every process hears it."""

        def hand_on(update: Update) -> None:
            check_wanted()
            group.tell(packed := pack(update))
            hear(packed)

        stamp = group.lead("load_newest", lambda: patiently(functools.partial(self._try, hand_on)), hear)
        return Arrived(stamp, self.version)

    def _try(self, hand_on: Callable[[Update], None]) -> Stamp:
        live = self.live

        def take(matrix: int, change: Change, head: Head) -> None:
            if matrix in live.names and not live.is_folded(matrix):
                hand_on(self._update(matrix, change, head))

        # A second try follows one that may have put a part of some version into the model.
        since, self.since = self.since, None if self.applies else self.since
        version = self.site.fetch(since=since, each=take)
        check_model(version.origin.model_id, self.shape)
        with disk_errors(self.site.workspace.folder, "the next version"):
            for matrix in filter(live.is_folded, live.names):
                hand_on(Update(matrix, None, *live.as_held(matrix, version.folded(matrix, self.shape))))
        self.version = version
        return dataclasses.replace(
            self.shape, version=version.version, manifest=version.published.digest, heeded=version.heeded
        )

    def _update(self, matrix: int, change: Change, head: Head) -> Update:
        """Only the changed entries, where that can be done."""
        if self.live.layout.matrices[matrix].parameter:
            folded = change.whole(head, self.shape.start_rank(self.live.layout, matrix))
            return Update(matrix, head, *self.live.as_held(matrix, folded))
        if matrix not in self.spoiled:
            if not change.changed:
                return Update(matrix, head)
            takes_entries = self.live.takes_entries(matrix, FLOATS[self.live.layout.start_dtype(matrix)])
            if takes_entries and (entries := change.sparse()):
                return Update(matrix, head, entries[1], positions=entries[0])
        return Update(matrix, head, *self.live.as_held(matrix, change.whole()))
