"""A pump accepts the certificates and protocols that Python's ssl module does, and no others."""

import asyncio
import random
import re
import ssl
from contextlib import suppress

import pytest
from cryptography.hazmat.primitives.asymmetric import ec, ed25519, rsa
from cryptography.x509.oid import ExtendedKeyUsageOID

from exactmerge.errors import Refused
from exactmerge.server.node.config import PEER_PROTOCOLS
from exactmerge.wire.pumps import Pumps
from tests.wire.ends import HOSTS, Identity, issue, read_all, their_context, until

KEYS = {
    "P-256": lambda: None,
    "P-384": lambda: ec.generate_private_key(ec.SECP384R1()),
    "RSA": lambda: rsa.generate_private_key(65537, 2048),
    "Ed25519": ed25519.Ed25519PrivateKey.generate,
}
EITHER_SIDE = pytest.mark.parametrize("host", [None, "localhost"], ids=["server", "client"])
ALL_CIPHERS = "ALL:eNULL:@SECLEVEL=0"


@pytest.fixture
def greet(start_pumps, serve):
    """We write before the handshake, as aiohttp does. Gives what they got, and our error."""

    async def greet(our_files, context, host):
        ours, theirs = serve(start_pumps(our_files), host)
        ours.transport.write(b"secret")
        options = {"server_side": True} if host else {"server_hostname": "localhost"}

        def listen():
            with suppress(OSError), context.wrap_socket(theirs, **options) as secured:
                return secured.recv(100)

        return await asyncio.to_thread(listen), await ours.outcome()

    return greet


def python_accepts(client, server, host="localhost"):
    """The same handshake with the ssl module at both ends."""
    one, other = ssl.MemoryBIO(), ssl.MemoryBIO()
    ends = client.wrap_bio(one, other, server_hostname=host), server.wrap_bio(other, one, server_side=True)
    try:
        for end in ends * 4:
            with suppress(ssl.SSLWantReadError):
                end.do_handshake()
    except ssl.SSLError:
        return False
    return True


@EITHER_SIDE
@pytest.mark.parametrize("version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3], ids=["1.2", "1.3"])
@pytest.mark.parametrize("key", KEYS)
async def test_each_kind_of_key_works_behind_an_intermediate(greet, root, tmp_path, key, version, host):
    files = issue(issue(root), HOSTS, KEYS[key]()).save(tmp_path)
    context = their_context(files, is_server=bool(host))
    context.maximum_version = version
    context.verify_mode = ssl.CERT_REQUIRED  # As a proxy in front of a peer may ask.
    assert (await greet(files, context, host))[0] == b"secret"


@pytest.mark.parametrize("version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3], ids=["1.2", "1.3"])
@pytest.mark.parametrize("offer", [[], ["h2", "http/1.1"], PEER_PROTOCOLS], ids=["none", "browser", "peer"])
async def test_all_but_peers_see_the_sites_certificate(start_pumps, serve, files, tmp_path, offer, version):
    for_sites, pumps = issue(issue(issue()), HOSTS, KEYS["RSA"]()).save(tmp_path), start_pumps(files)
    pumps.show_to_sites(*for_sites[1:])
    ours, theirs = serve(pumps)
    pumps.show_to_sites(*for_sites[1:])  # A renewal leaves a connection that has begun what it needs.
    ours.transport.write(b"secret")
    context = their_context(files if offer == PEER_PROTOCOLS else for_sites, is_server=False)
    context.maximum_version = version
    context.set_alpn_protocols(offer)
    with await asyncio.to_thread(context.wrap_socket, theirs, server_hostname="localhost") as secured:
        assert await asyncio.to_thread(secured.recv, 100) == b"secret"


@pytest.mark.parametrize(
    ("names", "host", "is_right"),
    [
        (HOSTS, "127.0.0.1", True),
        (HOSTS, "::1", True),
        (HOSTS, "LOCALHOST", True),
        (["*.nodes.test"], "a.nodes.test", True),
        (HOSTS, "127.0.0.2", False),
        (HOSTS, "::2", False),
        (HOSTS, "a.nodes.test", False),
        (["localhost"], "127.0.0.1", False),
        (["*.nodes.test"], "a.b.nodes.test", False),
        (["*.nodes.test"], "nodes.test", False),
        (["a*.nodes.test"], "ab.nodes.test", False),
    ],
)
async def test_only_the_right_host_is_sent_anything(greet, root, files, tmp_path, names, host, is_right):
    got, error = await greet(files, their_context(issue(root, names).save(tmp_path), is_server=True), host)
    assert (got == b"secret") == is_right
    assert is_right or "mismatch" in str(error).lower()


@pytest.mark.parametrize("host", ["", ".nodes.test"])
async def test_a_host_that_would_match_many_certificates_is_refused(start_pumps, serve, files, host):
    with pytest.raises(OSError, match="TLS cannot begin"):
        serve(start_pumps(files), host)


@pytest.mark.parametrize(("host", "told"), [("localhost", "localhost"), ("127.0.0.1", None)])
async def test_the_server_is_told_a_name_but_not_an_address(greet, files, host, told):
    context, names = their_context(files, is_server=True), []
    context.sni_callback = lambda _socket, name, _context: names.append(name)
    await greet(files, context, host)
    assert names == [told]


def _without_its_intermediate(root):
    leaf = issue(issue(root), HOSTS)
    return Identity(leaf.key, leaf.chain[:1], leaf.root)


BAD_CERTIFICATES = {
    "another CA": (lambda root: issue(issue(), HOSTS), "issuer"),
    "signed by itself": (lambda root: issue(None, HOSTS), "self.signed"),
    "expired": (lambda root: issue(root, HOSTS, days=(-2, -1)), "expired"),
    "not yet valid": (lambda root: issue(root, HOSTS, days=(1, 2)), "not yet valid"),
    "expired intermediate": (lambda root: issue(issue(root, days=(-2, -1)), HOSTS), "expired"),
    "missing intermediate": (_without_its_intermediate, "issuer"),
    "signed by a node": (lambda root: issue(issue(root, ["other.test"]), HOSTS), "CA|issuer|purpose"),
    "for clients only": (lambda root: issue(root, HOSTS, use=ExtendedKeyUsageOID.CLIENT_AUTH), "purpose"),
    "weak key": (lambda root: issue(root, HOSTS, rsa.generate_private_key(65537, 1024)), "weak"),
}


@pytest.mark.parametrize("case", BAD_CERTIFICATES)
async def test_a_bad_certificate_is_refused_with_its_cause(greet, root, files, tmp_path, case):
    make, cause = BAD_CERTIFICATES[case]
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.set_ciphers(ALL_CIPHERS)
    context.load_cert_chain(*make(root).save(tmp_path)[1:])
    got, error = await greet(files, context, "localhost")
    assert not got
    assert re.search(cause, str(error))


async def test_an_intermediate_as_the_ca_is_judged_as_this_python_does(greet, root, tmp_path):
    intermediate = issue(root)
    leaf = issue(intermediate, HOSTS)
    files = Identity(leaf.key, leaf.chain, intermediate.chain[0]).save(tmp_path)
    client, server = their_context(files, is_server=False), their_context(files, is_server=True)
    assert ((await greet(files, server, "localhost"))[0] == b"secret") == python_accepts(client, server)


@EITHER_SIDE
@pytest.mark.filterwarnings("ignore::DeprecationWarning")
@pytest.mark.parametrize("version", ["TLSv1", "TLSv1_1"])
async def test_old_protocols_are_refused(greet, files, version, host):
    context = their_context(files, is_server=bool(host))
    context.set_ciphers(ALL_CIPHERS)
    context.minimum_version = context.maximum_version = ssl.TLSVersion[version]
    got, error = await greet(files, context, host)
    assert not got
    assert isinstance(error, ConnectionError)


@EITHER_SIDE
async def test_only_forward_secret_ciphers_without_sha1_are_allowed(greet, root, tmp_path, host):
    files = issue(root, HOSTS, KEYS["RSA"]()).save(tmp_path)
    good = ["ECDHE-RSA-AES128-GCM-SHA256", "ECDHE-RSA-CHACHA20-POLY1305", "ECDHE-RSA-AES256-SHA384"]
    for cipher in [*good, "ECDHE-RSA-AES128-SHA", "AES128-GCM-SHA256", "AECDH-AES128-SHA", "ECDHE-RSA-NULL-SHA"]:
        context = their_context(files, is_server=bool(host))
        context.maximum_version = ssl.TLSVersion.TLSv1_2
        context.set_ciphers(f"{cipher}:@SECLEVEL=0")
        assert ((await greet(files, context, host))[0] == b"secret") == (cipher in good), cipher


@EITHER_SIDE
@pytest.mark.parametrize(
    "garbage",
    [b"GET / HTTP/1.1\r\n\r\n", random.Random(0).randbytes(5000), b"\x16\x03\x03\x01\x00cut short", b""],
    ids=["http", "random", "cut short", "nothing"],
)
async def test_garbage_in_place_of_a_handshake_ends_the_connection(start_pumps, serve, files, garbage, host):
    ours, theirs = serve(start_pumps(files), host)
    ours.transport.write(b"secret")
    theirs.sendall(garbage)
    with suppress(OSError):  # We may have hung up already.
        theirs.shutdown(1)
        assert b"secret" not in await asyncio.to_thread(read_all, theirs)
    assert isinstance(await ours.outcome(), ConnectionError)
    assert not ours.received


@pytest.fixture
def by_hand(start_pumps, serve, files):
    """Their end is a client whose records the test sends itself, one byte at a time in the handshake."""

    async def connect():
        (ours, theirs), incoming, outgoing = serve(start_pumps(files)), ssl.MemoryBIO(), ssl.MemoryBIO()
        client = their_context(files, is_server=False).wrap_bio(incoming, outgoing, server_hostname="localhost")
        while True:
            with suppress(ssl.SSLWantReadError):
                client.do_handshake()
                return ours, theirs, client, outgoing
            for byte in outgoing.read():
                theirs.sendall(bytes([byte]))
            incoming.write(await asyncio.to_thread(theirs.recv, 1 << 16))

    return connect


async def test_a_changed_record_is_an_error_after_the_good_ones(by_hand):
    ours, theirs, client, outgoing = await by_hand()
    client.write(b"good")
    client.write(b"changed")
    records = bytearray(outgoing.read())
    records[-20] ^= 1
    theirs.sendall(records)
    assert isinstance(await ours.outcome(), ConnectionError)
    assert ours.received == b"good"


async def test_a_flood_of_tiny_records_arrives_whole_in_short_turns(by_hand):
    ours, theirs, client, outgoing = await by_hand()
    data = random.Random(0).randbytes(20_000)
    for at in range(len(data)):
        client.write(data[at : at + 1])
    await asyncio.to_thread(theirs.sendall, outgoing.read())
    await until(lambda: len(ours.received) == len(data))
    assert ours.received == data
    assert ours.longest < 1000


@pytest.mark.parametrize("which", range(3), ids=["ca", "certificate", "key"])
@pytest.mark.parametrize("content", [None, b"", b"not PEM"], ids=["missing", "empty", "garbage"])
async def test_an_unusable_file_is_named(files, tmp_path, which, content):
    bad = tmp_path / "bad ü.pem"
    if content is not None:
        bad.write_bytes(content)
    cause = "No such file" if content is None else ""
    with pytest.raises(Refused, match=f"cannot use {re.escape(str(bad))} as .*PEM.*{cause}"):
        Pumps((*files[:which], bad, *files[which + 1 :]))


@pytest.mark.parametrize("key", ["P-256", "RSA"])
async def test_the_key_of_another_certificate_is_named(root, files, tmp_path, key):
    other = issue(root, HOSTS, KEYS[key]()).save(tmp_path)[2]
    with pytest.raises(Refused, match=f"{re.escape(str(other))} as the key of this node's certificate"):
        Pumps((*files[:2], other))
