"""Finding and ordering sites by their names, as people type and read them."""

import re
import unicodedata
from collections.abc import Callable
from functools import lru_cache

NAMES_KEPT = 1 << 16
# Unicode does not take these apart.
STROKED = {"Ø": "O", "Ł": "L", "Đ": "D", "Ð": "D", "Þ": "TH", "Ħ": "H", "Ŧ": "T", "Æ": "AE", "Œ": "OE", "ẞ": "SS"}
APOSTROPHES = "".join(map(chr, range(0x2B9, 0x2C0)))  # letters that look like one


def _folded(text: str) -> str:
    """Without case, accents, or the invisible marks that come along with a pasted name."""
    letters = unicodedata.normalize("NFKD", text).upper()
    return "".join(STROKED.get(each, each) for each in letters if unicodedata.category(each) not in ("Mn", "Cf"))


@lru_cache(NAMES_KEPT)
def _plain(text: str) -> str:
    """Also without spaces and punctuation."""
    letters = "".join(_folded(text).split())
    return "".join(each for each in letters if unicodedata.category(each)[0] != "P" and each not in APOSTROPHES)


@lru_cache(NAMES_KEPT)
def place(name: str) -> str:
    """A key by which "Ward 9" comes before "ward 10"."""
    return re.sub("[0-9]+", lambda digits: digits[0].zfill(20), _folded(name)) + "\0" + name


def matching(typed: str) -> Callable[[str], int | None]:
    """Says how well a name matches, from 0 for the best, or None if it does not."""
    exact, wanted = unicodedata.normalize("NFC", typed.strip()), _plain(typed)

    def match(site: str) -> int | None:
        if not wanted:
            return int(site != exact) if exact in site else None
        if wanted not in (name := _plain(site)):
            return None
        return [site == exact, site.upper() == exact.upper(), name == wanted, name.startswith(wanted), True].index(True)

    return match
