"""Programs import all that the manual names from the package itself."""

import exactmerge


def test_the_package_gives_each_public_name():
    for name in ("Admin", "Factors", "Site", "ExactMergeError", "Refused", "Unavailable"):
        assert name in exactmerge.__all__
        assert getattr(exactmerge, name).__name__ == name
