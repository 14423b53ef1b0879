"""With this folder on PYTHONPATH, only a node's own sync calls save its files early, and a check can stop it at a step.

A scrub drops a blob from the page cache, which starts writing it out. That would hide a missing sync from a power cut.

The first node to reach a step for which the folder CHECK_TRAPS has a file renames that after its own settings, and
stops itself.
"""

import contextlib
import os
import signal
import sys


def stop_at_traps(config, traps):
    from exactmerge import failpoints

    def reach(step):
        with contextlib.suppress(FileNotFoundError):
            os.rename(f"{traps}/{step}", f"{traps}/{config.replace('/', '%')}")
            os.kill(os.getpid(), signal.SIGSTOP)

    failpoints.hooks.append(reach)


if configs := [word for word in sys.orig_argv if word.endswith("node.toml")]:
    os.posix_fadvise = lambda descriptor, offset, length, advice: None
    if "CHECK_TRAPS" in os.environ:
        stop_at_traps(configs[0], os.environ["CHECK_TRAPS"])
