"""The HTTP API, without the product's client."""

import http.client
import ssl
from urllib.parse import urlsplit


class Line:
    """Plain HTTP to one URL, with no retry and no memory of versions."""

    def __init__(self, url, token, ca, timeout=3):
        self.headers = {"Authorization": f"Bearer {token}"}
        address = urlsplit(url)
        if address.scheme == "https":
            context = ssl.create_default_context(cafile=ca)
            self.connection = http.client.HTTPSConnection(address.netloc, timeout=timeout, context=context)
        else:
            self.connection = http.client.HTTPConnection(address.netloc, timeout=timeout)

    def ask(self, path, method="GET", body=None, headers=None):
        try:
            self.connection.request(method, path, body, self.headers | (headers or {}))
            response = self.connection.getresponse()
            body = response.read()
        except (OSError, http.client.HTTPException) as error:
            self.connection.close()
            raise NoAnswer(repr(error)) from error
        if response.status not in (200, 204):
            raise (Denied if 400 <= response.status < 500 else NoAnswer)(f"{response.status} {path} {body[:300]}")
        return body


class NoAnswer(Exception):
    pass


class Denied(Exception):
    code = "http"
