"""The commands of docs/programme.md, in one shell, with a tiny model in place of the page's."""

import json
import os
import re
import signal
import subprocess
import sys
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest
from transformers import AutoModelForCausalLM, AutoTokenizer

from exactmerge.deploy.local import down
from exactmerge.train import metrics
from exactmerge.train.data.records import read_records
from tests.ops.tools import ROOT

ASKING = "exactmerge scores request"
LOOKING = "until exactmerge status notes | grep 'round approve'; do test $(jobs -r | wc -l) = 3; sleep 1; done\n"
WRONG = "Triage: Triage: Triage"  # It is added, since to remove records would withdraw the held uploads.
# From the third round at the latest, the sites learn a wrong answer. So no later version comes near the best.
SPOILING = "for site in cardio kids rural; do mv $site.wrong $site.jsonl; done\n"
SPOILING += "exactmerge model policy notes --accept-exposure\n"  # One site may read its larger file a round earlier.


def records(*answers):
    return "".join(json.dumps({"prompt": "Triage:", "completion": answer}) + "\n" for answer in answers)


@pytest.mark.long
def test_the_walk_ends_on_the_best_version(tiny_model, tmp_path):
    page = (ROOT / "docs/programme.md").read_text()
    _, code, rest = re.split(r"```(?:python)?\n", page)
    (tmp_path / "drug.py").write_text(code)
    for name in ("sample", "cardio", "kids", "rural"):
        (tmp_path / f"{name}.jsonl").write_text(records(*["arrived by ambulance"] * 12))
        (tmp_path / f"{name}-test.jsonl").write_text(records("arrived by ambulance"))
        (tmp_path / f"{name}.wrong").write_text(records(*["arrived by ambulance"] * 12, *[WRONG] * 900))
    script = "\n".join(re.findall(r"^    (.*)", rest, re.MULTILINE)).replace(ASKING, LOOKING + SPOILING + ASKING)
    script = script.replace("HuggingFaceTB/SmolLM2-135M-Instruct", str(tiny_model()))
    script += "\nexactmerge scores report notes --json > report.json"
    environment = os.environ | {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
    with ExitStack() as stack, (tmp_path / "said").open("w") as said:
        stack.callback(down, tmp_path / "cluster")
        shell = subprocess.Popen(["bash", "-ec", script], cwd=tmp_path, env=environment, stdout=said, process_group=0)
        stack.callback(shell.wait)
        stack.enter_context(suppress(ProcessLookupError))
        stack.callback(os.killpg, shell.pid, signal.SIGKILL)
        with suppress(subprocess.TimeoutExpired):
            shell.wait(900)
    assert shell.returncode == 0
    assert re.search(r"^1 +1 .* held, ", (tmp_path / "said").read_text(), re.MULTILINE)

    report = json.loads((tmp_path / "report.json").read_text())
    losses = {each["version"]: each["means"]["loss"] for each in report["versions"]}
    assert {each["sites"] for each in report["versions"]} == {3}
    assert 0 < report["best"] == min(losses, key=losses.get) <= max(losses) - 2
    final = (kind.from_pretrained(tmp_path / "final") for kind in (AutoModelForCausalLM, AutoTokenizer))
    loss = metrics.loss(*final, read_records(tmp_path / "kids-test.jsonl"), completions_only=True)
    assert loss == pytest.approx(losses[report["best"]], rel=1e-4)
