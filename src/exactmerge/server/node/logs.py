"""One JSON object a line, so that users' text can never pass for a line of its own.

No erasure can reach these lines, so they name no site.
"""

import ast
import json
import logging
import re
import sys
from collections.abc import Callable
from contextlib import suppress
from datetime import UTC, datetime

# No message is meant to hold a token. This catches one that a library quotes from a malformed request.
SECRET = re.compile(r"\b(Bearer\s+\S+|em[a-z]\.[\w.-]{20,})", re.IGNORECASE)
# As `repr` writes a text. Only its own escapes are matched, since Python warns of others, and that is logged too.
QUOTED = re.compile(r"""(?<!\w)(['"])(?:\\[\\'nrtxuU]|(?!\1)[^\\\n])*\1""")
SITE_KEY = re.compile(r"((?:site|entry|refusal)/[^/]+/).+")
SITE = "[site]"


class JsonLines(logging.Formatter):
    def __init__(self, node: str, is_site: Callable[[str], bool]) -> None:
        super().__init__()
        self._node, self._is_site = node, is_site

    def _without_site(self, found: re.Match[str]) -> str:
        with suppress(SyntaxError, ValueError):
            if key := SITE_KEY.fullmatch(text := ast.literal_eval(found[0])):
                return repr(key[1] + SITE)
            if self._is_site(text):
                return SITE
        return found[0]

    def format(self, record: logging.LogRecord) -> str:
        line = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "node": self._node,
            "source": record.name,
            "message": QUOTED.sub(self._without_site, record.getMessage()),
        }
        if record.exc_info:
            line["traceback"] = QUOTED.sub(self._without_site, self.formatException(record.exc_info))
        return json.dumps({key: SECRET.sub("[token]", value) for key, value in line.items()})


def log_to_stderr(node: str, is_site: Callable[[str], bool] = lambda _: False) -> None:
    handler = logging.StreamHandler(sys.stderr)
    handler.setFormatter(JsonLines(node, is_site))
    logging.basicConfig(level=logging.INFO, handlers=[handler], force=True)
    logging.captureWarnings(True)
