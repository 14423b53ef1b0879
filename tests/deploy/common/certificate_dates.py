"""What test_certificate_dates.py shares with other tests."""

from exactmerge.deploy import certificates
from exactmerge.deploy.files import TLS_FILES
from exactmerge.server.node.config import Tls


def issued(folder):
    certificates.Authority.create(folder).issue(folder, ["127.0.0.1"])
    return Tls(**{field: folder / name for field, name in TLS_FILES.items()})
