"""One JSON object a line, so that users' text can never pass for a line of its own."""

import json
import logging
import re
import sys
from datetime import UTC, datetime

# No message is meant to hold a token. This catches one that a library quotes from a malformed request.
SECRET = re.compile(r"\b(Bearer\s+\S+|em[a-z]\.[\w.-]{20,})", re.IGNORECASE)


class JsonLines(logging.Formatter):
    def __init__(self, node: str) -> None:
        super().__init__()
        self._node = node

    def format(self, record: logging.LogRecord) -> str:
        line = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "node": self._node,
            "source": record.name,
            "message": record.getMessage(),
        }
        if record.exc_info:
            line["traceback"] = self.formatException(record.exc_info)
        return json.dumps({key: SECRET.sub("[token]", value) for key, value in line.items()})


def log_to_stderr(node: str) -> None:
    handler = logging.StreamHandler(sys.stderr)
    handler.setFormatter(JsonLines(node))
    logging.basicConfig(level=logging.INFO, handlers=[handler], force=True)
    logging.captureWarnings(True)
