"""Sites of 0.6.0, which can give no proof of their start, as their cluster is upgraded in mid-round."""

import json
import shutil
import subprocess
import sys
from types import SimpleNamespace

import msgspec
import pytest

from exactmerge import Admin, Refused
from exactmerge.cli.status import model_text
from exactmerge.client.admin.backup import restore
from exactmerge.formats import api
from exactmerge.formats.documents import decode
from exactmerge.rounds.backup import Backup
from tests.client.federation import contents
from tests.client.roles import auditor
from tests.upgrade import test_upgrade
from tests.upgrade.earlier import train
from tests.upgrade.test_upgrade import ROOT, built, run_as

WITHOUT_PROOF = "1e64b1e"
COMMAND = "`exactmerge model policy open --allow-unverified`"

pytestmark = test_upgrade.pytestmark


def go_on(cluster, earlier, folder):
    admin, token = Admin(cluster.url, cluster.admin_token), json.loads((folder / "tokens.json").read_text())["c"]
    work, trained = folder / "c", folder / "c-trained"

    def push():
        return run_as(earlier, cluster.url, token, "push", trained, "--from", work, "--examples", "10")

    assert COMMAND in model_text(admin.model_status("open"))
    push().check_returncode()
    admin.close_round("open", wait=True, timeout=120)
    assert {row.site: row.unverified for row in admin.round_report("open", 4).sites} == {
        "a": None,
        "b": None,
        "c": True,
    }
    assert COMMAND not in model_text(admin.model_status("open"))

    run_as(earlier, cluster.url, token, "pull", "--rank", "4", "--out", work).check_returncode()
    contents(work / "base")  # That release refuses a push if nothing has read its base.
    train(SimpleNamespace(adapter=work / "adapter"), trained, 5)
    refused = push()
    assert (refused.returncode, "no proof of its start" in refused.stderr) == (3, True)
    assert COMMAND in model_text(admin.model_status("open"))
    admin.set_policy("open", allow_unverified=True)
    push().check_returncode()
    for command in ("status", "audit open", "site list open", "model policy open", "model policy open --hold"):
        caller = auditor(admin) if command.startswith("audit") else admin
        done = run_as(earlier, cluster.url, caller.transport.token, *command.split())
        assert done.returncode == 0, done.stderr
    assert admin.model_status("open").policy.allow_unverified


def test_a_later_releases_policy_is_passed_over_in_an_answer_and_refused_in_a_request():
    later = b'{"hold": true, "later": 1}'
    assert decode(later, api.Policy, "the answer").hold
    with pytest.raises(Refused, match="unknown field `later`"):
        decode(b'{"policy": %s}' % later, api.NewModel, "the request")
    schemas = msgspec.json.schema_components([api.ClusterStatus, api.Latest, api.Draft, Backup])[1]
    assert not [name for name, schema in schemas.items() if schema.get("additionalProperties") is False]


def test_their_open_round_counts_and_later_ones_need_the_policy(start_cluster, tmp_path, real_default):
    earlier = built(WITHOUT_PROOF)
    script = [sys.executable, "-m", "tests.upgrade.earlier", tmp_path, "sqlite", "open", "merged"]
    subprocess.run(script, env=earlier, cwd=ROOT, check=True, timeout=300)
    shutil.copytree(tmp_path / "open", tmp_path / "copy", symlinks=True)
    upgraded, restored = start_cluster(dir=tmp_path / "cluster"), start_cluster(nodes=1)
    restore(admin := Admin(restored.url, restored.admin_token), tmp_path / "backup")
    admin.confirm_sites("open")
    go_on(upgraded, earlier, tmp_path / "open")
    go_on(restored, earlier, tmp_path / "copy")
