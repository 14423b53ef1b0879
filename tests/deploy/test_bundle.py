"""The folders that `cluster init` and `cluster add` write."""

import asyncio
import json
import shutil
import ssl
import subprocess
import sys
import urllib.request
from contextlib import ExitStack, closing, contextmanager, suppress
from http.client import HTTPSConnection
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from msgspec.structs import replace

from exactmerge import Admin
from exactmerge.cli.main import run
from exactmerge.deploy import bundle, rotation
from exactmerge.deploy.member.config import load_member_config
from exactmerge.deploy.member.founding import found_first
from exactmerge.deploy.ports import ports_in_a_row, take_ports
from exactmerge.errors import Refused, Unavailable
from exactmerge.formats.names import token_hash, token_matches
from exactmerge.rounds.state.ledger import Put, Transaction
from exactmerge.server.ledger.etcd import EtcdLedger
from exactmerge.server.node.config import load_config
from tests.client.federation import make_base
from tests.deploy.common.bundle import contents
from tests.ledger.members import eventually
from tests.ops.tools import request


def test_each_host_gets_settings_that_load_and_only_the_secrets_that_it_needs(tmp_path, capsys):
    data = '/srv/données "x"\\y'
    hosts = ["a.example,zone=east", "b.example,zone=east", "10.0.0.3:9000,zone=west", f"[fd00::4],name=d,data={data}"]
    assert run(["cluster", "init", "--json", "--dir", str(tmp_path), *hosts, "--public-name", "lb.example"]) == 0
    written = json.loads(capsys.readouterr().out)
    folders = [Path(folder["dir"]) for folder in written["folders"]]
    nodes = [load_config(folder / "node.toml") for folder in folders]
    assert [node.url for node in nodes] == written["urls"]
    assert (nodes[3].url, nodes[3].host, nodes[3].dir) == ("https://[fd00::4]:7420", "::", Path(data) / "node")
    members = [load_member_config(path) for path in sorted(tmp_path.glob("hosts/*/ledger.toml"))]
    assert {member.name for member in members} == {"a.example", "10.0.0.3-9000", "d"}  # one in each zone
    assert all(set(node.etcd) == {member.seat.client_url for member in members} for node in nodes)

    token, authority_key = (tmp_path / "admin-token").read_text().strip(), (tmp_path / "ca-key.pem").read_bytes()
    assert all(token_matches(token, node.admin_token_hash) for node in nodes)
    assert not any(token.encode() in text or authority_key in text for text in contents(tmp_path / "hosts").values())
    readable = {path.name for path in contents(tmp_path) if path.stat().st_mode & 0o077}
    assert readable == {"ca.pem", "certificate.pem"}
    certificate = x509.load_pem_x509_certificate(nodes[0].tls.certificate.read_bytes())
    names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    assert {"a.example", "lb.example"} <= set(names.get_values_for_type(x509.DNSName))


@pytest.mark.parametrize(
    "hosts, members, cause",
    [
        (["https://a.example"], [], "write a host as"),
        (["a:70000"], [], "write a host as"),
        (["a b"], [], "neither an IP address nor a host name"),
        (["a,rack=1"], [], "KEY=VALUE"),
        (["a,name=../b"], [], "not a valid node name"),
        (["a,listen=a"], [], "takes an IP address"),
        (["a", "A"], [], "port 7420 of a would be used twice"),
        (["a:7480"], [], "port 7480 of a would be used twice"),
        (["a:1,data=/d", "a:2,data=/d"], [], "data folder /d"),
        (["a,name=x"], ["b,name=x"], "the name x"),
        (["a"], ["b", "c"], "1, 3 or 5"),
    ],
)
def test_bad_hosts_are_refused_before_anything_is_written(tmp_path, hosts, members, cause):
    with pytest.raises(Refused, match=cause):
        bundle.init(tmp_path / "cluster", hosts, members)
    assert not (tmp_path / "cluster").exists()


def test_a_cluster_is_never_overwritten_and_grows_without_touching_other_hosts(tmp_path):
    bundle.init(tmp_path, ["a", "b", "c"])
    before = contents(tmp_path)
    for mistake in (
        lambda: bundle.init(tmp_path, ["d"]),
        lambda: bundle.add(tmp_path, "a"),
        lambda: bundle.add(tmp_path, "d", replaces=".."),
    ):
        with pytest.raises(Refused):
            mistake()
    assert contents(tmp_path) == before
    [folder] = bundle.add(tmp_path, "d").folders
    assert (folder.name, folder.files) == ("d", ["node.toml"])
    assert {path.name for path, text in before.items() if path.read_bytes() != text} == {"hosts.json"}


def test_replacing_a_host_keeps_an_operators_settings_on_the_others(tmp_path):
    bundle.init(tmp_path, ["a", "b", "c"])
    path = tmp_path / "hosts" / "a" / "node.toml"
    path.write_text("threads = 7\n" + path.read_text())
    assert [folder.name for folder in bundle.add(tmp_path, "d", replaces="b").folders] == ["a", "c", "d"]
    assert load_config(path).etcd == ("https://a:7479", "https://c:7479", "https://d:7479")
    assert load_config(path).threads == 7


def test_a_cluster_founded_on_one_host_is_told_to_grow_its_ledger_and_spreads_it_over_zones(tmp_path, capsys):
    bundle.init(tmp_path, ["a,zone=east"])
    for host in ("b,zone=east", "c,zone=west", "d,zone=north"):
        assert run(["cluster", "add", "--dir", str(tmp_path), host]) == 0
        assert ("grow-ledger" in capsys.readouterr().out) == (host[0] != "b")
    assert run(["cluster", "grow-ledger", "--json", "--dir", str(tmp_path)]) == 0
    changed = {
        folder["name"]: "ledger.toml" in folder["files"] for folder in json.loads(capsys.readouterr().out)["folders"]
    }
    assert changed == {"a": True, "b": False, "c": True, "d": True}
    assert load_config(tmp_path / "hosts/b/node.toml").etcd == ("https://a:7479", "https://c:7479", "https://d:7479")

    before = contents(tmp_path)
    for hosts, cause in (([], "add nodes first"), (["b"], "two hosts or none"), (["a", "b"], "used twice")):
        with pytest.raises(Refused, match=cause):
            bundle.grow_ledger(tmp_path, hosts)
    assert contents(tmp_path) == before
    bundle.grow_ledger(tmp_path, ["b", "witness:9000,name=w"])
    assert list(load_member_config(tmp_path / "hosts/w/ledger.toml").members) == ["a", "c", "d", "b", "w"]
    with pytest.raises(Refused, match="the most"):
        bundle.grow_ledger(tmp_path, ["x", "y"])


@pytest.mark.parametrize("successor", ["d", "d,name=b"])
def test_replacing_a_host_that_ran_from_its_folder_deletes_none_of_its_data(tmp_path, successor):
    bundle.init(tmp_path, ["a", "b", "c"])
    (data := tmp_path / "hosts/b/data").mkdir()
    (data / "only-copy").write_text("kept")
    new = Path(bundle.add(tmp_path, successor, replaces="b").folders[-1].dir)
    assert (data / "only-copy").read_text() == "kept"
    assert load_config(new / "node.toml").url == "https://d:7420" and (new / "certificate.pem").exists()


def test_a_replaced_node_beside_the_only_member_is_given_both_members_and_told_to_drain(tmp_path, capsys):
    bundle.init(tmp_path, ["a"])
    path = tmp_path / "hosts/a/node.toml"
    path.write_text("threads = 7\n" + path.read_text())
    assert run(["cluster", "add", "--dir", str(tmp_path), "d", "--replaces", "a"]) == 0
    assert (load_config(path).etcd, load_config(path).threads) == (("https://a:7479", "https://d:7479"), 7)
    said = capsys.readouterr().out
    assert f"{path.parent} -> a" in said and "exactmerge nodes drain a" in said


def test_a_replaced_node_is_given_the_member_that_corrects_a_mistaken_successor(tmp_path):
    bundle.init(tmp_path, ["a"])
    bundle.add(tmp_path, "x", replaces="a")
    written = bundle.add(tmp_path, "d", replaces="x")
    assert load_config(tmp_path / "hosts/a/node.toml").etcd == ("https://a:7479", "https://d:7479")
    assert "a" not in [folder.name for folder in written.folders]  # It may have been forgotten long ago.


@pytest.mark.parametrize("nodes", ["a", "abcd"])
def test_a_host_that_keeps_the_name_of_the_one_it_replaces_is_not_to_be_drained(tmp_path, capsys, nodes):
    bundle.init(tmp_path, list(nodes))
    assert run(["cluster", "add", "--dir", str(tmp_path), "e,name=a", "--replaces", "a"]) == 0
    said = capsys.readouterr().out
    assert "nodes drain" not in said and "stop and disable the old host's node" in said
    assert ("copy its data folder" in said) == (nodes == "a")


@pytest.mark.parametrize("zones, warned", [("xxy", True), ("xyz", False), ("xxyz", False)])
def test_a_zone_that_would_hold_the_ledgers_majority_is_named(tmp_path, capsys, zones, warned):
    assert run(["cluster", "init", "--dir", str(tmp_path), *(f"h{i},zone={z}" for i, z in enumerate(zones))]) == 0
    assert ("The zone x holds 2 of the ledger's 3 members" in capsys.readouterr().out) == warned


@pytest.mark.parametrize("nodes", ["b", "abc"])
def test_only_a_change_of_an_only_members_seat_asks_for_a_new_ledger(tmp_path, capsys, nodes):
    bundle.init(tmp_path, list(nodes))
    for successor in "bd":
        assert run(["cluster", "add", "--dir", str(tmp_path), successor, "--replaces", "b"]) == 0
        said, reseated = capsys.readouterr().out, load_member_config(bundle.member_file(tmp_path)).reseated
        assert reseated == (successor == "d")
        assert ("exactmerge recover" in said) == (reseated and nodes == "b")
        assert ("No other host must restart" in said) == (reseated and nodes != "b")


def test_a_standby_of_0_10_0_is_told_the_upgrade_step_and_stops_no_member(tmp_path):
    bundle.init(tmp_path, list("abcd"))
    record = bundle.read_record(tmp_path)
    bundle.save_record(tmp_path, replace(record, standbys=[record.nodes[3]]))
    with pytest.raises(Refused, match="run `exactmerge cluster remove d`"):
        bundle.renew(tmp_path)
    text = (path := bundle.member_file(tmp_path)).read_text()
    path.write_text(text.replace("[members.c]", "[standbys.c]"))
    assert list(load_member_config(path).members) == ["a", "b"]
    path.write_text(text.replace("[members.a]", "[standbys.a]"))
    with pytest.raises(Refused, match="run `exactmerge cluster remove a`"):
        load_member_config(path)


def test_only_a_successors_settings_name_its_predecessors_and_it_gets_the_largest_quota(tmp_path):
    def config(name):
        return load_member_config(tmp_path / "hosts" / name / "ledger.toml")

    bundle.init(tmp_path, list("abc"))
    for name, quota in (("a", 3 << 30), ("b", 4 << 30)):
        path = tmp_path / "hosts" / name / "ledger.toml"
        path.write_text(f"quota_bytes = {quota}\n{path.read_text()}")
    for old, new in ("bd", "ce", "df"):
        bundle.add(tmp_path, new, replaces=old)
    assert [config(name).replaces for name in "ef"] == [("https://c:7480",), ("https://d:7480", "https://b:7480")]
    assert "replaces" not in (tmp_path / "hosts/a/ledger.toml").read_text()  # 0.10.1 would refuse it.
    assert [config(name).quota_bytes >> 30 for name in "aef"] == [3, 4, 4]


@pytest.mark.parametrize("option", [["--recover"], ["--without", "b"]])
def test_a_withdrawn_option_says_what_replaces_it(capsys, option):
    assert run(["ledger-member", "--config", "ledger.toml", *option]) == 3
    assert "exactmerge recover" in capsys.readouterr().err


def test_a_changed_admin_token_is_the_one_that_new_hosts_get(tmp_path):
    a, b, c, d = (f"localhost:{port},name={name}" for name, port in zip("abcd", take_ports(4), strict=True))
    bundle.init(tmp_path, [a, b])
    old = token_hash((tmp_path / "admin-token").read_text().strip())
    (tmp_path / "admin-token").write_text("new\n")
    for host, cause in (("a", "is not the token"), ("b", "differ in admin_token_hash")):
        with pytest.raises(Refused, match=cause):
            bundle.add(tmp_path, "c")
        path = tmp_path / "hosts" / host / "node.toml"
        path.write_text(path.read_text().replace(old, token_hash("new")))
    bundle.add(tmp_path, c)
    bundle.add(tmp_path, d, replaces="b")
    rotation.rotate(tmp_path)
    hashes = [load_config(path).admin_token_hash for path in tmp_path.glob("hosts/*/node.toml")]
    assert hashes == [token_hash("new")] * 3


def member_host(name):
    return f"localhost:{ports_in_a_row()[0]},name={name}"


def test_the_ledger_runs_from_its_folders_demands_certificates_and_survives_a_replaced_host(tmp_path):
    bundle.init(tmp_path, ["node.example"], [member_host(name) for name in "abc"])

    def start(name):
        command = [sys.executable, "-m", "exactmerge", "ledger-member", "--config", "ledger.toml"]
        member = started.enter_context(subprocess.Popen(command, cwd=tmp_path / "hosts" / name))
        started.callback(member.terminate)
        return member

    def keys_after_writing(key, name):
        async def write():
            config = load_member_config(tmp_path / "hosts" / name / "ledger.toml")
            ledger = EtcdLedger([config.seat.client_url], config.tls.client_context())
            try:
                await ledger.commit(Transaction((), (Put(key, b""),)))
                return [entry.key for entry in (await ledger.snapshot()).entries if entry.key.isdecimal()]
            except Unavailable:
                return None
            finally:
                await ledger.close()

        return eventually(lambda: asyncio.run(write()))

    with ExitStack() as started:
        members = {name: start(name) for name in "abc"}
        assert run(["cluster", "found", "--config", str(tmp_path / "hosts/b/ledger.toml")]) == 0
        assert keys_after_writing("1", "a") == ["1"]
        seat = load_member_config(tmp_path / "hosts" / "a" / "ledger.toml").seat
        anonymous = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=tmp_path / "ca.pem"))
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), anonymous)
        for url in (f"{seat.client_url}/v3/kv/range", f"{seat.peer_url}/members", f"{seat.supervisor_url}/v3/survey"):
            with pytest.raises(OSError) as refusal:
                opener.open(url, b"{}", timeout=10)
            assert not isinstance(refusal.value, urllib.error.HTTPError)

        members["c"].terminate()
        members["c"].wait()
        shutil.rmtree(tmp_path / "hosts/c/data")
        start("c")
        assert keys_after_writing("2", "c") == ["1", "2"]
        members["a"].terminate()
        members["a"].wait()
        assert keys_after_writing("3", "c") == ["1", "2", "3"]


def test_a_renewal_keeps_trust_and_a_rotation_shuts_out_all_that_a_host_had(tmp_path):
    folder, old = tmp_path / "cluster", tmp_path / "old"
    (port,) = take_ports(1)
    url = bundle.init(folder, [f"localhost:{port},name=a"], [member_host("m")]).urls[0]
    token = (folder / "admin-token").read_text().strip()
    shutil.copytree(folder, old)
    stolen = load_config(old / "hosts/a/node.toml")

    @contextmanager
    def serving(ca):
        with ExitStack() as started:
            for command, file in (("ledger-member", "m/ledger.toml"), ("node", "a/node.toml")):
                line = [sys.executable, "-m", "exactmerge", command, "--config", folder / "hosts" / file]
                started.callback(started.enter_context(subprocess.Popen(line)).terminate)
            found_first(folder / "hosts/m/ledger.toml")
            admin = Admin(url, token, ca=ca, patience_s=60)
            admin.log()
            yield admin

    def lets_in(config):
        """Whether the node takes that host's peer secret, and whether the ledger takes its certificate."""
        status = request(url, "GET", "/peer/usage", config.peer_secret, ca=folder / "ca.pem").status
        peer = {200: True, 401: False}[status]
        context = config.tls.client_context()
        context.load_verify_locations(folder / "ca.pem")
        with closing(HTTPSConnection(urlsplit(config.etcd[0]).netloc, timeout=10, context=context)) as ledger:
            try:
                ledger.request("GET", "/version")
                return peer, ledger.getresponse().status == 200
            except OSError:
                return peer, False

    def passes_for_the_cluster(host):
        """To a site that has today's ca.pem."""
        certificate = x509.load_pem_x509_certificate((host / "certificate.pem").read_bytes())
        for authority in x509.load_pem_x509_certificates((folder / "ca.pem").read_bytes()):
            with suppress(InvalidSignature, ValueError):
                certificate.verify_directly_issued_by(authority)
                return True
        return False

    assert run(["cluster", "renew", "--dir", str(folder)]) == 0
    assert all((folder / name).read_bytes() != (old / name).read_bytes() for name in ("ca.pem", "hosts/a/key.pem"))
    with serving(old / "ca.pem") as admin:
        admin.create_model("kept", make_base(tmp_path / "base"))
        assert lets_in(stolen) == (True, True)
    assert passes_for_the_cluster(old / "hosts/a")
    in_use = (folder / "ca.pem").read_text()
    for _ in range(rotation.PASSES + 1):
        assert run(["cluster", "rotate", "--dir", str(folder), "--skip", "a", "m"]) == 0
    assert run(["cluster", "rotate", "--dir", str(folder)]) == 3
    assert in_use in (folder / rotation.BOTH_AUTHORITIES).read_text()
    assert passes_for_the_cluster(folder / "hosts/a") and not passes_for_the_cluster(old / "hosts/a")
    with serving(folder / rotation.BOTH_AUTHORITIES) as admin:
        assert admin.latest("kept").version == 0
        assert lets_in(stolen) == (False, False)
        assert lets_in(load_config(folder / "hosts/a/node.toml")) == (True, True)
        with pytest.raises(ssl.SSLCertVerificationError):
            request(url, "GET", "/live", ca=old / "ca.pem")


def test_each_change_of_seats_is_counted_in_the_settings_of_a_present_member(tmp_path):
    def present():
        return (config := load_member_config(bundle.member_file(tmp_path))).reseated, sorted(config.members)

    bundle.init(tmp_path, ["n"], ["a"])
    bundle.add(tmp_path, "d", replaces="a")
    assert present() == (1, ["d"]) and (tmp_path / "hosts/a/ledger.toml").exists()
    bundle.grow_ledger(tmp_path, ["e", "f"])
    assert present() == (2, ["d", "e", "f"])


def test_a_ledger_host_beside_a_node_has_that_hosts_data_folder_and_zone(tmp_path):
    nodes = ["a,zone=east,data=/disk", "b,zone=east,data=/disk", "c,zone=west"]
    bundle.init(tmp_path, nodes, members=["a", "b,zone=north,data=/fast", "d"], data="/common")
    members = [load_member_config(tmp_path / "hosts" / name / "ledger.toml") for name in "abd"]
    assert [str(member.dir) for member in members] == ["/disk/ledger", "/fast/ledger", "/common/ledger"]
    assert members[0].zones == {"a": "east", "b": "north"}
