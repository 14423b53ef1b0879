"""A site gets code that a library may run unasked only if it says so."""

import subprocess
import tarfile
from contextlib import suppress

import pytest

from exactmerge import Refused, Site
from exactmerge.cli.main import run
from tests.train.architectures import tiny
from tests.train.common.companions import embedder, write
from tests.train.common.extras import curl
from tests.train.federation import Federation

__all__ = ["embedder"]


def test_a_pull_needs_consent_to_an_embedders_code(cluster, tmp_path, embedder):
    federation = Federation(cluster, tmp_path, embedder)
    pull = ["pull", "--rank", "2", "--out", str(tmp_path / "a"), "--url", cluster.url, "--token", federation.token("a")]
    assert run(pull) == 3
    with pytest.raises(Refused, match=r"'pooling\.py'.*trust_code"):
        Site(cluster.url, federation.token("a"), tmp_path / "a").fetch()
    assert not list((tmp_path / "a").rglob("*.py"))
    assert run([*pull, "--trust-code"]) == 0
    assert (tmp_path / "a/base/pooling.py").exists()


def test_an_archive_needs_consent_to_an_embedders_code(cluster, tmp_path, embedder):
    federation = Federation(cluster, tmp_path, embedder)
    with pytest.raises(subprocess.CalledProcessError):
        curl(federation, "a", "versions/0/pull.tar?rank=0", "-o", tmp_path / "answer")
    assert "trust_code=true" in (tmp_path / "answer").read_text()
    curl(federation, "a", "versions/0/pull.tar?rank=0&trust_code=true", "-o", tmp_path / "answer")


@pytest.mark.parametrize(
    ("step", "is_code"), [("acme/steps--pool.Own", True), ("sentence_transformers.Pooling", False)]
)
@pytest.mark.parametrize("router", [None, "router_config.json", "config.json"])
def test_code_that_a_step_names_in_another_repository_needs_consent_too(cluster, tmp_path, router, step, is_code):
    tiny("DistilBertModel").save_pretrained(folder := tmp_path / "embedder")
    write(folder, {"modules.json": [{"path": ""}, {"path": "1", "type": None if router else step}]})
    if router:
        write(folder, {f"1/{router}": {"types": {"query_0": step}, "structure": {"query": ["query_0"]}}})
    federation = Federation(cluster, tmp_path, folder)
    pull = ["pull", "--rank", "2", "--out", str(tmp_path / "a"), "--url", cluster.url, "--token", federation.token("a")]
    assert run(pull) == (3 if is_code else 0)
    assert (tmp_path / "a/base").exists() != is_code
    with suppress(subprocess.CalledProcessError):
        curl(federation, "a", "versions/0/pull.tar?rank=0", "-o", tmp_path / "answer")
    assert tarfile.is_tarfile(tmp_path / "answer") != is_code
    assert run([*pull, "--trust-code"]) == 0
