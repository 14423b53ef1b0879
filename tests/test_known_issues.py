"""The known issues name each file that has an expected failure, and no other. The README lists them all."""

import re
from pathlib import Path

TESTS = Path(__file__).parent


def test_the_known_issues_name_the_files_of_the_expected_failures():
    pages = (TESTS.parent / "README.md").read_text() + (TESTS.parent / "docs/known-issues.md").read_text()
    named = set(re.findall(r"`(\w+/test_\w+\.py)`", pages))
    failing = {str(file.relative_to(TESTS)) for file in TESTS.glob("*/test_*.py") if "mark.xfail" in file.read_text()}
    assert named == failing


def counts(text, heading, item):
    sections = (section.partition("\n") for section in text.split(f"\n{heading} ")[1:])
    return [(title, len(re.findall(item, body, re.MULTILINE))) for title, _, body in sections]


def test_the_readme_has_a_line_for_each_of_them():
    listed = (TESTS.parent / "README.md").read_text().partition("\n## Known issues\n")[2]
    page = (TESTS.parent / "docs/known-issues.md").read_text()
    assert counts(listed, "###", "^- ") == counts(page, "##", r"^\| (?!Trigger and effect)") != []
