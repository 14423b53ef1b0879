"""`cluster rotate`, `cluster remove`, and a certificate for sites from another CA."""

import json
import shutil
import socket
import ssl
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPSConnection
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from exactmerge import Admin, Site
from exactmerge.cli.main import run
from exactmerge.deploy import bundle, rotation
from exactmerge.deploy.member.config import load_member_config
from exactmerge.deploy.ports import ports_in_a_row, take_ports
from exactmerge.errors import Refused
from exactmerge.server.node.config import Tls, load_config
from tests.client.federation import distance, weights, with_adapter
from tests.deploy.common.bundle import contents
from tests.ops.tools import request, until
from tests.recovery.scenes import SeveralHosts
from tests.wire.ends import HOSTS, issue

ALL = ["a", "b", "c", "m"]


@pytest.fixture
def stopped(tmp_path):
    """The folder of a cluster whose hosts are all down."""
    nodes = [f"localhost:{port},name={name}" for name, port in zip("abc", take_ports(3), strict=True)]
    bundle.init(tmp_path, nodes, [f"localhost:{ports_in_a_row()[0]},name=m"])
    return tmp_path


def status_of(url, path, context, secret=""):
    """None if the handshake fails."""
    with closing(HTTPSConnection(urlsplit(url).netloc, timeout=60, context=context)) as connection:
        try:
            connection.request("GET", path, headers={"Authorization": f"Bearer {secret}"} if secret else {})
            return connection.getresponse().status
        except (ssl.SSLError, ConnectionResetError, BrokenPipeError):
            return None


def ledger_ports_open_to(hosts, certificate, key):
    context = Tls(hosts.cluster.dir / "ca.pem", certificate, key).client_context()
    seats = load_member_config(hosts.home("ma") / "ledger.toml").members.values()
    urls = [url for seat in seats for url in (seat.client_url, seat.peer_url, seat.supervisor_url)]
    return sum(status_of(url, "/version", context) is not None for url in urls)


@pytest.mark.long
def test_a_rotation_under_load_loses_no_round_and_no_upload_and_ends_the_old_secrets(tmp_path, capsys):
    with SeveralHosts(tmp_path) as hosts, ThreadPoolExecutor() as threads:
        dir, at_sites, stop = hosts.cluster.dir, tmp_path / "site-ca.pem", threading.Event()
        stolen = load_config(shutil.copytree(dir / "hosts/a", tmp_path / "stolen") / "node.toml")
        shutil.copy(dir / "ca.pem", at_sites)
        hosts.admin.set_policy(hosts.model, close_at=2)
        tokens = {name: hosts.admin.add_site(hosts.model, name) for name in "xy"}
        sites = [Site(hosts.urls, tokens[name], tmp_path / name, ca=at_sites, patience_s=300) for name in tokens]
        expected, rounds = weights(hosts.base), []

        def train():
            while not stop.wait(0.2):
                for site, start in [(site, site.pull(rank=4)) for site in sites]:
                    before, trained = with_adapter(start.base, start.adapter), hosts.train(start)
                    for key, after in with_adapter(start.base, trained).items():
                        expected[key] += (after - before[key]) / 2
                    assert site.push(trained, examples=1, assume_start=True).round == len(rounds) + 1
                rounds.append([site.wait(timeout=300) for site in sites])

        def look():
            assert not load.done() or load.result()
            capsys.readouterr()
            assert run(["cluster", "rotate", "--json", "--dir", str(dir)]) == 0
            said = json.loads(capsys.readouterr().out)
            return (said["done"] or said["next"]["state"] == "behind") and said

        load, restarts = threads.submit(train), []
        try:
            while not (said := until(look, "every host to be ready", 300))["done"]:
                shutil.copy(said["ca_for_sites"], at_sites)
                name, seen = said["next"]["folder"]["name"], len(rounds)
                restarts.append((said["pass_number"], name))
                hosts.kill(name, f"m{name}")
                hosts.start(name, f"m{name}")
                until(lambda seen=seen: len(rounds) > seen or load.done(), "another round", 300)
        finally:
            stop.set()
        load.result()
        assert restarts == [(number, name) for number in (1, 2, 3) for name in "abc"]
        assert rounds == [[number + 1] * 2 for number in range(len(rounds))]
        assert distance(weights(hosts.export(dtype="float64")), expected) < 1e-6

        new = load_config(dir / "hosts/a/node.toml")
        for url in hosts.urls:
            assert status_of(url, "/peer/usage", new.tls.peer_context(), new.peer_secret) == 200
            assert status_of(url, "/peer/usage", new.tls.peer_context(), stolen.peer_secret) == 401
            assert status_of(url, "/live", stolen.tls.peer_context()) is None
        assert ledger_ports_open_to(hosts, new.tls.certificate, new.tls.key) == 9
        assert ledger_ports_open_to(hosts, stolen.tls.certificate, stolen.tls.key) == 0
        assert not any(stolen.tls.ca.read_text() in path.read_text() for path in [at_sites, *dir.rglob("ca.pem")])
        print(len(rounds), "rounds")


def test_sites_see_another_cas_certificate_which_is_renewed_on_disk_and_opens_nothing_else(tmp_path):
    def shown(url):
        context = ssl.create_default_context(cafile=root)
        plain = socket.create_connection(("127.0.0.1", urlsplit(url).port), 60)
        with plain, context.wrap_socket(plain, server_hostname="localhost") as link:
            return ssl.cert_time_to_seconds(link.getpeercert()["notAfter"])

    def ends(url):
        lines = request(url, "GET", "/metrics", ca=root).body.decode().splitlines()
        found = (line for line in lines if line.startswith("exactmerge_certificate_expiry_timestamp_seconds"))
        return {line.split('"')[1]: float(line.split()[1]) for line in found}

    issuer = issue(issue())
    root, certificate, key = issue(issuer, HOSTS, days=(-1, 0.25)).save(tmp_path)
    with SeveralHosts(tmp_path, members=["ma"]) as hosts:
        dir, url = hosts.cluster.dir, hosts.urls[0]
        hosts.cluster.ca = shutil.copy(dir / "ca.pem", tmp_path / "site-ca.pem")
        site = hosts.site(patience_s=300)
        start = site.pull(rank=4)
        assert run(["cluster", "site-certificate", "--dir", str(dir), str(certificate), str(key)]) == 0
        hosts.kill(*"abc")
        hosts.start(*"abc")
        shutil.copy(root, hosts.cluster.ca)
        hosts.wait_for('"ready"')
        site.push(hosts.train(start), examples=1, assume_start=True)  # It takes a copy on a peer.
        Admin(hosts.urls, hosts.cluster.admin_token, ca=root, patience_s=300).close_round(hosts.model)
        assert site.wait(timeout=300) == 1
        hosts.wait_until_reachable()
        assert status_of(url, "/live", Tls(root, certificate, key).peer_context()) is None
        assert ledger_ports_open_to(hosts, certificate, key) == 0

        first = shown(url)
        assert ends(url)["sites"] == first < min(ends(url)["node"], ends(url)["ca"])
        _, renewed, renewed_key = issue(issuer, HOSTS, days=(-1, 0.5)).save(tmp_path)
        renewed.replace(certificate)
        until(lambda: "still see the earlier" in (tmp_path / "a.log").read_text(), "the node to find the wrong key")
        assert shown(url) == first
        renewed_key.replace(key)
        until(lambda: ends(url)["sites"] == shown(url) > first, "the renewed certificate")

        site.close()
        assert site.latest().version == 1

        bundle.add(dir, f"localhost:{take_ports(1)[0]},name=d", replaces="c")
        assert load_config(dir / "hosts/d/node.toml").site_tls.key == key
        until(lambda: rotation.rotate(dir).strays == ["c"], "a rotation to find the node that is not forgotten")


def test_a_pass_waits_for_every_host_that_is_not_skipped(stopped, capsys):
    assert [rotation.rotate(stopped, ALL[1:]).pass_number for _ in range(2)] == [1, 1]
    assert run(["cluster", "rotate", "--dir", str(stopped)]) == 0
    assert "wait for a" in capsys.readouterr().out
    for mistake in (lambda: rotation.rotate(stopped, [*ALL, "typo"]), lambda: bundle.renew(stopped)):
        with pytest.raises(Refused):
            mistake()
    for words in ("Pass 2", "Pass 3", "is done"):
        assert run(["cluster", "rotate", "--dir", str(stopped), "--skip", "a", "--skip", *ALL[1:]]) == 0
        assert words in capsys.readouterr().out
    with pytest.raises(Refused, match="rotated already"):
        rotation.rotate(stopped)


@pytest.mark.parametrize("cut_in", [1, 2, 3])
def test_a_rotation_changes_nothing_for_a_mistyped_file_and_is_finished_by_its_repeat(stopped, cut_in):
    path, in_use = stopped / "hosts/b/node.toml", (stopped / "ca.pem").read_text()
    secret = load_config(path).peer_secret
    (stopped / "ca-key.pem").unlink()  # A rotation is also the way out of a lost key.
    for _ in range(cut_in - 1):
        rotation.rotate(stopped, ALL)
    sound = path.read_text()
    path.write_text("memory_bytes = 8GB\n" + sound)
    before = contents(stopped)
    with pytest.raises(Refused, match="cannot read"):
        rotation.rotate(stopped, ALL)
    assert contents(stopped) == before
    path.write_text("threads = 7\n" + sound)

    (obstacle := stopped / "hosts/b/.node.toml.new").mkdir()
    with pytest.raises(OSError):
        rotation.rotate(stopped, ALL)
    obstacle.rmdir()
    with pytest.raises(Refused, match="cut short"):
        bundle.add(stopped, "d")
    assert rotation.rotate(stopped, ALL).pass_number == cut_in
    while not rotation.rotate(stopped, ALL).done:
        pass
    new = (stopped / "ca.pem").read_text()
    assert (stopped / rotation.BOTH_AUTHORITIES).read_text() == in_use + new
    assert {path.read_text() for path in stopped.glob("hosts/*/ca.pem")} == {new}
    configs = map(load_config, stopped.glob("hosts/*/node.toml"))
    [(rotated, other)] = {(config.peer_secret, config.other_peer_secret) for config in configs}
    assert rotated != secret and other is None and load_config(path).threads == 7


def test_a_removed_host_gets_no_new_secret_and_one_that_comes_or_goes_meanwhile_is_accounted_for(stopped):
    ports = take_ports(2)
    bundle.add(stopped, f"localhost:{ports[0]},name=d")
    (stopped / "hosts/d/data").mkdir()
    assert run(["cluster", "remove", "--dir", str(stopped), "d"]) == 0
    retired = contents(stopped / "hosts/d")
    for name, cause in (("d", "no host is named"), ("a", "needs a successor")):
        with pytest.raises(Refused, match=cause):
            bundle.remove(stopped, name)
    assert [host.folder.name for host in rotation.rotate(stopped, ALL).hosts] == ALL

    bundle.add(stopped, f"localhost:{ports[1]},name=e")
    old, added = (load_config(stopped / "hosts" / name / "node.toml") for name in "ae")
    assert added.other_peer_secret == old.other_peer_secret and added.tls.ca.read_text() == old.tls.ca.read_text()
    bundle.remove(stopped, "e")
    assert [rotation.rotate(stopped, ALL) for _ in range(3)][-1].left == ("e",)
    assert contents(stopped / "hosts/d") == retired and not Path(stopped, "hosts/e").exists()


def test_a_removed_hosts_seat_moves_beside_a_node_that_has_none(tmp_path):
    bundle.init(tmp_path, list("abcd"))
    assert bundle.remove(tmp_path, "b").successor == "d"
    assert list(load_member_config(tmp_path / "hosts/d/ledger.toml").members) == ["a", "c", "d"]
