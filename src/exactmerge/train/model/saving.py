"""A Learner's model saves a folder that loads by itself.

An adapter is only the first components of the head. Its base is the version with all the rest folded in, which exists
in memory alone, and the next version has another. So the base is saved with it. See journal/training-tail.md.
"""

import contextlib
import logging
import os
import re
import shutil
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path
from types import MethodType
from typing import Any

from exactmerge.checkpoints.peft.stamp import Stamp
from exactmerge.client.files import DRAFT, Listing, disk_errors, listing, sync_tree
from exactmerge.client.units import size_text
from exactmerge.errors import ExactMergeError
from exactmerge.formats.pack import digest
from exactmerge.train.model.wrappers import taken_off

log = logging.getLogger(__name__)

BASE = "exactmerge-base"  # a name that no folder of the user's has, since each save replaces it
# A Trainer saves these unasked in each round, and resumes from them with the model that it has. They share one base in
# the site's folder, which is written only when the rounds end.
TRAINER_CHECKPOINT = re.compile(r"(tmp-)?checkpoint-\d+")


class SavedBase:
    """One start's base. It is written once, and further saves link to the same files.

    Of several processes, only the first has a `write`.
    """

    def __init__(self, stamp: Stamp, write: Callable[[Path, Stamp], None] | None, own_folder: Path) -> None:
        self._stamp, self._write, self._own_folder = stamp, write, own_folder.absolute()
        self.writes, self._has_checkpoints = write is not None, False
        self._last: tuple[Path, Listing] | None = None
        # An adapter that outlives its base must fail to load, and not find another in its place.
        self.name = f"v{stamp.version}-{digest(stamp.text().encode())[:12]}"

    def place_for(self, folder: Path) -> Path:
        """Where the base of an adapter in this folder belongs."""
        if TRAINER_CHECKPOINT.fullmatch(folder.name):
            folder, self._has_checkpoints = self._own_folder, True
        return folder / BASE / self.name

    def put_for_checkpoints(self) -> None:
        """The rounds' work is done by now, so a full disk does not undo it."""
        try:
            if self._has_checkpoints:
                self.put(self.place_for(self._own_folder))
        except (OSError, ExactMergeError) as error:
            log.warning("the last round's checkpoints will not load, since their base was not saved: %s", error)

    def put(self, base: Path) -> None:
        """It appears whole or not at all, since a checkpoint that is partly written loads with zeros."""
        if self._write is None or self._last == (base, listing(base)):
            return
        shutil.rmtree(base.parent, ignore_errors=True)  # A model that has mapped the old files keeps them.
        draft = base.with_suffix(DRAFT)
        try:
            if not self._linked(draft):
                self._write(draft, self._stamp)
                size = size_text(sum(size for size, _ in listing(draft).values()))
                log.warning("saved the adapter's base with it, which takes %s in %s", size, base.parent)
            sync_tree(draft)
            draft.rename(base)
        finally:
            shutil.rmtree(draft, ignore_errors=True)
        self._last = base, listing(base)

    def _linked(self, draft: Path) -> bool:
        if self._last and listing(self._last[0]) == self._last[1]:
            with contextlib.suppress(OSError):  # Links do not cross disks.
                shutil.copytree(self._last[0], draft, copy_function=os.link)
                return True
            shutil.rmtree(draft, ignore_errors=True)
        return False


def save_with_base(model: Any, saved_base: SavedBase) -> None:
    def save_pretrained(self: Any, save_directory: str | Path, *arguments: Any, **options: Any) -> None:
        folder, config = Path(save_directory).absolute(), self.active_peft_config
        before, base = config.base_model_name_or_path, saved_base.place_for(folder)
        with_base = options.get("is_main_process", True) and base.is_relative_to(folder)
        config.base_model_name_or_path = str(base)
        try:
            with contextlib.nullcontext(folder) if saved_base.writes else _moved_into(folder) as place, taken_off(self):
                # An embedding as it is in memory lacks its tail, and would be loaded over the base's.
                type(self).save_pretrained(self, str(place), *arguments, **{"save_embedding_layers": False, **options})
        finally:
            config.base_model_name_or_path = before
        if with_base:  # Last, so that a disk without room for it still has the training.
            with disk_errors(folder, "the adapter's base"):
                saved_base.put(base)

    model.save_pretrained = MethodType(save_pretrained, model)


@contextlib.contextmanager
def _moved_into(folder: Path) -> Iterator[Path]:
    """The first process may be saving the same files there, and must not meet one that is partly written."""
    folder.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(DRAFT, ".", folder) as draft:
        yield Path(draft)
        for path in [each for each in Path(draft).rglob("*") if each.is_file()]:
            (place := folder / path.relative_to(draft)).parent.mkdir(exist_ok=True)
            path.replace(place)
