"""What all readers of a user's CSV file share."""

import codecs
import re
import unicodedata
from pathlib import Path

from exactmerge.errors import Refused

DELIMITERS = ",;\t|"
WORKBOOK_STARTS = (b"PK\x03\x04", b"\xd0\xcf\x11\xe0")
CUT_LETTER = re.compile("[\udc80-\udcff]")  # a byte that `surrogateescape` has kept


def encoding_of(data: bytes, stated: str | None) -> str:
    """A byte order mark outweighs what is stated, which may be from a command for earlier exports."""
    if data.startswith((codecs.BOM_UTF32_LE, codecs.BOM_UTF32_BE)):
        return "UTF-32"
    if data.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)):
        return "UTF-16"
    return "UTF-8" if data.startswith(codecs.BOM_UTF8) else stated or "UTF-8"


def decoded(data: bytes, path: Path, encoding: str | None, keeps_cut_letters: bool = False) -> str:
    """The bytes of that file as text. If asked, a few bad bytes among other letters of UTF-8 stay as `CUT_LETTER`."""
    used = encoding_of(data, encoding)
    try:
        return data.decode(used).removeprefix("\ufeff")
    except UnicodeError as error:
        if keeps_cut_letters and codecs.lookup(used).name == "utf-8":
            text = data.decode(errors="surrogateescape")
            cut = len(CUT_LETTER.findall(text))
            if text.startswith("\ufeff") or len(text) - len(text.encode("ascii", "ignore")) > 2 * cut:
                return text.removeprefix("\ufeff")
        line = data[: getattr(error, "start", 0)].count(b"\n") + 1
        raise Refused(
            f'{path} is not {used} text, from line {line}; save it as "CSV UTF-8", or give its encoding, '
            "such as --encoding cp1252"
        ) from error
    except LookupError as error:
        raise Refused(f"cannot read {path}: {error}") from error


def plain_heading(cell: str) -> str:
    """A heading without its case, spaces and punctuation. Vowel signs and tone marks are part of a word."""
    return re.sub(r"[\W_]", _if_a_mark, unicodedata.normalize("NFC", cell).casefold())


def _if_a_mark(sign: re.Match[str]) -> str:
    is_mere_form = sign[0] in "\u0307\ufe0e\ufe0f"  # the dot of a Turkish capital I, and an emoji's style
    return sign[0] if unicodedata.category(sign[0]).startswith("M") and not is_mere_form else ""
