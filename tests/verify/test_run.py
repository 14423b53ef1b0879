"""`exactmerge run`, with real launchers and scripts that do not import exactmerge."""

import os
import signal
import socket
import subprocess
import sys
from pathlib import Path

import pytest
import transformers

from exactmerge import Admin, Site
from exactmerge.verify import switch
from tests.verify import training
from tests.verify.test_devices import SIZES

PYTHON = sys.executable
LAUNCHERS = {
    "python": "",
    "torchrun": "-m torch.distributed.run --nproc-per-node 2 --master-addr 127.0.0.1 --master-port {port}",
    "accelerate": "-m accelerate.commands.launch --multi_gpu --num_processes 2 --main_process_port {port}",
}


def run(*words, **variables):
    variables = os.environ | {"OMP_NUM_THREADS": "1", "GLOO_SOCKET_IFNAME": "lo"} | variables
    return subprocess.run([PYTHON, "-m", "exactmerge", "run", *words], env=variables, capture_output=True, text=True)


@pytest.fixture
def site(cluster, tmp_path, monkeypatch, real_default):
    monkeypatch.chdir(tmp_path)
    transformers.LlamaForCausalLM(transformers.LlamaConfig(**SIZES)).save_pretrained("original")
    with Admin(cluster.url, cluster.admin_token) as admin:
        admin.create_model(model := tmp_path.name, "original", max_update=10, min_sites=1)
        with Site(cluster.url, admin.add_site(model, "site"), "the site's") as site:
            site.pull(8)
            os.symlink("the site's", "work")
            yield site


def train(launcher):
    with socket.create_server(("127.0.0.1", 0)) as free:
        words = LAUNCHERS[launcher].format(port=free.getsockname()[1]).split()
    return run("--from", "the site's", "--", PYTHON, *words, training.__file__, "original")


@pytest.mark.parametrize("launcher", ["torchrun", "accelerate"])
def test_it_reaches_each_process_of_a_launcher(site, launcher):
    done = train(launcher)
    assert done.stderr.count("has verified that this run starts from version 0") == 2, done.stderr
    assert site.push("trained", 1).round == 1


def test_a_script_that_loads_the_original_base_is_right_in_round_1_and_stopped_in_round_2(site, cluster):
    assert train("python").returncode == 0 and site.push("trained", 1).round == 1
    with Admin(cluster.url, cluster.admin_token) as admin:
        admin.close_round(site.model, wait=True)
    site.pull(8)
    done = train("python")
    assert done.returncode and "WrongStart: this run does not start from version 1" in done.stderr


def test_the_command_keeps_its_arguments_exit_code_and_signals():
    done = run("--", "sh", "-c", 'echo "$@"; exit 7', "-", "--from", "--", "--json")
    assert (done.returncode, done.stdout, done.stderr) == (7, "--from -- --json\n", "")
    assert run("sh", "-c", "kill -PIPE $$").returncode == -signal.SIGPIPE


def test_a_missing_command_is_named():
    assert run("--").returncode == 2
    done = run("--", "no-such-trainer")
    assert done.returncode == 3 and "cannot run 'no-such-trainer'" in done.stderr


def test_it_loads_no_library_early_and_runs_the_users_sitecustomize(tmp_path):
    (tmp_path / "sitecustomize.py").write_text("import sys; sys.theirs = 1")
    script = (
        "import importlib.util as u, sys; u.find_spec('peft'); print(sys.theirs, {'torch', 'numpy'} & set(sys.modules))"
    )
    assert run("--", PYTHON, "-c", script, PYTHONPATH=str(tmp_path)).stdout == "1 set()\n"


def test_mlx_is_told_as_it_begins_that_it_goes_unverified(tmp_path):
    (tmp_path / "mlx").mkdir()
    (tmp_path / "mlx/optimizers.py").touch()
    done = run("--", PYTHON, "-c", "import mlx.optimizers", PYTHONPATH=str(tmp_path))
    assert done.returncode == 0 and "cannot see into MLX" in done.stderr


@pytest.mark.parametrize("order", ["deepspeed.runtime.engine, peft", "peft, deepspeed.runtime.engine"])
def test_deepspeed_may_be_imported_before_or_after_peft(order, tmp_path):
    (tmp_path / "deepspeed/runtime").mkdir(parents=True)
    (tmp_path / "deepspeed/__init__.py").touch()
    (tmp_path / "deepspeed/runtime/engine.py").write_text("class DeepSpeedEngine:\n    def step(self): ...")
    methods = "deepspeed.runtime.engine.DeepSpeedEngine.step, peft.PeftModel.save_pretrained"
    script = f"import {order}; print(*(each.__globals__['__name__'] for each in ({methods})))"
    done = run("--", PYTHON, "-c", script, PYTHONPATH=str(tmp_path))
    assert done.stdout.split() == [switch.HOOKS] * 2 and "cannot verify" not in done.stderr, done.stderr


def test_a_notebook_may_import_it_after_making_the_model(site):
    cells = "from training import *; model = pulled(); import exactmerge.verify.auto; loop(model)"
    variables = os.environ | {"PYTHONPATH": str(Path(training.__file__).parent), "OMP_NUM_THREADS": "1"}
    subprocess.run([PYTHON, "-c", cells], env=variables, check=True)
    assert site.push("trained", 1).round == 1


def test_a_pull_switches_it_on_without_importing_torch(site, cluster):
    with Admin(cluster.url, cluster.admin_token) as admin:
        token = admin.add_site(site.model, "other")
    script = (
        f"import sys, exactmerge; exactmerge.Site({cluster.url!r}, {token!r}, 'other').pull(); "
        "print(exactmerge.verify.switch.is_on(), 'torch' in sys.modules)"
    )
    for variables, expected in (({}, "True False\n"), ({"EXACTMERGE_VERIFY": "0"}, "False False\n")):
        assert subprocess.check_output([PYTHON, "-c", script], env=os.environ | variables, text=True) == expected
