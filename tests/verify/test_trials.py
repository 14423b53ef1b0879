"""Real trainings of tiny models, right and wrong, each through pull and push on a real node."""

import importlib.util
import json
import os
import re
import subprocess
import sys

import pytest

from tests.verify.cases import CASES
from tests.verify.common.trials import DEEPSPEED, ROOT


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    command = [sys.executable, "-m", "tests.verify.server", tmp_path_factory.mktemp("bases")]
    paths = os.pathsep.join([*filter(None, [os.environ.get("PYTHONPATH")]), str(DEEPSPEED)])
    options = {"env": os.environ | {"OMP_NUM_THREADS": "1", "HF_HUB_OFFLINE": "1", "PYTHONPATH": paths}, "cwd": ROOT}
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, **options) as process:
        yield process


@pytest.mark.parametrize("title", CASES)
def test_trial(title, cluster, server, tmp_path):
    if (library := CASES[title].needs) and not (importlib.util.find_spec(library) or (DEEPSPEED / library).exists()):
        pytest.skip(f"it needs {library}")
    print(json.dumps([title, cluster.url, cluster.admin_token, str(tmp_path)]), file=server.stdin, flush=True)
    outcome = json.loads(server.stdout.readline())
    assert re.match(CASES[title].expected, outcome), outcome
