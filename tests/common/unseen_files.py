"""What test_unseen_files.py shares with other tests."""

import errno
import os
from contextlib import contextmanager
from pathlib import Path

import pytest


@contextmanager
def failing(call, path):
    """That call gives an I/O error for this path, and `Path.exists` hides errors as it does from Python 3.14."""
    real = getattr(os, call)

    def attempt(asked, *args, **options):
        if str(asked) == str(path):
            raise OSError(errno.EIO, "Input/output error", str(asked))
        return real(asked, *args, **options)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(os, call, attempt)
        patch.setattr(Path, "exists", os.path.exists)
        yield
