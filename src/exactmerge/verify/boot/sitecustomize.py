"""Python runs this as it starts. It runs the sitecustomize that it hides, and switches the verifier on."""

import importlib
import os
import sys

sys.path[:] = [path for path in sys.path if path != os.path.dirname(__file__)]
_ours = sys.modules.pop(__name__)
try:
    importlib.import_module("sitecustomize")
except ImportError as error:
    if error.name != "sitecustomize":
        raise
finally:
    sys.modules.setdefault(__name__, _ours)
    try:
        importlib.import_module("exactmerge.verify.auto")
    except ImportError:
        print(
            f"exactmerge cannot verify what {sys.executable} trains; install this release of exactmerge for it",
            file=sys.stderr,
        )
