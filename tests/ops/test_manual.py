"""The commands of the README and the manual, as they stand. test_http.py runs those of docs/http.md."""

import json
import os
import re
import shlex
import shutil
import subprocess
import sys
from importlib.metadata import version
from pathlib import Path

import pytest

from exactmerge.cli.main import build_parser
from exactmerge.deploy.local import down
from exactmerge.train.data.records import read_records
from tests.client.federation import make_base
from tests.ops.common.manual import block, real_training
from tests.ops.tools import ROOT
from tests.train.architectures import tiny

PAGES = [ROOT / "README.md", *sorted((ROOT / "docs").glob("*.md"))]
BESIDE_CODE = sorted([*ROOT.glob("src/exactmerge/**/README.md"), *ROOT.glob("tests/**/README.md")])
# What a reader is meant to fill in, where the parser would not take the word itself.
PLACEHOLDERS = {"V": "1", "I/100": "0/100"}
TRAIN = """
import os, shutil
import numpy as np
from safetensors.numpy import load_file, save_file

shutil.rmtree("trained", ignore_errors=True)
file = shutil.copytree("work/adapter", "trained") + "/adapter_model.safetensors"
noise = np.random.default_rng().standard_normal
save_file({key: value + 1e-3 * noise(value.shape, "f4") for key, value in load_file(file).items()}, file)
"""


def commands(page):
    text = page.read_text().replace("\\\n", " ")
    return re.findall(r"(?m)^ *exactmerge (.*)$", "\n".join(re.findall(r"(?m)^    .*$|^```sh\n[^`]*```", text)))


@pytest.fixture
def shell(tmp_path):
    """Runs a script beside a checkpoint and a train.py, with nothing from the environment to connect with."""
    make_base(tmp_path / "llama")
    (tmp_path / "train.py").write_text(TRAIN)

    def run(script, **settings):
        settings |= {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
        command, environment = ["bash", "-euxo", "pipefail", "-c", script], os.environ | settings
        done = subprocess.run(command, cwd=tmp_path, env=environment, capture_output=True, text=True, timeout=300)
        assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout

    return run


def test_every_command_that_a_page_shows_is_understood():
    parser, found = build_parser(), [command for page in PAGES + BESIDE_CODE for command in commands(page)]
    assert len(found) > 40
    for command in found:
        words = shlex.split(re.sub(r"[][]", "", re.split(r" [>|&]", command)[0]), comments=True)
        parser.parse_args([PLACEHOLDERS.get(word, word) for word in words])


def test_every_link_leads_to_a_file_and_a_heading():
    for page in [*PAGES, *BESIDE_CODE, ROOT / "CHANGELOG.md"]:
        for name, anchor in re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", page.read_text()):
            target = page.parent / name if name else page
            assert target.exists(), f"{page.name} links to {name}"
            if anchor:
                headings = re.findall(r"(?m)^#+ (.*)$", target.read_text().lower())
                anchors = [re.sub(r"[^\w -]", "", heading).replace(" ", "-") for heading in headings]
                assert anchor in anchors, f"{page.name} links to {name}#{anchor}"


def test_the_readme_lists_every_page():
    listed = re.findall(r"\]\(docs/([\w-]+\.md)", (ROOT / "README.md").read_text())
    assert set(listed) == {page.name for page in PAGES[1:]}


def test_the_release_is_shown(shell):
    assert shell("exactmerge --version") == f"exactmerge {version('exactmerge')}\n"


def test_the_readme_makes_its_own_records(shell, tmp_path):
    shell(block("README.md", "pip install").splitlines()[1], PYTHONPATH=str(ROOT))
    notes = tmp_path / "notes.jsonl"
    assert len(read_records(notes)) == 4100
    assert len({json.loads(line)["source"] for line in notes.read_text().splitlines()}) == 8


def test_the_quick_start(shell, tmp_path, real_default):
    shutil.rmtree(tmp_path / "llama")
    tiny("LlamaForCausalLM").save_pretrained(tmp_path / "llama")
    (tmp_path / "train.py").write_text(real_training())
    try:
        shell(block("README.md", "exactmerge up"))
        report = shell('eval "$(exactmerge up --dir cluster/)"; exactmerge round report notes')
    finally:
        down(tmp_path / "cluster")
    assert "clinic-7" in report and "unverified" not in report


def test_a_programme_by_the_manual(shell, start_cluster, tmp_path):
    """Only addresses, and values that an earlier command prints, are changed."""
    cluster = start_cluster(nodes=1, tls=True)
    (tmp_path / "cluster").mkdir()
    (tmp_path / "cluster/admin-token").write_text(cluster.admin_token)
    for path in ("ca.pem", "cluster/ca.pem"):
        (tmp_path / path).write_bytes(Path(cluster.ca).read_bytes())
    (tmp_path / "sites.csv").write_text("site\nclinic-8\nclinic-9\n")
    as_admin = {"EXACTMERGE_URL": cluster.url, "EXACTMERGE_CA": cluster.ca, "EXACTMERGE_TOKEN": cluster.admin_token}

    def admin(script):
        return shell(script, **as_admin)

    def local(script):
        return script.replace("https://merge.example.org", cluster.url)

    def train_as(site):
        token = admin(f"exactmerge site rotate notes {site}").strip()
        shell(
            "rm -rf work; exactmerge pull --rank 16 --out work/; python train.py",
            **as_admin | {"EXACTMERGE_TOKEN": token},
        )
        return as_admin | {"EXACTMERGE_TOKEN": token}

    shell(local(block("docs/deployment.md", "export EXACTMERGE_URL")))
    token = shell(". kits/clinic-7/site.env; echo $EXACTMERGE_TOKEN").strip()
    admin("exactmerge model policy notes --min-sites 1 --close-at 1")
    shell(f"exec <<< {token}\n" + local(block("docs/sites.md", "exactmerge login")))
    admin("exactmerge model policy notes --close-at none")
    admin(block("docs/admin.md", "site import"))
    admin(block("docs/fleet.md", "site list"))
    for site, page, start in (("clinic-8", "uploads", "--upload-tolerance"), ("clinic-9", "reviewing", "--metrics")):
        as_site = train_as(site)
        for line in block(f"docs/{page}.md", start).splitlines():
            shell(line, **as_site if " push " in line else as_admin)
    *review, approve = block("docs/reviewing.md", "--hold").splitlines()
    admin(approve.replace("MANIFEST", re.findall(r"\b[0-9a-f]{64}\b", admin("\n".join(review)))[-1]))
    admin(block("docs/security.md", "admin add"))
    as_auditor = as_admin | {"EXACTMERGE_TOKEN": admin("exactmerge admin rotate privacy-office").strip()}
    shell(block("docs/admin.md", "exactmerge audit").replace("[--version V]", "--version 2"), **as_auditor)
    admin("exactmerge model policy notes --no-hold")
    admin(block("docs/admin.md", "version list").replace("41", "1"))
    backup = "\n".join(
        block("docs/backup.md", f"exactmerge {job}") for job in ("backup", "snapshot verify", "snapshot prune")
    )
    restoring = [block("docs/backup.md", f"exactmerge {job}") for job in ("snapshot list", "restore", "site list")]
    asking, _ = block("docs/admin.md", "model delete").splitlines()
    admin(backup)
    admin(re.search(r"exactmerge model delete notes --id \w+", admin(f"{asking.partition('#')[0]} 2>&1 || true"))[0])
    admin("\n".join(restoring))
    assert "notes" in admin("exactmerge status")
