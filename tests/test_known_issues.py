"""The known issues name each file that has an expected failure, and no other."""

import re
from pathlib import Path

TESTS = Path(__file__).parent


def test_the_known_issues_name_the_files_of_the_expected_failures():
    pages = (TESTS.parent / "README.md").read_text() + (TESTS.parent / "docs/known-issues.md").read_text()
    named = set(re.findall(r"`(\w+/test_\w+\.py)`", pages))
    failing = {str(file.relative_to(TESTS)) for file in TESTS.glob("*/test_*.py") if "mark.xfail" in file.read_text()}
    assert named == failing
