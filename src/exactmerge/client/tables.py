"""What all readers of a user's CSV file share."""

import codecs
import re
import unicodedata
from pathlib import Path

from exactmerge.errors import Refused

DELIMITERS = ",;\t|"
WORKBOOK_STARTS = (b"PK\x03\x04", b"\xd0\xcf\x11\xe0")


def decoded(data: bytes, path: Path, encoding: str | None) -> str:
    """The bytes of that file as text. UTF-16 is known by its byte order mark."""
    wide = data.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
    try:
        return data.decode(encoding or ("utf-16" if wide else "utf-8")).removeprefix("\ufeff")
    except UnicodeError as error:
        raise Refused(
            f'{path} is not {encoding or "UTF-8"} text; save it as "CSV UTF-8", or give its encoding, '
            "such as --encoding cp1252"
        ) from error
    except LookupError as error:
        raise Refused(f"cannot read {path}: {error}") from error


def plain_heading(cell: str) -> str:
    """A heading without its case, spaces and punctuation."""
    return re.sub(r"[\W_]", "", unicodedata.normalize("NFC", cell).casefold())
