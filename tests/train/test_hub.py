"""A site calls the Hugging Face Hub only for what it asks of it. The Hub here is a local server that refuses all."""

import http.server
import io
import json
import os
import shutil
import subprocess
import sys
import tarfile
import threading
from unittest import mock

import pytest

from exactmerge import Site
from exactmerge.checkpoints.base import Checkpoint
from exactmerge.checkpoints.config import without_fetched_attention
from exactmerge.formats.layout import Chunk
from exactmerge.train.model.loading import language_loader, without_code
from tests.ops.tools import request
from tests.train.federation import Federation, train

# transformers has its kernels for CUDA only, so the CPU is given those.
TRAINING = """
import sys, kernels, peft, torch, transformers
from transformers.integrations.hub_kernels import get_kernel_mapping_transformers as defaults
kernels.register_kernel_mapping({name: {"cpu": each["cuda"]} for name, each in defaults().items() if "cuda" in each})
model = transformers.AutoModelForCausalLM.from_pretrained(sys.argv[1])
model = peft.get_peft_model(model, peft.LoraConfig()).train()
model(input_ids=(ids := torch.tensor([[2, 3]])), labels=ids).loss.backward()
"""
LATE_IMPORT = """
import sys, transformers
model = transformers.AutoModelForCausalLM.from_pretrained(sys.argv[1])
import exactmerge
model.train().eval()
"""


@pytest.fixture
def python(tmp_path):
    """Runs Python as a user would, and returns the outcome and what the Hub was asked for."""
    asked = []

    class Hub(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            asked.append(self.path)
            self.send_error(403)

        do_HEAD = do_GET

    def run(*words, **more):
        ours = ("HF_", "USE_HUB_KERNELS", "LOCAL_KERNELS")
        env = {name: value for name, value in os.environ.items() if not name.startswith(ours)}
        env |= {"HF_ENDPOINT": f"http://127.0.0.1:{hub.server_port}", "HF_HOME": str(tmp_path / "hub"), **more}
        return subprocess.run([sys.executable, *words], env=env, cwd=tmp_path, capture_output=True, text=True), asked

    with http.server.HTTPServer(("127.0.0.1", 0), Hub) as hub:
        threading.Thread(target=hub.serve_forever, daemon=True).start()
        yield run
        hub.shutdown()


@pytest.mark.parametrize(
    "words",
    [
        ["-m", "exactmerge", "run", "--", sys.executable, "-c", TRAINING],
        ["-c", "import exactmerge" + TRAINING],
        ["-c", "from peft import PeftModel; from transformers import Trainer; import exactmerge" + TRAINING],
    ],
    ids=["run", "import", "import after PEFT"],
)
def test_training_does_not_call_the_hub(python, tiny_model, words):
    done, asked = python(*words, tiny_model())
    assert (done.returncode, asked) == (0, []), done.stderr
    assert "pip install" not in done.stderr


def test_a_site_may_ask_for_kernels(python, tiny_model):
    _, asked = python("-c", "import exactmerge" + TRAINING, tiny_model(), USE_HUB_KERNELS="1")
    assert any("kernels-community" in path for path in asked)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no code of exactmerge has run by then")
def test_importing_bitsandbytes_first_does_not_call_the_hub(python):
    done, asked = python("-c", "import bitsandbytes, exactmerge; print(int(bitsandbytes.functional.has_avx512bf16()))")
    if not int(done.stdout):
        pytest.skip("bitsandbytes has no kernel for this CPU")
    assert not asked


def test_a_model_that_is_named_is_still_asked_for(python):
    _, asked = python("-c", "from exactmerge.client.admin.creating import base_folder; base_folder('maker/model')")
    assert any("maker/model" in path for path in asked)


def test_a_model_that_was_loaded_before_the_import_still_trains(python, tiny_model):
    done, _ = python("-c", LATE_IMPORT, tiny_model())
    assert done.returncode == 0, done.stderr


def test_a_kernel_that_cannot_be_fetched_is_not_blamed_on_the_models_code(tmp_path):
    class Model:
        def from_pretrained(*_, **__):
            raise ValueError("The kernel's publisher could not be verified. Set trust_remote_code=True")

    with pytest.raises(ValueError, match="publisher"):
        without_code(Model, tmp_path)


@pytest.mark.parametrize(
    ("named", "used"), [("flash_attention_2", "sdpa"), ("kernels-community/attention", "sdpa"), ("eager", "eager")]
)
def test_a_config_sends_neither_the_admin_nor_a_site_for_a_kernel(tiny_model, tmp_path, monkeypatch, named, used):
    monkeypatch.setattr("transformers.integrations.hub_kernels.get_kernel_hub", lambda *_, **__: pytest.fail("fetched"))
    path = shutil.copytree(tiny_model(), tmp_path / "base") / "config.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"attn_implementation": named}))
    checkpoint = Checkpoint(path.parent)
    (file,) = (file for file in checkpoint.layout(None).files if file.name == path.name)
    path.write_bytes(checkpoint.read(Chunk("file", file.name, 0, file.size)))
    assert language_loader("cpu", None, None)(path.parent).config._attn_implementation == used


def test_nor_does_a_part_of_a_config():
    config = {"text_config": {"attn_implementation": "flash_attention_2", "width": 8}, "id2label": {"0": "flash"}}
    assert without_fetched_attention(config) == {"text_config": {"attn_implementation": None, "width": 8}}


def test_nor_does_a_choice_for_each_part():
    assert without_fetched_attention({"attn_implementation": {"text_config": "maker/kernel", "": "eager"}}) == {
        "attn_implementation": {"": "eager"}
    }


@pytest.mark.parametrize("site_dtype", [None, "bfloat16"])
def test_nor_does_the_config_of_a_model_from_an_earlier_release(cluster, tiny_model, tmp_path, monkeypatch, site_dtype):
    monkeypatch.setattr("transformers.integrations.hub_kernels.get_kernel_hub", lambda *_, **__: pytest.fail("fetched"))
    path = shutil.copytree(tiny_model(), tmp_path / "base") / "config.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"attn_implementation": "maker/kernel"}))
    with mock.patch("exactmerge.checkpoints.base.without_fetched_attention", return_value={}):
        federation = Federation(cluster, tmp_path, path.parent, site_dtype=site_dtype)
    site = Site(federation.url, token := federation.token("puller"), tmp_path / "puller")
    assert b"maker/kernel" in site.fetch().file(path.name)

    pulled = (site.pull(rank=2).base / path.name).read_bytes()
    archive = request(federation.url, "GET", f"/v1/models/{federation.model}/versions/0/pull.tar?rank=2", token)
    with tarfile.open(fileobj=io.BytesIO(archive.body)) as members:
        assert b"maker/kernel" not in pulled and members.extractfile("base/config.json").read() == pulled
    learner = federation.learner("site", rank=2)
    train(learner, round := next(learner.rounds(1)))
    assert not round.push(1).unverified
