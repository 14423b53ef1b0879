"""The two ends of a test's connection: ours, served by a pump, and theirs, from the standard library."""

import asyncio
import datetime
import ipaddress
import secrets
import socket
import ssl
import struct
from dataclasses import dataclass
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import NameOID

PATIENCE_S = 20
HOSTS = ("localhost", "127.0.0.1", "::1")


@dataclass
class Identity:
    """A key and its certificate, which is followed by those of any intermediates."""

    key: object
    chain: list[x509.Certificate]
    root: x509.Certificate

    def save(self, folder: Path) -> tuple[Path, Path, Path]:
        stem, pem = secrets.token_hex(4), serialization.Encoding.PEM
        ca, certificate, key = (folder / f"{stem}-{name}.pem" for name in ("ca", "certificate", "key"))
        ca.write_bytes(self.root.public_bytes(pem))
        certificate.write_bytes(b"".join(link.public_bytes(pem) for link in self.chain))
        key.write_bytes(self.key.private_bytes(pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()))
        return ca, certificate, key


def _name(host):
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def issue(by=None, hosts=(), key=None, days=(-1, 1), use=None):
    """A root without `by`, and an authority without `hosts`."""
    key, now = key or ec.generate_private_key(ec.SECP256R1()), datetime.datetime.now(datetime.UTC)
    name = x509.Name([x509.NameAttribute(NameOID.ORGANIZATION_NAME, secrets.token_hex(4))])
    issuer, signer = (by.chain[0].subject, by.key) if by else (name, key)
    since, until = (now + datetime.timedelta(days=day) for day in days)
    builder = (
        x509.CertificateBuilder(issuer, name, key.public_key(), x509.random_serial_number(), since, until)
        .add_extension(x509.BasicConstraints(ca=not hosts, path_length=None), critical=True)
        .add_extension(x509.KeyUsage(True, False, False, False, False, not hosts, False, False, False), critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
        .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(signer.public_key()), critical=False)
    )
    if hosts:
        builder = builder.add_extension(x509.SubjectAlternativeName(map(_name, hosts)), critical=False)
    if use:
        builder = builder.add_extension(x509.ExtendedKeyUsage([use]), critical=False)
    certificate = builder.sign(signer, hashes.SHA256())
    if by is None:
        return Identity(key, [certificate], certificate)
    return Identity(key, [certificate, *(link for link in by.chain if link != by.root)], by.root)


def their_context(files, is_server):
    context = ssl.create_default_context(
        ssl.Purpose.CLIENT_AUTH if is_server else ssl.Purpose.SERVER_AUTH, cafile=files[0]
    )
    context.load_cert_chain(*files[1:])
    return context


class Recorder(asyncio.Protocol):
    """Our end. It keeps what it is told, and notes every call that a transport may not make."""

    def __init__(self):
        self.received, self.longest, self.faults = bytearray(), 0, []
        self.has_room, self.is_paused = True, False
        self.lost = asyncio.get_running_loop().create_future()

    def _expect(self, condition, fault):
        if not condition or self.lost.done():
            self.faults.append(fault)

    def connection_made(self, transport):
        self.transport = transport

    def data_received(self, data):
        self._expect(data and not self.is_paused and not self.transport.is_closing(), "data_received")
        self.received += data
        self.longest = max(self.longest, len(data))

    def pause_writing(self):
        self._expect(self.has_room, "pause_writing")
        self.has_room = False

    def resume_writing(self):
        self._expect(not self.has_room, "resume_writing")
        self.has_room = True

    def connection_lost(self, error):
        self._expect(True, "connection_lost")
        self.lost.set_result(error)

    def pause(self):
        self.is_paused = True
        self.transport.pause_reading()

    def resume(self):
        self.is_paused = False
        self.transport.resume_reading()

    async def outcome(self):
        return await asyncio.wait_for(asyncio.shield(self.lost), PATIENCE_S)


async def until(condition):
    async with asyncio.timeout(PATIENCE_S):
        while not condition():
            await asyncio.sleep(0.001)


def socket_pair():
    """Over TCP, with buffers small enough that a few megabytes never fit in them."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        pair = socket.create_connection(listener.getsockname()), listener.accept()[0]
    for end in pair:
        end.settimeout(PATIENCE_S)
        end.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 128 << 10)
        end.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 128 << 10)
    return pair


def read_all(theirs):
    return b"".join(iter(lambda: theirs.recv(1 << 20), b""))


def reset(theirs):
    theirs.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    theirs.close()
