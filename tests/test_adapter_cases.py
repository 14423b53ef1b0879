"""Every adapter that PEFT saved for the fixtures, through a running cluster."""

import aiohttp
import numpy as np
import pytest

from exactmerge import Admin, Refused, Site
from tests.checkpoints.cases import CASES, EVERY_TARGET, assert_names_the_cause, base_folder, copy_case, expected_change
from tests.checkpoints.common.base import tensors_in


async def push_with_python(url, token, model, folder):
    with Site(url, token, folder.parent / "work") as site:
        site.push(folder, examples=7, start=site.pull(rank=0))


async def push_as_a_form(url, token, model, folder):
    form = aiohttp.FormData()
    for field, path in (("config", folder / "adapter_config.json"), ("weights", next(folder.glob("adapter_model.*")))):
        form.add_field(field, path.read_bytes(), filename=path.name)
    route, headers = (
        f"{url}/v1/models/{model}/adapters?examples=7&version=0&rank=0",
        {"Authorization": f"Bearer {token}"},
    )
    async with aiohttp.request("POST", route, data=form, headers=headers) as response:
        answer = await response.json()
    if answer.get("outcome") == "refused":
        assert 400 <= response.status < 500
        raise Refused(answer["message"])
    assert response.status == 200, answer


@pytest.mark.parametrize("push", [push_with_python, push_as_a_form])
@pytest.mark.parametrize("name", CASES)
async def test_each_case_is_merged_as_peft_merges_it_or_refused_with_its_cause(name, push, cluster, tmp_path_factory):
    tmp_path = tmp_path_factory.mktemp("case")
    case, folder = CASES[name], copy_case(name, tmp_path / "upload")
    model = f"model-{list(CASES).index(name)}-{len(push.__name__)}"
    with Admin(cluster.url, cluster.admin_token) as admin:
        admin.create_model(model, base_folder(case["base"]), EVERY_TARGET, max_update=100)
        token = admin.add_site(model, "site")
        if "cause" in case:
            with pytest.raises(Refused) as refusal:
                await push(cluster.url, token, model, folder)
            assert_names_the_cause(name, str(refusal.value))
            assert admin.model_status(model).accepted == 0
            return
        await push(cluster.url, token, model, folder)
        admin.close_round(model, wait=True)
        admin.export(model, tmp_path / "merged", dtype="float64")
    original, merged, change = (
        tensors_in(base_folder(case["base"])),
        tensors_in(tmp_path / "merged"),
        expected_change(name),
    )
    assert merged.keys() == original.keys()
    for key, values in original.items():
        expected = change.get(key, 0.0)
        assert np.linalg.norm(merged[key] - values.astype(np.float64) - expected) <= 1e-6 * np.linalg.norm(expected), (
            key
        )
