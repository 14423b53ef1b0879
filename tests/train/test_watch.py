import pytest
import torch

from exactmerge.train.model import watch


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float32, torch.int8])
def test_a_hash_shows_changes_that_would_cancel_in_a_plain_sum(dtype, monkeypatch):
    tensor = torch.arange(100_004).remainder(97).add(1).to(dtype)[1:]
    negated, swapped, last = tensor.clone(), tensor.clone(), tensor.clone()
    negated[[3, 7]] *= -1
    swapped[[0, 4]] = swapped[[4, 0]]
    last[-1] = 0
    hashes = [watch.hash_of(each) for each in (tensor, negated, swapped, last)]
    assert len(set(hashes)) == 4
    monkeypatch.setattr(watch, "CPU_STEP_ENTRIES", 4 * watch.ROW_WORDS)  # Each device has steps of its own.
    assert watch.hash_of(tensor.clone()) == hashes[0]
