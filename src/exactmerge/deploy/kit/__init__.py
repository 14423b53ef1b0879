"""A site's kit: the folder from which a clinic sets up its machine. See journal/site-kits.md."""

import re
import ssl
import tempfile
from collections.abc import Sequence
from importlib.resources import files
from pathlib import Path

from exactmerge.durable import write_private
from exactmerge.errors import Refused

TEMPLATES = ("README.md", "exactmerge-site.service")
INSTALLED_CA = "/etc/exactmerge/site-ca.pem"
CERTIFICATE = re.compile(rb"-----BEGIN CERTIFICATE-----.*?-----END CERTIFICATE-----\s*", re.DOTALL)


def certificates_in(ca: Path) -> bytes:
    """In PEM, and without any key that the admin keeps in the same file."""
    data = ca.read_bytes()
    return b"".join(CERTIFICATE.findall(data)) if b"-----BEGIN" in data else ssl.DER_cert_to_PEM_cert(data).encode()


def make_folder(folder: Path) -> None:
    """Before the token is issued, since that cannot be shown again."""
    try:
        folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        tempfile.TemporaryFile(dir=folder).close()
    except OSError as error:
        raise Refused(f"cannot write a kit in {folder}: {error.strerror}") from error
    if any(folder.iterdir()):
        raise Refused(f"{folder} is not empty; give each kit a new folder")


def write(folder: Path, urls: Sequence[str], token: str, ca: Path | None) -> None:
    settings = {"URL": ",".join(urls), "TOKEN": token} | ({"CA": INSTALLED_CA} if ca else {})
    write_private(folder / "site.env", "".join(f"EXACTMERGE_{name}={value}\n" for name, value in settings.items()))
    if ca:
        write_private(folder / "site-ca.pem", certificates_in(ca))
    for name in TEMPLATES:
        lines = (files(__name__) / name).read_text("utf-8").splitlines(keepends=True)
        write_private(folder / name, "".join(line for line in lines if ca or "site-ca.pem" not in line))
