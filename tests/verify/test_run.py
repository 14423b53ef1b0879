"""`exactmerge run`, with real launchers and scripts that do not import exactmerge."""

import json
import os
import signal
import subprocess
import sys
from functools import partial
from pathlib import Path

import pytest
import torch
import transformers

from exactmerge import Admin, Refused, Site
from exactmerge.deploy.ports import take_ports
from exactmerge.formats.proof import PROOF_FILE
from exactmerge.formats.upload import Cover
from exactmerge.verify import proofs, switch
from tests.verify import training
from tests.verify.common.devices import SIZES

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
def site(cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    transformers.LlamaForCausalLM(transformers.LlamaConfig(**SIZES)).save_pretrained("original")
    with Admin(cluster.url, cluster.admin_token) as admin:
        admin.create_model(model := tmp_path.name, "original", max_update=10, min_sites=1)
        with Site(cluster.url, admin.add_site(model, "site"), "the site's") as site:
            site.pull(8)
            os.symlink("the site's", "work")
            yield site


def train(launcher):
    words = LAUNCHERS[launcher].format(port=take_ports(1)[0]).split()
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


HOOKED = """
from tests.verify.training import loop, pulled

def log_norm(*_): ...

(model := pulled()).get_base_model().model.norm.register_forward_hook(log_norm)
loop(model)
"""
NAME = "__main__:log_norm"


def train_hooked(*options):
    done = run(*options, "--", PYTHON, "-c", HOOKED, PYTHONPATH=str(Path(__file__).parents[2]))
    assert done.returncode == 0 and "has verified" in done.stderr, done.stderr
    return done.stderr


def command(cluster, token, *words):
    variables = os.environ | {"EXACTMERGE_URL": cluster.url, "EXACTMERGE_TOKEN": token}
    return subprocess.run([PYTHON, "-m", "exactmerge", *words], env=variables, capture_output=True, text=True)


def test_own_code_counts_once_the_site_and_the_policy_allow_it(site, cluster):
    as_site = partial(command, cluster, site.transport.credential.token, "push", "trained", "--examples", "1")
    as_admin = partial(command, cluster, cluster.admin_token)
    assert f"--own-code {NAME}" in train_hooked()
    for options in ([], ["--assume-start"], ["--own-code", "other:*"]):
        assert (done := as_site(*options)).returncode == 3 and f"--own-code {NAME}" in done.stderr
    assert as_admin("model", "policy", site.model, "--own-code", "none").returncode == 0
    assert (done := as_site("--own-code", NAME)).returncode == 3 and "the policy of" in done.stderr
    assert as_admin("model", "policy", site.model, "--own-code", "wandb*,__main__:*").returncode == 0
    assert (done := as_site("--own-code", NAME)).returncode == 0, done.stderr
    assert f"own code {NAME}: 1" in as_admin("round", "report", site.model).stdout
    assert site.push("trained", 1).round == 1  # A repeat learns that it counted.


def test_what_run_has_allowed_needs_no_option_at_the_push(site, cluster):
    assert "--own-code" not in train_hooked("--own-code", "__main__:*")
    assert not site.push("trained", 1).unverified
    with Admin(cluster.url, cluster.admin_token) as admin:
        admin.close_round(site.model, wait=True)
        assert [row.own_code for row in admin.round_report(site.model, 1).sites] == [(NAME,)]


def test_a_form_needs_the_same_leave(site, cluster):
    def post(query):
        files = {"config": "adapter_config.json", "weights": "adapter_model.safetensors", "proof": PROOF_FILE}
        words = ["curl", "-sS", "-H", f"Authorization: Bearer {site.transport.credential.token}"]
        words += [f"-F{field}=@trained/{name}" for field, name in files.items()]
        url = f"{cluster.url}/v1/models/{site.model}/adapters?examples=1{query}"
        return json.loads(subprocess.check_output([*words, url]))

    train_hooked()
    assert post("")["code"] == "own_code"
    with Admin(cluster.url, cluster.admin_token) as admin:
        admin.set_policy(site.model, own_code=["wandb*"])
        assert "the policy of" in post(f"&own_code={NAME}&again=1")["message"]
        admin.set_policy(site.model, own_code=["*"])
        assert post(f"&own_code={NAME}&again=2")["round"] == 1
        assert admin.round_report(site.model).sites[0].own_code == (NAME,)


def test_momentum_is_no_cover_for_the_one_site_that_trains_a_matrix(site, cluster):
    def train_with_momentum(reaches_all):
        optimizer = torch.optim.SGD(training.trainable(model := training.pulled()), 1e-2, momentum=0.9)
        for name, each in model.named_parameters():
            if "0.self_attn.q_proj.lora" in name:
                optimizer.state[each]["momentum_buffer"] = torch.randn_like(each) / 100
                each.register_hook(lambda gradient: gradient * reaches_all)
        training.loop(model, optimizers=[optimizer])

    with Admin(cluster.url, cluster.admin_token) as admin:
        admin.set_policy(site.model, min_sites=3)
        for name in ("a", "b", "rare"):
            os.unlink("work")
            os.symlink(name, "work")
            with Site(cluster.url, admin.add_site(site.model, name), name) as own:
                own.pull(8)
                train_with_momentum(reaches_all=name == "rare")
                own.push("trained", 1)
        found = admin.model_status(site.model).obstacles
    assert [(each.code, each.sites, len(each.matrices)) for each in found] == [("exposed_update", ("rare",), 1)]


def as_of_format_1():
    proof = json.loads((path := Path("trained", PROOF_FILE)).read_text())
    kept = {name: proof[name] for name in proof.keys() - {"own_code", "allowed_code", "unreached", "carried"}}
    path.write_text(json.dumps(kept | {"format": 1}))


@pytest.mark.parametrize("way", ["no proof", "older proof", "older site"])
def test_a_policy_that_limits_own_code_is_not_passed_by_a_push_that_names_none(site, cluster, way, monkeypatch):
    training.loop(training.pulled())
    monkeypatch.setattr(proofs, "known", lambda *_: [])
    if way == "no proof":
        Path("trained", PROOF_FILE).unlink()
    elif way == "older proof":
        as_of_format_1()
    else:
        monkeypatch.setattr(Cover, "NEWEST", 3)
    with Admin(cluster.url, cluster.admin_token) as admin:
        admin.set_policy(site.model, own_code=["wandb*"])
        with pytest.raises(Refused, match=r"no proof of what code.*--own-code 'wandb\*,unseen'"):
            site.push("trained", 1, assume_start=way == "no proof")
        admin.set_policy(site.model, own_code=["wandb*", "unseen"])
    assert site.push("trained", 1, assume_start=way == "no proof").round == 1
