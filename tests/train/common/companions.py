"""What test_companions.py shares with other tests."""

import json

import pytest

from tests.train.architectures import tiny

NAMED = {
    "modules.json": [{"path": ""}, {"path": "1_Pooling", "type": "pooling.Own"}, {"path": "2_Router"}, {"path": "3"}],
    "sentence_bert_config.json": {},
    "1_Pooling/config.json": {"pooling_mode": "cls"},
    "2_Router/router_config.json": {
        "structure": {"query": ["query_0_Dense"]},
        "types": {"query_0_Dense": "way.Own"},
    },
    "way.py": "",
    "2_Router/query_0_Dense/model.safetensors": "weights",
    "additional_chat_templates/tool_use.jinja": "{{ tools }}",
    "tokenizer_config.json": {
        "auto_map": {"AutoTokenizer": ["words.Words", None]},
        "vocab_file": "words.list",
        "merges_file": "../outside.txt",
        "train_file": "patients.csv",
    },
    "words.list": "fever",
    "words.py": "from .spelling import fold",
    "spelling.py": "",
    "pooling.py": "",
}
UNNAMED = ["patients.csv", "train.py", "1_Pooling/notes.txt", "runs/config.json"]


def write(folder, files):
    for name, content in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(content if isinstance(content, str) else json.dumps(content))


@pytest.fixture
def embedder(tmp_path):
    tiny("DistilBertModel").save_pretrained(folder := tmp_path / "embedder")
    write(folder, NAMED | dict.fromkeys([*UNNAMED, ".env", "../outside.txt"], "private"))
    return folder
