"""A node with one thing changed: `python node.py CHANGE,CHANGE node --config FILE`. See journal/runs-of-records.md."""

import os
import sys

from exactmerge.server.node.tuning import exec_with_tunables


def compare_on_the_merges_threads():
    from exactmerge.server.gateway.upload.validation import Inspection

    compare = Inspection.compare
    Inspection.compare = lambda self, _: compare(self, self._call.services.threads.run)


def refuse_the_lock():
    """An import that wants the lock turns it on with no more than a warning, and imports can come late."""
    import threading
    import time

    def watch():
        while not sys._is_gil_enabled():
            time.sleep(1)
        os.abort()

    threading.Thread(target=watch, daemon=True).start()


def change(name, value=""):
    from exactmerge.codec import upload

    if name == "run":
        upload.RUN_VALUES = 1 << int(value)
    elif name == "switch_ms":
        sys.setswitchinterval(float(value) / 1000)
    elif name == "old_compare":
        compare_on_the_merges_threads()
    elif name == "no_lock":
        refuse_the_lock()
    elif name == "workers":
        import workers

        workers.install(int(value))
    else:
        sys.exit(f"unknown change {name}")


if __name__ == "__main__":
    exec_with_tunables()
    for text in sys.argv.pop(1).split(","):
        change(*text.split("="))
    from exactmerge.cli.main import main

    sys.exit(main())
