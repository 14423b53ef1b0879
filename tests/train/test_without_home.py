"""Only private training needs the account's home."""

import os
from pathlib import Path
from unittest import mock

import pytest

from exactmerge import ExactMergeError
from exactmerge.client.site.privacy_markers import MachineMarker
from tests.train.common.command import command
from tests.train.common.spending import PRIVATE

__all__ = ["command"]


def shut(monkeypatch, folder):
    """A mode would not keep root out."""

    def guarded(real):
        def call(path, *arguments, **options):
            if str(path).startswith(f"{folder}/"):
                raise PermissionError(13, "Permission denied", str(path))
            return real(path, *arguments, **options)

        return call

    for name in ("stat", "mkdir"):
        monkeypatch.setattr(os, name, guarded(getattr(os, name)))


def test_a_home_that_cannot_be_entered_bars_only_private_training(command, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "shut/state"))
    shut(monkeypatch, tmp_path / "shut")
    assert "XDG_STATE_HOME" in command(*PRIVATE, "--until", 1)[2]
    assert command("--rounds", 1, "--steps", 1)[0] == 0


def test_an_account_without_a_home_has_paid_nothing(monkeypatch):
    monkeypatch.delenv("XDG_STATE_HOME", raising=False)
    monkeypatch.setattr(Path, "home", mock.Mock(side_effect=RuntimeError))
    assert MachineMarker("model", "site").rounds() == 0


def test_a_state_folder_that_cannot_be_read_is_not_taken_for_empty(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    (mark := MachineMarker("model", "site")).note(2)
    shut(monkeypatch, tmp_path / "exactmerge")
    with pytest.raises(ExactMergeError, match="Permission denied"):
        mark.rounds()
