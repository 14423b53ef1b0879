import re
import shutil
from types import SimpleNamespace

import numpy as np
import pytest
from safetensors.numpy import load_file, save_file

from exactmerge.client.http.trial import try_upload
from exactmerge.client.site.check import check
from exactmerge.client.site.timing import upload_bytes
from exactmerge.deploy.ports import take_ports
from exactmerge.errors import ExactMergeError
from tests.client.federation import WEIGHTS, Federation


def failures(*arguments, **options):
    return {item.check: item.message for item in check(*arguments, **options) if item.state == "failed"}


def test_a_sound_site_passes_and_uploads_nothing(start_cluster, tmp_path, command):
    cluster = start_cluster(nodes=1, tls=True)
    federation = Federation(cluster, tmp_path)
    trained, token = federation.train(federation.site("a").pull(rank=4)), federation.tokens["a"]
    for workspace in ("a", "never-pulled"):
        report = command(cluster, "check", trained, "--from", tmp_path / workspace, "--json", "--token", token)
        assert [(item["check"], item["state"]) for item in report["findings"]] == [
            (name, "ok") for name in ("link", "certificate", "token", "download", "upload", "time", "disk", "adapter")
        ]
    assert federation.admin.model_status(federation.model).accepted == 0
    assert "--ca" in failures(cluster.url, token)["certificate"]
    assert "admin's token" in command(cluster, "check", code=1)


def test_it_says_how_much_of_a_round_a_link_and_a_rank_leave(federation, tmp_path, monkeypatch):
    layout = federation.site("a").fetch().layout
    federation.admin.set_policy(federation.model, round_every_s=1200)

    async def slowly(*arguments):  # A push takes 90 s for each rank.
        return (await try_upload(*arguments))[0], upload_bytes(layout, 1, range(len(layout.matrices)), 0) / 90

    monkeypatch.setattr("exactmerge.client.site.check.try_upload", slowly)
    for rank, state, words in [(1, "ok", "leaves 17m"), (8, "warning", "rank 5 would"), (16, "failed", "nothing")]:
        found = {item.check: item for item in check(federation.urls, federation.tokens["a"], None, tmp_path, rank=rank)}
        assert (found["time"].state, words in found["time"].message) == (state, True), found["time"]


def test_it_names_the_address_that_is_down_and_goes_on(federation, tmp_path):
    federation.site("a")
    dead = f"http://127.0.0.1:{take_ports(1)[0]}"
    findings = list(check([dead, federation.urls[0]], federation.tokens["a"], workspace=tmp_path))
    assert [(item.check, dead in item.message) for item in findings if item.state == "failed"] == [("link", True)]
    assert findings[-1].check == "disk"


def test_it_asks_for_the_disk_space_that_a_pull_does(federation, tmp_path, monkeypatch):
    site = federation.site("a")
    for rank in (4, 8):  # A first pull, and a later one.
        with monkeypatch.context() as patch:
            patch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=1000))
            checked = failures(federation.urls, federation.tokens["a"], workspace=tmp_path / "a")["disk"]
            with pytest.raises(ExactMergeError) as pulled:
                site.pull(rank=rank)
        assert re.search(r"needs \S+ \S+", checked)[0] in str(pulled.value)
        site.pull(rank=rank)


def test_it_finds_a_full_disk_and_a_revoked_token(federation, tmp_path, monkeypatch):
    federation.site("a")
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=1000))
    assert "free some space" in failures(federation.urls, federation.tokens["a"], workspace=tmp_path)["disk"]
    federation.admin.revoke_token(federation.model, "a")
    assert "ask the admin" in failures(federation.urls, federation.tokens["a"])["token"]
    assert "copy it again" in failures(federation.urls, "two words")["token"]


@pytest.mark.parametrize(
    ("fault", "cause"), [("nan", "NaN"), ("missing", "nowhere"), ("late", "pull again"), ("large", "max_update")]
)
def test_it_says_what_is_wrong_with_an_adapter(federation, tmp_path, fault, cause):
    trained = federation.train(federation.site("a").pull(rank=4))
    if fault == "nan":
        save_file({key: value * np.nan for key, value in load_file(trained / WEIGHTS).items()}, trained / WEIGHTS)
    elif fault == "large":
        federation.admin.set_policy(federation.model, max_update=1e-6)
    elif fault == "late":
        federation.advance()
    adapter = tmp_path / "nowhere" if fault == "missing" else trained
    assert cause in failures(federation.urls, federation.tokens["a"], None, tmp_path / "a", adapter)["adapter"]
