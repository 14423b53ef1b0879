import numpy as np
import pytest

from exactmerge import Refused
from exactmerge.arithmetic.bounds import check_factors
from exactmerge.checkpoints.peft.adapter import read_adapter
from tests.checkpoints.cases import CASES, assert_names_the_cause, copy_case, expected_change, open_base


def change_made_by(folder, base):
    checkpoint, layout = open_base(base)
    adapter = read_adapter(folder, layout, None, lambda i: checkpoint.matrix(layout.matrices[i]), checkpoint.tensor)
    change = {}
    for spec, factors in zip(layout.matrices, adapter.records, strict=True):
        if factors:
            check_factors(factors, spec.module, 1e6, 0.0)
            product = factors.scale * factors.b.astype(np.float64) @ factors.a.astype(np.float64)
            change[spec.key] = product.T if spec.transposed else product
    return change


@pytest.mark.parametrize("name", CASES)
def test_each_case_is_read_as_peft_merges_it_or_refused_with_its_cause(name, tmp_path):
    folder = copy_case(name, tmp_path / "upload")
    if "cause" in CASES[name]:
        with pytest.raises(Refused) as refusal:
            change_made_by(folder, CASES[name]["base"])
        assert_names_the_cause(name, str(refusal.value))
        return
    change, expected = change_made_by(folder, CASES[name]["base"]), expected_change(name)
    assert change.keys() == expected.keys()
    for key, values in expected.items():
        np.testing.assert_allclose(change[key], values, rtol=0, atol=1e-12)
