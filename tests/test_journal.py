"""The journal's two indexes list every note, and link only to what exists."""

import re
from pathlib import Path

import pytest

JOURNAL = Path(__file__).parents[1] / "journal"
pytestmark = pytest.mark.parametrize("index", ["README.md", "bugs/README.md"])


def linked_from(index: Path) -> set[Path]:
    return {index.parent / target for target in re.findall(r"\]\(([^)#]+)", index.read_text(encoding="utf-8"))}


def test_each_note_is_in_the_index_of_its_folder(index):
    path = JOURNAL / index
    assert set(path.parent.glob("*.md")) - linked_from(path) == {path}


def test_an_index_links_only_to_what_exists(index):
    assert [target for target in linked_from(JOURNAL / index) if not target.exists()] == []
