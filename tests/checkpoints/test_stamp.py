import json
import subprocess
from dataclasses import replace

import numpy as np
import pytest
import torch
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st
from peft import AutoPeftModelForCausalLM, PeftModel
from transformers import AutoModelForCausalLM

from exactmerge import Refused
from exactmerge.checkpoints.base import select
from exactmerge.checkpoints.peft import starting
from exactmerge.checkpoints.peft.adapter import read_adapter, stamp_of
from exactmerge.checkpoints.peft.stamp import Stamp
from tests.checkpoints.cases import base_folder, open_base
from tests.checkpoints.common.base import rewrite

START = Stamp("0123456789abcdef", 7, "ab" * 32, 4, (0, 1, 2))


def write_adapter(folder, layout, stamp, revision, base="", rslora=False):
    generator, factors = np.random.default_rng(0), {}
    for matrix in stamp.matrices:
        shapes = (layout.matrices[matrix].rows, stamp.rank), (stamp.rank, layout.matrices[matrix].columns)
        factors[matrix] = tuple(generator.standard_normal(shape, np.float32) for shape in shapes)
    config = starting.adapter_config(layout, stamp, starting.default_alpha(stamp.rank, rslora), rslora, str(base))
    folder.mkdir()
    (folder / "adapter_config.json").write_text(json.dumps(config | {"revision": revision}))
    (folder / "adapter_model.safetensors").write_bytes(b"".join(starting.adapter_file(layout, factors)))
    return factors


@settings(derandomize=True, deadline=None, suppress_health_check=[HealthCheck.too_slow])  # A stall is no failure.
@given(st.sets(st.integers(0, 4095), max_size=40))
def test_a_stamp_survives_as_text(matrices):
    stamp = replace(START, matrices=tuple(matrices))
    assert Stamp.parse(stamp.text()) == stamp


def test_a_stamp_is_short_and_a_valid_branch_name():
    text = replace(START, matrices=tuple(i for i in range(560) if i % 7 in (4, 6))).text()
    assert len(text) < 120
    assert subprocess.run(["git", "check-ref-format", "--allow-onelevel", text]).returncode == 0


def test_the_default_scale_is_a_power_of_two_that_falls_with_the_root_of_the_rank():
    for rank in range(1, 257):
        (scale,) = {starting.scale(rank, starting.default_alpha(rank, rslora), rslora) for rslora in (False, True)}
        assert scale == (2 if rank <= 16 else 1 if rank <= 64 else 0.5)


@pytest.mark.parametrize(
    ("revision", "rank", "start", "cause", "passes_if_assumed"),
    [
        (None, 4, START, "no stamp", True),
        ("main", 4, START, "no stamp", True),
        (replace(START, rank=8).text(), 8, START, "rank 8, not 4", False),
        (START.text(), 4, replace(START, rank=0), "rank 4, not 0", False),
        (START.text(), 8, START, "factors have rank 8", True),
        (replace(START, matrices=(0, 1)).text(), 4, START, "other targets", False),
        (replace(START, version=6).text(), 4, START, "version 6.*version 7", False),
        (replace(START, version=6).text(), 4, replace(START, rank=0), "version 6.*version 7", False),
        (replace(START, manifest="cd" * 32).text(), 4, START, "another history", False),
        (replace(START, model_id="f" * 16).text(), 4, START, "another model", False),
        (START.text()[:30], 4, START, "damaged", False),
    ],
)
def test_a_wrong_start_is_refused(revision, rank, start, cause, passes_if_assumed, tmp_path):
    _, layout = open_base("llama")
    write_adapter(folder := tmp_path / "adapter", layout, replace(START, rank=rank), revision)
    for assume_start in (False,) if passes_if_assumed else (False, True):
        with pytest.raises(Refused, match=cause) as refusal:
            read_adapter(folder, layout, start, None, None, assume_start)
        assert refusal.value.code == "wrong_start"
    if passes_if_assumed:
        adapter = read_adapter(folder, layout, start, None, None, assume_start=True)
        assert not adapter.stamped
        assert [factors.start_rank for factors in adapter.records if factors] == [start.rank] * 3


def test_a_fresh_adapter_needs_no_stamp_at_rank_zero(tmp_path):
    checkpoint, layout = open_base("llama")
    write_adapter(tmp_path / "adapter", layout, START, None)
    adapter = read_adapter(
        tmp_path / "adapter", layout, replace(START, rank=0), lambda at: checkpoint.matrix(layout.matrices[at]), None
    )
    assert [factors.start_rank for factors in adapter.records if factors] == [0, 0, 0]
    assert not adapter.stamped


@pytest.mark.parametrize(
    ("base", "targets", "rslora"),
    [
        ("llama", None, False),
        ("llama-sharded", ["q_proj", "layers.1.mlp.up_proj"], True),
        ("gpt2", ["attn.c_proj", "wte", "lm_head"], False),
        ("gpt2-hub", None, False),
        ("mixtral", None, False),
    ],
)
def test_peft_loads_what_is_written_and_keeps_the_stamp(base, targets, rslora, tmp_path):
    checkpoint, layout = open_base(base)
    stamp = replace(START, rank=24, matrices=tuple(select(layout, targets)))
    rewrite(checkpoint, layout, tmp_path / "base")
    factors = write_adapter(tmp_path / "adapter", layout, stamp, stamp.text(), tmp_path / "base", rslora)

    model = AutoPeftModelForCausalLM.from_pretrained(tmp_path / "adapter", is_trainable=True, dtype=torch.float64)
    model.float().save_pretrained(tmp_path / "saved")
    assert stamp_of(tmp_path / "saved", layout) == stamp
    adapter = read_adapter(
        tmp_path / "saved", layout, stamp, lambda i: checkpoint.matrix(layout.matrices[i]), checkpoint.tensor
    )
    assert adapter.stamped
    np.testing.assert_equal({i: (read.b, read.a) for i, read in enumerate(adapter.records) if read}, factors)

    original = AutoModelForCausalLM.from_pretrained(base_folder(base), dtype=torch.float64)
    merged = PeftModel.from_pretrained(original, tmp_path / "adapter").merge_and_unload()
    for matrix, (b, a) in factors.items():
        spec = layout.matrices[matrix]
        assert adapter.records[matrix].start_rank == min(24, spec.rows, spec.columns)
        weight = merged.get_submodule(spec.module).weight.detach().numpy()
        expected = checkpoint.matrix(spec).astype(np.float64) + b.astype(np.float64) @ a  # The scale is 1.
        np.testing.assert_allclose(weight.T if spec.transposed else weight, expected, atol=1e-10)
