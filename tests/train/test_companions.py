"""The files that travel with the weights."""

import json
import shutil
import tarfile
from fnmatch import fnmatch

import pytest
import transformers
from msgspec.structs import replace

from exactmerge import Refused, Site
from exactmerge.checkpoints.base import Checkpoint
from exactmerge.client.admin.creating import base_folder
from exactmerge.client.files import listing
from exactmerge.formats.documents import decode, encode
from exactmerge.formats.layout import File, Layout
from exactmerge.train.data.records import Conversation
from exactmerge.train.data.tokens import tokenize
from tests.train.common.companions import NAMED, write
from tests.train.common.companions import embedder as embedder
from tests.train.common.extras import curl
from tests.train.federation import Federation


def test_every_route_has_the_named_files_and_the_rest_is_listed(cluster, tmp_path, embedder, caplog):
    federation = Federation(cluster, tmp_path, embedder)
    assert "them: '1_Pooling/notes.txt', 'patients.csv', 'runs/', 'train.py'\n" in caplog.text
    curl(federation, "a", "versions/0/pull.tar?rank=0&trust_code=true", "-o", tmp_path / "pull.tar")
    with tarfile.open(tmp_path / "pull.tar") as archive:
        archive.extractall(tmp_path / "curl", filter="data")
    for folder in (
        tmp_path / "curl/base",
        Site(federation.url, federation.token("a"), tmp_path / "a", trust_code=True).pull(rank=2).base,
        federation.admin.export(federation.model, tmp_path / "out").folder,
    ):
        made = {".exactmerge-export.json", "README.md"}
        assert listing(folder).keys() - made == {*NAMED, "config.json", "model.safetensors"}
        assert all((folder / name).read_bytes() == (embedder / name).read_bytes() for name in NAMED)


OWN_SCRIPT = pytest.mark.xfail(strict=True, raises=AssertionError, reason="no upload says how its text was rendered")


@pytest.mark.parametrize("by_train", [True, pytest.param(False, marks=OWN_SCRIPT)])
def test_an_exports_template_asks_in_the_form_that_training_showed(cluster, tmp_path, tiny_model, by_train):
    base = shutil.copytree(tiny_model(), tmp_path / "base")
    template = "{% for m in messages %}{{ m.content }} . {% endfor %}{{ '<think>' if add_generation_prompt }}"
    write(base, {"chat_template.jinja": template})
    (trained := transformers.AutoTokenizer.from_pretrained(base)).add_tokens(["<think>", "</think>"])
    trained.save_pretrained(base)
    federation = Federation(cluster, tmp_path, base)
    served = transformers.AutoTokenizer.from_pretrained(
        federation.admin.export(federation.model, tmp_path / "out").folder
    )
    chat = [{"role": "user", "content": "fever"}, {"role": "assistant", "content": "rest"}]
    prompt = served.apply_chat_template(chat[:1], add_generation_prompt=True)["input_ids"]
    own = trained.apply_chat_template(chat)["input_ids"]
    assert (tokenize([Conversation(chat)], trained, 64)[0].tokens if by_train else own)[: len(prompt)] == prompt


@pytest.mark.parametrize(
    ("file", "auto_map"),
    [("tokenizer_config.json", {"AutoTokenizer": ["own.Own"] * 2}), ("config.json", {"AutoConfig": "own.Own"})],
)
def test_a_models_code_is_announced_and_never_run(cluster, tmp_path, tiny_model, caplog, monkeypatch, file, auto_map):
    base = shutil.copytree(tiny_model(), tmp_path / "base")
    config = json.loads((base / file).read_text()) | {"auto_map": auto_map, "tokenizer_class": "Own"}
    config.pop("model_type", None)
    write(base, {file: config, "own.py": f"open({str(tmp_path / 'ran')!r}, 'w')"})
    federation = Federation(cluster, tmp_path, base)
    assert "gets the Python code that the configs name: 'own.py'" in caplog.text
    for _ in range(2):
        Site(federation.url, federation.token("a"), tmp_path / "a").pull(rank=2)
    assert caplog.text.count("Python code from its admin: 'own.py'") == 1
    monkeypatch.setattr("builtins.input", lambda _: "y")
    with pytest.raises(Refused, match="own Python code"):
        _ = federation.learner("b").tokenizer
    assert not (tmp_path / "ran").exists()


def test_a_hub_model_is_fetched_with_what_its_configs_name(tmp_path, embedder, monkeypatch):
    def download(name, allow_patterns, ignore_patterns=(), revision=None):
        for file in listing(embedder):
            wanted, ignored = (any(fnmatch(file, each) for each in kind) for kind in (allow_patterns, ignore_patterns))
            if wanted and not ignored:
                (tmp_path / "snapshot" / file).parent.mkdir(parents=True, exist_ok=True)
                shutil.copy(embedder / file, tmp_path / "snapshot" / file)
        return tmp_path / "snapshot"

    monkeypatch.setattr("huggingface_hub.snapshot_download", download)
    assert listing(base_folder("clinic/embedder")).keys() == {*NAMED, "config.json", "model.safetensors"}


@pytest.mark.parametrize(
    ("files", "cause"),
    [
        ({"modules.json": [{"path": ".."}]}, "no plain folder"),
        ({"modules.json": [{"path": "/tmp"}]}, "no plain folder"),
        ({"3/pytorch_model.bin": ""}, "3/pytorch_model.bin, are a pickle"),
    ],
)
def test_a_step_that_cannot_travel_is_refused(embedder, files, cause):
    write(embedder, files)
    with pytest.raises(Refused, match=cause):
        Checkpoint(embedder)


def test_a_layout_names_no_path_that_a_site_could_not_safely_write(embedder):
    layout = Checkpoint(embedder).layout(None)
    for name in ("../a", "/a", "a/../b", "a/.b", "a//b", "a/", "1_Pooling", "config.json/a", "model.safetensors/a"):
        with pytest.raises(Refused):
            decode(encode(replace(layout, files=(*layout.files, File(name, 1)))), Layout, "the layout").check()
