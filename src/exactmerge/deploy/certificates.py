"""A cluster's own certificate authority."""

import datetime
import ipaddress
import secrets
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from exactmerge.deploy.files import TLS_FILES
from exactmerge.durable import write_private

LIFETIME = datetime.timedelta(days=3650)
# A later start would protect nothing, and shut out a machine whose clock is behind, as after its battery has run out.
VALID_FROM = datetime.datetime(1970, 1, 1, tzinfo=datetime.UTC)

AUTHORITY_KEY = "ca-key.pem"


@dataclass(frozen=True)
class Authority:
    certificate: x509.Certificate
    key: ec.EllipticCurvePrivateKey

    @classmethod
    def generate(cls) -> "Authority":
        key = ec.generate_private_key(ec.SECP256R1())
        name = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, f"exactmerge {secrets.token_hex(4)}")])
        return cls._signed(name, key)

    @classmethod
    def create(cls, folder: Path) -> "Authority":
        return cls.generate()._save(folder)

    def renewed(self, folder: Path) -> "Authority":
        """With the same name and key, so that each of its two certificates vouches for what the other issued."""
        return self._signed(self.certificate.subject, self.key)._save(folder)

    def texts(self) -> tuple[str, str]:
        """The certificate and the key."""
        return _certificate_text(self.certificate), _key_text(self.key).decode()

    def _save(self, folder: Path) -> "Authority":
        write_private(folder / AUTHORITY_KEY, _key_text(self.key))
        write_public(folder / TLS_FILES["ca"], _certificate_text(self.certificate))
        return self

    @classmethod
    def _signed(cls, name: x509.Name, key: ec.EllipticCurvePrivateKey) -> "Authority":
        usage = x509.KeyUsage(False, False, False, False, False, True, True, False, False)  # signs certificates, CRLs
        certificate = (
            _builder(name, name, key)
            .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
            .add_extension(usage, critical=True)
            .sign(key, hashes.SHA256())
        )
        return cls(certificate, key)

    @classmethod
    def load(cls, folder: Path) -> "Authority":
        return cls.parse((folder / TLS_FILES["ca"]).read_text(), (folder / AUTHORITY_KEY).read_text())

    @classmethod
    def parse(cls, certificates: str, key_text: str) -> "Authority":
        """Of several certificates, the first is its own."""
        key = serialization.load_pem_private_key(key_text.encode(), None)
        certificate = x509.load_pem_x509_certificates(certificates.encode())[0]
        if not isinstance(key, ec.EllipticCurvePrivateKey) or key.public_key() != certificate.public_key():
            raise ValueError(f"{AUTHORITY_KEY} is not the CA's key; `exactmerge cluster rotate` makes a new CA")
        return cls(certificate, key)

    def issue(self, folder: Path, hosts: Iterable[str], trusted: str | None = None) -> None:
        """Write the three TLS files of a machine, which is both a server and a client. By default it trusts this CA."""
        key = ec.generate_private_key(ec.SECP256R1())
        # No common name: with authentication on, etcd's JSON gateway turns away a client certificate that has one.
        name = x509.Name([x509.NameAttribute(NameOID.ORGANIZATION_NAME, "exactmerge")])
        uses = x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH])
        certificate = (
            _builder(name, self.certificate.subject, key)
            .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
            .add_extension(x509.KeyUsage(True, *[False] * 8), critical=True)  # signatures only
            .add_extension(uses, critical=False)
            .add_extension(x509.SubjectAlternativeName(map(_general_name, dict.fromkeys(hosts))), critical=False)
            .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(self.key.public_key()), critical=False)
            .sign(self.key, hashes.SHA256())
        )
        write_private(folder / TLS_FILES["key"], _key_text(key))
        write_public(folder / TLS_FILES["certificate"], _certificate_text(certificate))
        write_public(folder / TLS_FILES["ca"], trusted or _certificate_text(self.certificate))


def _builder(subject: x509.Name, issuer: x509.Name, key: ec.EllipticCurvePrivateKey) -> x509.CertificateBuilder:
    now = datetime.datetime.now(datetime.UTC)
    builder = x509.CertificateBuilder(
        issuer, subject, key.public_key(), x509.random_serial_number(), VALID_FROM, now + LIFETIME
    )
    return builder.add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)


def _general_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _key_text(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )


def _certificate_text(certificate: x509.Certificate) -> str:
    return certificate.public_bytes(serialization.Encoding.PEM).decode()


def write_public(path: Path, text: str) -> None:
    write_private(path, text)
    path.chmod(0o644)
