"""What a node has loaded of its certificates, and the one for sites, which is renewed on disk while it runs."""

import asyncio
import logging
from pathlib import Path
from typing import TYPE_CHECKING

from exactmerge.errors import Refused
from exactmerge.server import host
from exactmerge.server.host import Credentials, Threads
from exactmerge.server.node.config import NodeConfig, SiteTls
from exactmerge.wire.pumps import Pumps

if TYPE_CHECKING:
    from cryptography import x509

REREAD_S = 1.0

log = logging.getLogger(__name__)


def _chain(path: Path) -> list["x509.Certificate"]:
    from cryptography import x509  # A node without TLS, as in `simulate`, runs without the extra.

    try:
        return x509.load_pem_x509_certificates(path.read_bytes())
    except OSError as error:
        raise Refused(f"cannot read {path}: {error.strerror}") from error
    except (ValueError, x509.InvalidVersion) as error:
        raise Refused(f"cannot use {path}: it is not a certificate in PEM form") from error


def loaded(config: NodeConfig) -> Credentials:
    if config.tls is None:
        return Credentials()
    own, trusted = _chain(config.tls.certificate), _chain(config.tls.ca)
    issuers = [each for each in trusted if each.subject == own[-1].issuer] or trusted
    ends = {"node": own[0].not_valid_after_utc, "ca": max(each.not_valid_after_utc for each in issuers)}
    return Credentials(config.fingerprint(), {name: end.timestamp() for name, end in ends.items()})


class SiteCertificate:
    """Files that cannot be used keep a node from starting. Later, they leave it with the certificate that it has."""

    def __init__(self, files: SiteTls, pumps: Pumps, credentials: Credentials) -> None:
        self._files, self._pumps, self._ends = files, pumps, credentials.ends
        self._shown: list[x509.Certificate] = []
        self._reread()

    def _reread(self) -> None:
        chain = _chain(self._files.certificate)
        if chain == self._shown:
            return
        start, end = chain[0].not_valid_before_utc, chain[0].not_valid_after_utc
        if self._shown and not start.timestamp() <= host.wall() <= end.timestamp():
            raise Refused(f"{self._files.certificate} is valid only from {start} to {end}")
        self._pumps.show_to_sites(self._files.certificate, self._files.key)
        self._shown, self._ends["sites"] = chain, min(each.not_valid_after_utc for each in chain).timestamp()
        log.info("sites see the certificate in %s, which is valid until %s", self._files.certificate, end)

    async def keep_current(self) -> None:
        thread, said = Threads(1, "certificate"), ""
        while True:
            await asyncio.sleep(REREAD_S)
            try:
                await thread.run(self._reread)
                said = ""
            except Refused as refusal:
                if str(refusal) != said:
                    log.warning("sites still see the earlier certificate: %s", refusal)
                said = str(refusal)
