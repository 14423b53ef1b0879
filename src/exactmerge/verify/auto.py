"""`import exactmerge.verify.auto` switches the verifier on where no command starts the training, as in a notebook."""

import os
from pathlib import Path

from exactmerge.verify import switch

switch.was_asked = True
switch.trains_for_the_pull = switch.WORK_VARIABLE in os.environ
switch.switch_on(Path(os.environ.get(switch.WORK_VARIABLE, "work")).absolute())
