"""The addresses of a cluster, as users write them."""

from collections.abc import Sequence
from urllib.parse import urlsplit

from exactmerge.errors import Refused, quote

Urls = str | Sequence[str]


def parse_urls(urls: Urls) -> list[str]:
    """From one URL, several with commas between, or a list of either."""
    items = [urls] if isinstance(urls, str) else urls
    found = [url.strip().rstrip("/") for item in items for url in str(item).split(",") if url.strip()]
    if not found:
        raise Refused("no URL is given: name at least one node or load balancer")
    for url in found:
        try:
            parts = urlsplit(url)
            plain = not (parts.query or parts.fragment or parts.username) and parts.port != 0
            valid = parts.scheme in ("http", "https") and bool(parts.hostname) and plain
        except ValueError:
            valid = False
        if not valid:
            raise Refused(f"{quote(url)} is not the URL of a cluster: write it like https://merge.example.org:7420")
    return list(dict.fromkeys(found))
