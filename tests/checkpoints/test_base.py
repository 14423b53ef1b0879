import json
import shutil

import numpy as np
import pytest
from safetensors import deserialize
from safetensors.numpy import save_file

from exactmerge import Refused
from exactmerge.arithmetic.types import BFLOAT16
from exactmerge.checkpoints.base import Checkpoint, select
from exactmerge.checkpoints.writer import plan
from exactmerge.formats import layout as layout_module
from tests.checkpoints.cases import EVERY_TARGET, base_folder, open_base
from tests.checkpoints.common.base import rewrite, tensors_in

BASES = ["llama", "llama-tied", "llama-sharded", "gpt2", "gpt2-hub", "mixtral"]


def endings(layout):
    return {matrix.module.rpartition(".")[2] for matrix in layout.matrices}


@pytest.fixture
def llama(tmp_path):
    return shutil.copytree(base_folder("llama"), tmp_path / "base")


def edit_config(folder, **changes):
    config = json.loads((folder / "config.json").read_text()) | changes
    (folder / "config.json").write_text(json.dumps({key: value for key, value in config.items() if value is not None}))


def test_the_default_targets_are_the_linear_layers_but_the_head():
    projections = {"q_proj", "k_proj", "v_proj", "o_proj"}
    assert endings(open_base("llama", None)[1]) == projections | {"gate_proj", "up_proj", "down_proj"}
    assert endings(open_base("gpt2", None)[1]) == {"c_attn", "c_proj", "c_fc"}
    assert endings(open_base("mixtral", None)[1]) == projections


def test_published_gpt2_has_its_prefix_restored_and_is_tied_without_saying_so():
    checkpoint, layout = open_base("gpt2-hub", ["c_attn", "wte", "lm_head", "ln_f", "q_proj"])
    first = layout.matrices[0]
    assert (first.key, first.module) == ("h.0.attn.c_attn.weight", "transformer.h.0.attn.c_attn")
    assert (first.kind, first.rows, first.columns) == ("conv1d", 96, 32)
    assert endings(layout) == {"c_attn"}
    skipped = checkpoint.skipped(["c_attn", "wte", "lm_head", "ln_f", "q_proj"])
    causes = ["tied", "tied", "not a linear layer", "matches no layer"]
    assert all(cause in sentence for cause, sentence in zip(causes, skipped, strict=True))
    assert [(spec.module, spec.kind) for spec in checkpoint.layout(["wpe"]).matrices] == [
        ("transformer.wpe", "embedding")
    ]


@pytest.mark.parametrize(("targets", "cause"), [(["lm_head"], "tied"), (["proj"], "matches no layer.*q_proj")])
def test_targets_that_leave_nothing_are_refused(targets, cause):
    with pytest.raises(Refused, match=cause):
        open_base("llama-tied", targets)


def test_a_silent_config_is_tied_only_if_transformers_ties_it(llama, tmp_path):
    tied = shutil.copytree(base_folder("llama-tied"), tmp_path / "tied")
    for folder in (llama, tied):
        edit_config(folder, tie_word_embeddings=None)
    assert Checkpoint(llama).layout(None).tied == ()
    with pytest.raises(Refused, match=r"lm_head.weight, so each site would draw its own"):
        Checkpoint(tied)


def test_a_bare_file_is_a_model_and_its_layers_are_in_numeric_order(tmp_path):
    tensors = {f"layers.{n}.proj.weight": np.ones((4, 6), np.float16) for n in (10, 2, 1)}
    save_file(tensors | {"layers.1.mask": np.ones((4, 4), np.float32)}, tmp_path / "weights.safetensors")
    layout = Checkpoint(tmp_path).layout(None)
    assert [matrix.module for matrix in layout.matrices] == ["layers.1.proj", "layers.2.proj", "layers.10.proj"]


def test_a_bare_gpt2_file_is_still_known_to_be_transposed(tmp_path):
    shutil.copy(base_folder("gpt2-hub") / "model.safetensors", tmp_path)
    assert {matrix.kind for matrix in Checkpoint(tmp_path).layout(None).matrices} == {"conv1d"}


def test_only_the_config_and_tokenizer_travel_even_as_links_into_a_cache(llama, tmp_path):
    travelling = ["chat_template.jinja", "config.json", "merges.txt", "tokenizer.json"]
    for name in {*travelling, ".env", "pytorch_model.bin", "notes.txt", "train.json", "modeling.py"} - {"config.json"}:
        (llama / name).write_text("{}")
    (snapshot := tmp_path / "snapshot").mkdir()
    for path in llama.iterdir():
        (snapshot / path.name).symlink_to(path)
    assert [file.name for file in Checkpoint(snapshot).layout(None).files] == travelling


@pytest.mark.parametrize(
    ("damage", "cause"),
    [
        (lambda folder: (folder / "model.safetensors").rename(folder / "pytorch_model.bin"), "pickle.*save_pretrained"),
        (lambda folder: (folder / "model.safetensors").write_text("version https://git-lfs"), "git lfs pull"),
        (lambda folder: (folder / "model.safetensors").unlink(), "holds no model.safetensors"),
        (lambda folder: (folder / "model.safetensors").rename(folder / "m-00001-of-00002.safetensors"), "missing"),
        (lambda folder: (folder / "config.json").write_text("{"), "config.json is not valid"),
        (lambda folder: edit_config(folder, model_type="llama-99"), "does not know the model type 'llama-99'"),
        (lambda folder: edit_config(folder, intermediate_size=7), "shape that config.json gives"),
        (lambda folder: edit_config(folder, hidden_size="wide"), "cannot read config.json"),
        (lambda folder: edit_config(folder, quantization_config={"bits": 4}), "quantized"),
    ],
)
def test_a_folder_that_is_no_model_is_refused_with_the_cause(llama, damage, cause):
    damage(llama)
    with pytest.raises(Refused, match=cause):
        Checkpoint(llama)


def test_an_index_cannot_name_a_missing_file_or_one_outside_the_folder(tmp_path):
    folder = shutil.copytree(base_folder("llama-sharded"), tmp_path / "base")
    (folder / "model-00002-of-00003.safetensors").unlink()
    with pytest.raises(Refused, match="00002-of-00003"):
        Checkpoint(folder)
    (folder / "model.safetensors.index.json").write_text('{"weight_map": {"a": "../model.safetensors"}}')
    with pytest.raises(Refused, match=r"index\.json is not valid"):
        Checkpoint(folder)


def test_select_matches_whole_name_parts():
    _, layout = open_base("llama", None)
    assert [layout.matrices[i].module for i in select(layout, ["1.mlp.up_proj"])] == ["model.layers.1.mlp.up_proj"]
    with pytest.raises(Refused, match="up_proj"):
        select(layout, ["proj"])


@pytest.mark.parametrize("name", BASES)
@pytest.mark.parametrize("dtype", [None, "float64"])
def test_a_written_checkpoint_has_the_values_of_the_original(name, dtype, tmp_path, monkeypatch):
    monkeypatch.setattr(layout_module, "CHUNK_BYTES", 64)
    checkpoint, layout = open_base(name, ["q_proj", "c_proj", "wte"])
    rewrite(checkpoint, layout, tmp_path, dtype)
    original, written = tensors_in(base_folder(name)), tensors_in(tmp_path)
    assert written.keys() == original.keys()
    for key, values in original.items():
        assert written[key].dtype == (dtype or values.dtype)
        assert np.array_equal(written[key], values.astype(written[key].dtype))
    if dtype:
        assert json.loads((tmp_path / "config.json").read_text())["dtype"] == dtype
    else:
        assert {path.name: path.stat().st_size for path in tmp_path.iterdir()} == {
            file.name: file.size for file in plan(layout).files
        }


def test_narrowing_keeps_a_change_smaller_than_the_step_on_average(tmp_path):
    values = np.full((256, 256), 1 + 2**-10, np.float32)
    save_file({"a.weight": values, "fixed": values, "steps": np.arange(3)}, tmp_path / "model.safetensors")
    checkpoint = Checkpoint(tmp_path)
    rewrite(checkpoint, checkpoint.layout(EVERY_TARGET), tmp_path / "out", "bfloat16")
    written = tensors_in(tmp_path / "out")
    assert written.pop("steps").tolist() == [0, 1, 2]
    assert written["a.weight"].dtype == written["fixed"].dtype == BFLOAT16
    assert written["a.weight"].astype(np.float64).mean() - 1 == pytest.approx(2**-10, rel=0.05)
    assert np.array_equal(written["fixed"], values.astype(BFLOAT16))  # No round changes it, so it is only cast.


def test_a_value_too_large_for_float16_is_refused(tmp_path):
    save_file({"a.weight": np.full((2, 2), 1e6, np.float32)}, tmp_path / "model.safetensors")
    checkpoint = Checkpoint(tmp_path)
    with pytest.raises(Refused, match="too large for float16"):
        rewrite(checkpoint, checkpoint.layout(None), tmp_path / "out", "float16")


@pytest.mark.parametrize("dtype, size", [("C64", 8), ("F8_E8M0", 1), ("F8_E4M3FNUZ", 1), ("F8_E5M2FNUZ", 1)])
def test_a_buffer_of_a_rare_dtype_travels_unchanged(tmp_path, dtype, size):
    rows = {
        "up.weight": {"dtype": "F32", "shape": [2, 2], "data_offsets": [0, 16]},
        "table": {"dtype": dtype, "shape": [3], "data_offsets": [16, 16 + 3 * size]},
    }
    header = json.dumps(rows).encode()
    original = len(header).to_bytes(8, "little") + header + bytes(range(16 + 3 * size))
    (tmp_path / "model.safetensors").write_bytes(original)
    checkpoint = Checkpoint(tmp_path)
    rewrite(checkpoint, checkpoint.layout(None), tmp_path / "out")
    assert dict(deserialize((tmp_path / "out/model.safetensors").read_bytes())) == dict(deserialize(original))
