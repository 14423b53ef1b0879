"""A clinic joins from its kit, checks its machine, and stays for the next programme."""

import gc
import json
import math
import os
import re
import shlex
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
import torch

from exactmerge import Admin
from exactmerge.cli.main import run
from exactmerge.train import Learner
from exactmerge.train.command import locks, recoverable_refusals, steps
from tests.ops.common.manual import block
from tests.train.common.command import after_each_push, command
from tests.train.common.spending import PRIVATE
from tests.train.common.unattended import cluster, status, unhurried
from tests.train.federation import Federation

__all__ = ["cluster", "command", "unhurried"]
SECRET = "Wilhelmina"
CHAT = {"messages": [{"role": "patient", "content": SECRET}, {"role": "nurse", "content": SECRET}]}
# Stands in for the program on a host that has the extra `train`, and not `server`.
PROGRAM = f"""#!{sys.executable}
import sys
sys.modules["cryptography"] = None
from exactmerge.cli.main import main
main()
"""


def as_admin(cluster, *words):
    ca = ["--ca", cluster.ca] if cluster.ca else []
    return run(list(map(str, [*words[:2], *ca, *words[2:], "--url", cluster.url, "--token", cluster.admin_token])))


def test_a_kit_alone_takes_a_clean_host_through_a_round(start_cluster, tiny_model, tmp_path, capsys):
    cluster, kit, root = start_cluster(nodes=1, tls=True), tmp_path / "kit", tmp_path / "host"
    admin = Admin(cluster.url, cluster.admin_token, ca=cluster.ca)
    admin.create_model("notes", tiny_model(), min_sites=1, max_update=10)
    (both := tmp_path / "both.pem").write_text("".join(map(Path.read_text, sorted(Path(cluster.ca).parent.iterdir()))))
    assert "PRIVATE KEY" in both.read_text()
    assert as_admin(cluster, "site", "add", "notes", "Süd $(x)", "--kit", kit, "--ca", both) == 0
    everything = "".join(map(Path.read_text, kit.iterdir())) + capsys.readouterr().out
    assert (everything.count("ems."), cluster.admin_token in everything, "PRIVATE" in everything) == (1, False, False)
    assert not any(path.stat().st_mode & 0o077 for path in (kit, *kit.iterdir()))

    for path in kit.iterdir():  # The host's root is a folder, and its one account is this one.
        text = re.sub(r"(?<=[ =])(?=/(etc|opt|srv|var)/)", str(root), path.read_text())
        path.write_text(re.sub(r"runuser -u \S+ -- |-g exactmerge-site", "", text))
    for folder in ("opt/exactmerge/bin", "etc/systemd/system", home := "var/lib/exactmerge-site"):
        (root / folder).mkdir(parents=True)
    (program := root / "opt/exactmerge/bin/exactmerge").write_text(PROGRAM)
    program.chmod(0o755)
    (kit / "export.csv").write_text(
        "MRN,Question,Answer\n" + "".join(f"{n},Triage: arrived,by ambulance\n" for n in range(40))
    )

    def shell(script, flags="-ec"):
        bare = {"PATH": os.defpath, "HOME": str(root / home), "OMP_NUM_THREADS": "1"}
        return subprocess.run(["bash", flags, script], cwd=kit, env=bare, capture_output=True, text=True)

    done = shell("".join(block(kit / "README.md", start) for start in ("install -d", " records ", "set -a")))
    assert (done.returncode, "a first step" in done.stdout) == (0, True), done.stdout + done.stderr
    assert admin.model_status("notes").accepted == 0
    unit = root / "etc/systemd/system/exactmerge-site.service"
    service = dict(re.findall(r"(?m)^(\w+)=(.*)$", unit.read_text()))
    done = shell(f"set -a; . {service['EnvironmentFile']}; cd /; {service['ExecStart']} --rounds 1")
    assert done.returncode == 0, done.stderr
    assert admin.sites("notes")[0].receipt.examples + admin.scores("notes")[0].examples == 40
    records = root / "srv/exactmerge/records.jsonl"
    assert not list(kit.glob("*.jsonl"))
    before = records.stat()
    with (kit / "export.csv").open("a") as export:
        export.write("40,Triage: unanswered,\n")
    assert (shell(block(kit / "README.md", " records "), "-c").returncode, records.stat()) == (3, before)
    done = shell(block(kit / "README.md", "rm -f"))
    assert (done.returncode, records.exists(), len(admin.model_status("notes").excluded)) == (0, False, 1), done.stderr
    done = shell(f"{program} cluster init --dir {shlex.quote(str(tmp_path / 'new'))} a.example.org")
    assert (done.returncode, "'.[server]'" in done.stderr) == (3, True)
    if shutil.which("systemd-analyze"):
        done = subprocess.run(["systemd-analyze", "verify", unit], capture_output=True, text=True)
        assert (done.returncode, [line for line in done.stderr.splitlines() if "exactmerge" in line]) == (0, [])


def test_no_token_is_issued_for_a_kit_that_cannot_be_written(federation, cluster, tmp_path):
    (tmp_path / "file").touch()
    for folder in (tmp_path, tmp_path / "file" / "kit"):
        assert as_admin(cluster, "site", "add", federation.model, "site", "--kit", folder) == 3
    assert federation.admin.sites(federation.model) == []
    old, kit = federation.token("site"), tmp_path / "kit"
    assert as_admin(cluster, "site", "rotate", federation.model, "site", "--kit", kit) == 0
    settings = dict(line.split("=", 1) for line in (kit / "site.env").read_text().splitlines())
    new = settings.pop("EXACTMERGE_TOKEN")
    assert Admin(settings.pop("EXACTMERGE_URL"), new).whoami().site == "site"
    assert (new != old, settings, "site-ca" in (kit / "README.md").read_text()) == (True, {}, False)


@pytest.fixture
def check(federation, command, tmp_path, capsys):
    """Returns the messages of the checks that failed."""

    def failures(*options, data=tmp_path / "notes.txt"):
        where = ["--dir", tmp_path / "site", "--url", federation.url, "--token", federation.token("site")]
        code = run(list(map(str, ["check", data, "--json", *where, *options])))
        found = json.loads(capsys.readouterr().out)["findings"]
        failed = {each["check"]: each["message"] for each in found if each["state"] == "failed"}
        assert code == bool(failed)
        return failed

    return failures


def test_check_names_what_would_stop_train(federation, check, tmp_path, monkeypatch):
    def small_gpu(model, batch, real=steps.mean_loss):
        if len(batch) > 4:
            raise torch.OutOfMemoryError
        return real(model, batch)

    monkeypatch.setattr(steps, "mean_loss", small_gpu)
    assert "--batch-size" in check()["training"]
    assert check("--batch-size", 4) == {}
    assert check("--device", "cuda:99").keys() == {"gpu"}
    file = tmp_path / "chats.jsonl"
    assert "cannot read" in check(data=file)["records"]
    assert "cannot read" in check("--held-out", file)["records"]
    file.write_text(json.dumps(CHAT))
    federation.admin.change_settings(federation.model, {"completions_only": True})
    assert check(data=file).keys() == check("--held-out", file).keys() == {"tokens"}
    with locks.alone_in(tmp_path / "site", locks.TRAINER):
        assert "another `train`" in check()["training"]
    assert run(["check", "--held-out", str(file), "--url", federation.url, "--token", federation.token("site")]) == 3


@pytest.mark.parametrize(
    ("text", "options", "told"),
    [
        (f'{{"text": "{SECRET}', (), "its file of records"),
        (json.dumps(CHAT), ("--completions-only",), "its file of records"),
        (f'{{"text": "{SECRET}', (*PRIVATE, "--rounds", 1), "trains privately"),
    ],
)
def test_a_site_that_dies_on_its_file_says_only_that(federation, command, tmp_path, text, options, told):
    (file := tmp_path / f"{SECRET}.jsonl").write_text(text)
    assert command(*options, data=file)[0] == 3
    site = status(federation)
    assert (site.state, told in site.last_error, SECRET in repr(site)) == ("stopped", True, False)


def test_so_does_one_whose_file_is_spoilt_later(federation, command, tmp_path, monkeypatch):
    after_each_push(monkeypatch, lambda: ((tmp_path / "notes.txt").unlink(), federation.close()))
    assert command("--steps", 1)[0] == 3
    assert "its file of records" in status(federation).last_error


def test_a_site_stays_for_a_reopening_and_for_a_take_over(federation, cluster, command, tiny_model, monkeypatch):
    admin, old = federation.admin, federation.model
    new = Federation(cluster, federation.folder / f"next-{old[-20:]}", tiny_model("gpt2"))
    waits = [lambda: admin.set_policy(old, ended=False), lambda: admin.take_over_sites(new.model, old)]

    def learners():
        return sum(type(each) is Learner for each in gc.get_objects())

    def watch(site, is_over, real=recoverable_refusals.watch):
        assert (is_over(site.latest()), status(federation).state, learners() <= before) == (False, "waiting", True)
        waits.pop(0)()
        return real(site, is_over)

    gc.collect()
    before = learners()
    monkeypatch.setattr(recoverable_refusals, "watch", watch)
    after_each_push(monkeypatch, lambda: waits and (admin.set_policy(old, ended=True), federation.close()))
    code, lines, _ = command("--stay", "--rounds", 3, "--steps", 1, "--no-overlap")
    assert (code, waits, [line["round"] for line in lines if line["accepted"]]) == (0, [], [1, 2, 1])
    assert command("--stay", "--until", 3)[0] == 3


def test_a_site_stays_though_it_was_blocked_when_the_programme_ended(federation, command, monkeypatch):
    admin, model, waits = federation.admin, federation.model, []

    def watch(site, is_over, for_s=math.inf, real=recoverable_refusals.watch):
        waits.append(status(federation).state)
        admin.set_policy(model, **({"ended": True} if for_s < math.inf else {"ended": False, "settings": {}}))
        return real(site, is_over, for_s)

    monkeypatch.setattr(recoverable_refusals, "watch", watch)
    after_each_push(monkeypatch, lambda: waits or (admin.change_settings(model, {"epsilon": 3}), federation.close()))
    held_out = ["--held-out", federation.folder / "notes.txt"]
    code, lines, said = command("--stay", "--rounds", 2, "--steps", 1, "--no-overlap", *held_out)
    assert (code, [line["round"] for line in lines if line["accepted"]]) == (0, [1, 2]), said
