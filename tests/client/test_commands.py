import json
import signal
import stat
import subprocess
import sys
import threading
from types import SimpleNamespace

import pytest

from exactmerge.cli.common import login_file
from exactmerge.cli.main import run
from tests.client.federation import Federation


@pytest.fixture
def command(capsys):
    def call(*arguments, code=0):
        assert run([str(argument) for argument in arguments]) == code
        out, err = capsys.readouterr()
        return json.loads(out) if "--json" in arguments else err if code else out

    return call


@pytest.fixture
def as_admin(cluster, monkeypatch):
    monkeypatch.setenv("EXACTMERGE_URL", ",".join(node.url for node in cluster.nodes))
    monkeypatch.setenv("EXACTMERGE_TOKEN", cluster.admin_token)


def test_a_round_through_the_commands(federation, command, as_admin, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    assert "every 20m" in command("model", "create", "notes", "--base", federation.base, "--round-every", "20m")
    site = ["--token", command("site", "add", "notes", "clinic-7").strip()]
    assert command("pull", "--rank", 4, "--out", "work/", "--json", *site)["version"] == 0
    trained = federation.train(SimpleNamespace(adapter=tmp_path / "work" / "adapter"))
    assert command("push", trained, "--from", "work/", "--examples", 5000, "--json", *site)["round"] == 1
    assert "Round 1" in command("status", *site)
    assert "Version 1 is published" in command("round", "close", "notes", "--wait")
    assert command("wait", "--json", *site)["version"] == 1
    assert "version 1" in command("pull", "--wait", *site)
    assert command("push", trained, "--examples", 1, "--json", *site, code=3)["code"] == "wrong_start"
    assert command("export", "notes", "--out", "merged/", "--dtype", "float64", "--json")["version"] == 1
    assert command("model", "policy", "notes", "--round-every", "none", "--json")["round_every_s"] is None
    assert "restores the weights of version 0" in command("round", "rollback", "notes", "--to", 0)


@pytest.mark.parametrize("as_json", [[], ["--json"]])
def test_the_other_commands_print_text_or_json(federation, command, as_admin, as_json):
    federation.advance()
    model, node = federation.model, federation.cluster.nodes[2].name
    for line in (
        "status",
        f"status {model}",
        "log",
        f"model policy {model}",
        f"site cap {model} other 10",
        f"site list {model}",
        f"site revoke {model} other",
        f"site rotate {model} other",
        f"version pin {model} 1",
        f"version list {model}",
        f"version unpin {model} 1",
        f"nodes undrain {node}",
    ):
        assert command(*line.split(), *as_json)


def test_a_login_is_private_and_goes_only_to_its_own_cluster(federation, command, link):
    federation.site()
    assert "run `exactmerge login`" in command("status", code=3)
    assert "refused" in command("login", "--url", federation.urls[0], "--token", "wrong", code=3)
    assert not login_file().exists()
    assert "site a" in command("login", "--url", federation.urls[0], "--token", federation.tokens["a"])
    assert stat.S_IMODE(login_file().stat().st_mode) == 0o600
    assert federation.model in command("status")
    elsewhere = link(federation.urls[0])
    assert "no token" in command("status", "--url", elsewhere.url, code=3)
    command("logout")
    assert not login_file().exists()


def test_an_unreachable_cluster_has_its_own_exit_code(federation, command, link):
    relay = link(federation.urls[0])
    relay.rule = lambda direction, data: None
    assert "safe to try again" in command("status", "--url", relay.url, "--token", "x", "--patience", 0.2, code=4)


def test_tls_needs_the_clusters_certificate(start_cluster, command, tmp_path):
    cluster = start_cluster(nodes=1, tls=True)
    assert Federation(cluster, tmp_path).site().pull(rank=4).version == 0
    assert "--ca" in command("status", "--url", cluster.url, "--token", cluster.admin_token, code=1)


def test_ctrl_c_ends_a_wait_quietly(federation, link):
    federation.site()
    relay, polling = link(federation.urls[0]), threading.Event()
    relay.rule = lambda direction, data: (b"after=" in data and polling.set()) or data
    arguments = ["wait", "--after", "0", "--url", relay.url, "--token", federation.tokens["a"]]
    start = "import signal as s; s.signal(s.SIGINT, s.default_int_handler); import exactmerge.__main__"
    with subprocess.Popen(
        [sys.executable, "-c", start, *arguments], cwd=federation.folder, stderr=subprocess.PIPE
    ) as process:
        assert polling.wait(60)
        process.send_signal(signal.SIGINT)
        assert (process.stderr.read(), process.wait()) == (b"", 130)


CTRL_C_ELSEWHERE = """
import asyncio, signal, threading
from exactmerge.client.http.blocking import run

async def job():
    await asyncio.sleep(0.5)
    signal.pthread_kill(threading.get_ident(), signal.SIGINT)
    await asyncio.Event().wait()

signal.signal(signal.SIGINT, signal.default_int_handler)
run(job())
"""


def test_ctrl_c_is_heard_although_it_did_not_wake_the_main_thread():
    ended = subprocess.run([sys.executable, "-c", CTRL_C_ELSEWHERE], capture_output=True, timeout=30)
    assert b"KeyboardInterrupt" in ended.stderr


def test_a_script_that_never_closes_exits_quietly_and_without_torch(federation):
    federation.site()
    script = (
        "import sys, exactmerge; site = exactmerge.Site(*sys.argv[1:]); site.pull(); assert 'torch' not in sys.modules"
    )
    arguments = [federation.urls[0], federation.tokens["a"], federation.folder / "a"]
    done = subprocess.run([sys.executable, "-c", script, *arguments], capture_output=True)
    assert (done.returncode, done.stderr) == (0, b"")


def test_help_loads_nothing_heavy():
    script = "import sys, exactmerge.cli.main as m; m.build_parser(); print({'numpy', 'aiohttp'} & set(sys.modules))"
    assert subprocess.check_output([sys.executable, "-c", script]) == b"set()\n"


def test_an_admin_does_not_load_numpy_to_steer_a_round():
    script = "import sys; from exactmerge import Admin; print('numpy' in sys.modules)"
    assert subprocess.check_output([sys.executable, "-c", script]) == b"False\n"


@pytest.mark.parametrize("closed", [">&-", "2>&-"])
def test_a_command_needs_no_place_to_print(federation, tmp_path, closed):
    federation.site()
    pull = ["pull", "--url", federation.urls[0], "--token", federation.tokens["a"], "--out", tmp_path / "quiet"]
    subprocess.run(["sh", "-c", f'"$@" {closed}', "sh", sys.executable, "-m", "exactmerge", *pull], check=True)
    assert (tmp_path / "quiet" / "adapter" / "adapter_config.json").exists()


def test_an_output_on_a_full_disk_gives_no_traceback():
    with open("/dev/full", "w") as full:
        words = [sys.executable, "-m", "exactmerge", "train", "missing.txt", "--json"]
        ended = subprocess.run(words, stdout=full, stderr=subprocess.PIPE, text=True)
    assert (ended.returncode, len(ended.stderr.splitlines())) == (3, 1)
