"""A Learner's model saves a folder that loads by itself.

An adapter is only the first components of the head. Its base is the version with all the rest folded in, which exists
in memory alone, and the next version has another. So the base is saved with it.
"""

import re
import shutil
from collections.abc import Callable
from pathlib import Path
from types import MethodType
from typing import Any

from exactmerge.client.files import disk_errors

BASE = "exactmerge-base"  # a name that no folder of the user's has, since each save replaces it
# A Trainer saves these unasked in each round, and resumes from them with the model that it has.
TRAINER_CHECKPOINT = re.compile(r"(tmp-)?checkpoint-\d+")


def save_with_base(model: Any, write_base: Callable[[Path], None]) -> None:
    def save_pretrained(self: Any, save_directory: str | Path, *arguments: Any, **options: Any) -> None:
        folder, config = Path(save_directory).absolute(), self.active_peft_config
        before, base = config.base_model_name_or_path, folder / BASE
        if options.get("is_main_process", True) and not TRAINER_CHECKPOINT.fullmatch(folder.name):
            with disk_errors(folder, "the adapter's base"):
                shutil.rmtree(base, ignore_errors=True)  # A model that has mapped the old files keeps them.
                write_base(base)
            config.base_model_name_or_path = str(base)
        try:
            # An embedding as it is in memory lacks its tail, and would be loaded over the base's.
            type(self).save_pretrained(self, save_directory, *arguments, **{"save_embedding_layers": False, **options})
        finally:
            config.base_model_name_or_path = before

    model.save_pretrained = MethodType(save_pretrained, model)
