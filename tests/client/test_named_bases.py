"""The base that a trainer's folder names, wherever it names it."""

import json
import shutil
import struct

import numpy as np
import pytest
from safetensors.numpy import load_file, save_file

from exactmerge import Refused
from tests.checkpoints.packers import FORMATS
from tests.client.federation import CONFIG, WEIGHTS


def card(folder, base):
    (folder / "README.md").write_text(f"---\nbase_model: {base}\nlibrary_name: peft\n---\n")
    return folder


def copy_of(base, folder, change):
    shutil.copytree(base, folder, dirs_exist_ok=True)
    weights = load_file(base / "model.safetensors")
    save_file({key: change(values) for key, values in weights.items()}, folder / "model.safetensors")
    return folder


def test_a_fresh_adapter_with_no_card_names_its_base_in_its_config(federation):
    def naming(base):
        trained = federation.train(start, fresh_rank=2)
        config = json.loads((trained / CONFIG).read_text()) | {"base_model_name_or_path": str(base)}
        (trained / CONFIG).write_text(json.dumps(config))
        return trained

    federation.advance()
    start = (site := federation.site()).pull(rank=0)
    with pytest.raises(Refused, match=f"{CONFIG} shows that it was trained on"):
        site.push(naming(federation.base), examples=1)
    assert site.push(naming(start.base), examples=1).round == 2


def test_an_adapter_with_a_name_has_its_card_one_folder_further_out(federation):
    federation.advance()
    start = (site := federation.site()).pull(rank=4)
    trained = shutil.copytree(federation.train(start), federation.folder / "out/clinic", copy_function=shutil.copy)
    card(trained.parent, federation.base)
    with pytest.raises(Refused, match=r"README\.md shows that it was trained on"):
        site.push(trained, examples=1)
    card(trained.parent, shutil.copytree(start.base, federation.folder / "copy"))
    assert site.push(trained, examples=1).round == 2


def test_a_relative_path_is_compared_from_any_directory(federation):
    federation.advance(step=1e-2)
    start = (site := federation.site()).pull(rank=2)
    shutil.copytree(federation.base, federation.folder / "models/llama")
    with pytest.raises(Refused, match="is not the pulled one"):
        site.push(card(federation.train(start), "models/llama"), examples=1)


def test_a_quantized_copy_must_be_made_after_the_first_pull_of_its_version(federation):
    def quantize():
        return copy_of(start.base, federation.folder / "kept", lambda values: (values * 100).astype(np.int8))

    start = (site := federation.site()).pull(rank=4)
    site.push(card(federation.train(start), kept := quantize()), examples=1)
    federation.close()
    start = site.pull(rank=4)
    with pytest.raises(Refused, match="written before this version was pulled"):
        site.push(card(federation.train(start), kept), examples=1)
    quantize()
    assert site.push(card(federation.train(site.pull(rank=4)), kept), examples=1).round == 2


def test_in_the_first_round_another_base_is_refused_and_a_more_precise_one_is_not(federation):
    def scaled(times):
        return copy_of(start.base, federation.folder / "copy", lambda values: values.astype(np.float32) * times)

    start = (site := federation.site()).pull(rank=4)
    with pytest.raises(Refused, match="is not the pulled one"):
        site.push(card(federation.train(start), scaled(0.95)), examples=1)
    assert site.push(card(federation.train(start), scaled(1.002)), examples=1).round == 1


def test_in_the_first_round_a_converted_adapter_may_name_the_residual_that_it_was_trained_on(federation):
    start = (site := federation.site()).pull(rank=0)
    trained, module = federation.train(start, step=0.01, fresh_rank=8), "model.layers.0.self_attn.q_proj"
    b, a = (load_file(trained / WEIGHTS)[f"base_model.model.{module}.lora_{side}.weight"] for side in "BA")

    def residual(taken_out):
        weights = load_file(start.base / "model.safetensors")
        weights[f"{module}.weight"] = weights[f"{module}.weight"].astype(np.float32) - taken_out
        save_file(weights, federation.base / "model.safetensors")
        return federation.base

    with pytest.raises(Refused, match="is not the pulled one"):
        site.push(card(trained, residual(b[:, :4] @ a[:4])), examples=1)
    assert site.push(card(trained, residual(-b[:, 4:] @ a[4:])), examples=1).round == 1


def test_a_copy_that_was_quantized_anew_from_the_original_is_refused(federation):
    federation.advance(step=1e-2)
    start = (site := federation.site()).pull(rank=0)
    kept = copy_of(federation.base, federation.folder / "kept", lambda values: (values * 100).astype(np.int8))
    with pytest.raises(Refused, match="quantized from earlier weights"):
        site.push(card(federation.train(start, fresh_rank=2), kept), examples=1)
    copy_of(start.base, kept, lambda values: (values * 100).astype(np.int8))
    assert site.push(card(federation.train(start, fresh_rank=2), kept), examples=1).round == 2


def test_a_copy_that_is_stale_in_one_inner_matrix_is_refused(federation):
    federation.advance(step=1e-2)
    start = (site := federation.site()).pull(rank=0)
    copy, key = shutil.copytree(start.base, federation.folder / "copy"), "model.layers.1.self_attn.q_proj.weight"
    stale = load_file(copy / "model.safetensors") | {key: load_file(federation.base / "model.safetensors")[key]}
    save_file(stale, copy / "model.safetensors")
    with pytest.raises(Refused, match="it was trained on"):
        site.push(card(federation.train(start, fresh_rank=2), copy), examples=1)


def packed_copy(base, folder, kind):
    tensors = load_file(base / "model.safetensors")
    for key in [key for key in tensors if "_proj" in key]:
        parts = FORMATS[kind](tensors.pop(key).astype(np.float32))
        tensors |= {key.removesuffix("weight") + name: np.ascontiguousarray(part) for name, part in parts.items()}
    folder.mkdir(exist_ok=True)
    save_file(tensors, folder / "model.safetensors")
    return folder


@pytest.mark.parametrize("kind", ["gptq", "awq", "compressed"])
def test_a_packed_copy_must_be_made_from_the_start_and_after_its_pull(federation, kind):
    site, kept = federation.site(), federation.folder / "kept"
    packed_copy(federation.base, kept, kind)
    federation.advance(step=1e-2)
    start = site.pull(rank=0)
    for _ in range(2):
        with pytest.raises(Refused, match="quantized from earlier weights"):
            site.push(card(federation.train(start, fresh_rank=2), kept), examples=1)
        packed_copy(federation.base, kept, kind)
    assert site.push(card(federation.train(start, fresh_rank=2), packed_copy(start.base, kept, kind)), examples=1)
    federation.advance()
    with pytest.raises(Refused, match="written before this version was pulled"):
        site.push(card(federation.train(site.pull(rank=0), fresh_rank=2), kept), examples=1)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it is within rounding's noise of the start")
def test_a_copy_that_was_packed_anew_from_a_source_one_small_round_behind_is_refused(federation):
    federation.advance(step=1e-2)
    source = shutil.copytree(federation.site(folder="elsewhere").pull(rank=0).base, federation.folder / "source")
    federation.advance(step=1e-4)
    start = (site := federation.site()).pull(rank=0)
    trained = card(federation.train(start, fresh_rank=2), packed_copy(source, federation.folder / "kept", "gptq"))
    with pytest.raises(Refused):
        site.push(trained, examples=1)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="GGUF is not read, so only its age tells")
def test_a_gguf_copy_that_was_made_anew_from_the_original_is_refused(federation):
    federation.advance(step=1e-2)
    start = (site := federation.site()).pull(rank=0)
    name, stale = b"blk.0.attn_v.weight", load_file(federation.base / "model.safetensors")
    values = stale["model.layers.0.self_attn.v_proj.weight"].astype("<f4")
    header = struct.pack(f"<4sIQQQ{len(name)}sIQQIQ", b"GGUF", 3, 1, 0, len(name), name, 2, *values.T.shape, 0, 0)
    (kept := federation.folder / "kept").mkdir()
    (kept / "model.gguf").write_bytes(header + bytes(-len(header) % 32) + values.tobytes())
    with pytest.raises(Refused):
        site.push(card(federation.train(start, fresh_rank=2), kept), examples=1)
