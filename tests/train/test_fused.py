"""Layers that a checkpoint stores as one tensor. test_architectures.py has rounds of several such models."""

import io
import tarfile
import urllib.request

import pytest
import torch
from msgspec.structs import replace
from peft import PeftModel
from safetensors.torch import load_file
from transformers import AutoModel

from exactmerge import Refused, Site
from exactmerge.checkpoints.base import Checkpoint
from tests.train.architectures import apart, nudge, outputs, tiny
from tests.train.common.architectures import assert_same_weights
from tests.train.federation import Federation

pytestmark = pytest.mark.filterwarnings("ignore")


def stored(folder):
    return {key: values for path in folder.glob("*.safetensors") for key, values in load_file(path).items()}


def test_every_folder_keeps_the_stored_tensors_while_a_learner_trains_parts_of_them(cluster, tmp_path, monkeypatch):
    monkeypatch.setattr("exactmerge.client.site.pull.inheriting.OWN_FILE_BYTES", 1)
    nudge(tiny("JinaEmbeddingsV3Model")).save_pretrained(base := tmp_path / "base", max_shard_size="40KB")
    federation = Federation(cluster, tmp_path, base, ["q_proj", "v_proj"], extras=["bias"], tile_weights=400)
    learner = federation.learner("learner", rank=2)
    for round in learner.rounds(2):
        outputs.__wrapped__(round.model).sin().mean().backward()
        torch.optim.Adam(round.model.parameters(), 1e-2).step()
        expected = outputs(round.model)
        assert round.push(1)
        federation.close()
    export = federation.admin.export(federation.model, tmp_path / "export").folder
    before, after, merged = stored(base), stored(export), AutoModel.from_pretrained(export)
    assert before.keys() == after.keys() and apart(outputs(merged), expected) < 1e-5
    key = next(key for key in before if key.endswith("Wqkv.weight"))
    assert [bool(rows.any()) for rows in (after[key] - before[key]).chunk(3)] == [True, False, True]
    lora = federation.admin.export(federation.model, tmp_path / "lora", lora=8).folder
    assert_same_weights(PeftModel.from_pretrained(AutoModel.from_pretrained(base), lora).merge_and_unload(), merged)

    token = federation.token("a")
    own, whole = (Site(federation.url, token, tmp_path / str(bool(b)), base=b).pull(rank=0) for b in (base, None))
    assert own.downloaded_bytes <= whole.downloaded_bytes - sum(each.nbytes for each in before.values())
    url = f"{federation.url.split(',')[0]}/v1/models/{federation.model}/versions/2/pull.tar?rank=0"
    with urllib.request.urlopen(urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"})) as answer:
        body = io.BytesIO(answer.read())
    with tarfile.open(fileobj=body) as archive:
        archive.extractall(tmp_path / "tar", filter="data")
    for folder in (own.base, whole.base, tmp_path / "tar/base"):
        torch.testing.assert_close(stored(folder), after, rtol=0, atol=1e-6)
        assert_same_weights(AutoModel.from_pretrained(folder), merged)


def test_a_layout_whose_parts_make_no_tensor_is_refused(tmp_path):
    tiny("NomicBertForMaskedLM").save_pretrained(tmp_path)
    layout = Checkpoint(tmp_path).layout(["o_proj"])
    at = next(at for at, tensor in enumerate(layout.tensors) if tensor.part_of)
    before, part, after = layout.tensors[:at], layout.tensors[at], layout.tensors[at + 1 :]
    odd = [replace(part, **change) for change in ({"dtype": "F16"}, {"shape": ()}, {"part_of": before[-1].key})]
    for tensors in [(part, *before, *after), *((*before, each, *after) for each in odd)]:
        with pytest.raises(Refused, match="parts of a stored tensor"):
            replace(layout, tensors=tensors).check()
