"""Open bugs of a site's pulls and pushes."""

import os
import subprocess
import sys

import ml_dtypes
import pytest
from safetensors.numpy import load_file, save_file

from exactmerge import ExactMergeError, Refused, Unavailable
from tests.client.federation import WEIGHTS, Federation, distance, weights, with_adapter


@pytest.fixture
def federation(start_cluster, tmp_path):
    """With one node, no lag between nodes can hide a bug."""
    return Federation(start_cluster(nodes=1), tmp_path, max_rank=16)


def taken_over(federation):
    federation.admin.create_model("next", federation.base)
    federation.admin.take_over_sites("next", federation.model)


@pytest.mark.xfail(strict=True, raises=Unavailable, reason="a push that is refused as paused leaves its pull as done")
def test_a_site_that_is_resumed_in_the_same_round_waits_for_no_later_one(federation):
    trained = federation.train((site := federation.site()).pull(rank=4))
    federation.admin.pause_site(federation.model, "a")
    with pytest.raises(Refused, match="paused"):
        site.push(trained, 1)
    federation.admin.resume_site(federation.model, "a")
    assert site.pull(rank=4, wait=True, timeout=0.1).version == 0


@pytest.mark.xfail(strict=True, raises=Refused, reason="a pull of a named version asks the old model directly")
def test_a_pull_of_a_named_version_follows_a_take_over(federation):
    federation.site().pull(rank=0, version=0)
    taken_over(federation)
    assert (site := federation.site()).pull(rank=0, version=0).version == 0 and site.model == "next"


@pytest.mark.xfail(strict=True, raises=ExactMergeError, reason="the receipts are deleted with their model")
def test_a_site_gets_its_receipt_from_a_model_that_it_has_left_and_that_is_deleted(federation):
    trained = federation.train((site := federation.site()).pull(rank=4))
    receipt = site.push(trained, 1)
    federation.close()
    taken_over(federation)
    federation.admin.delete_model(federation.model, federation.admin.model_status(federation.model).id)
    (site := federation.site(folder="new")).pull(rank=4)
    assert site.push(trained, 1) == receipt


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the change is counted from the start before its cast")
def test_factors_that_were_cast_to_bfloat16_bring_only_their_training_into_the_version(federation):
    def cast(adapter):
        factors = load_file(adapter / WEIGHTS)
        save_file({key: each.astype(ml_dtypes.bfloat16) for key, each in factors.items()}, adapter / WEIGHTS)
        return with_adapter(start.base, adapter)

    def change(old, new):
        return {key: new[key] - old[key] for key in old if "proj" in key}

    federation.advance(step=1e-2)
    before = weights(federation.export(dtype="float64"))
    trained = federation.train(start := (site := federation.site()).pull(rank=4, alpha=6))
    learnt = change(cast(federation.train(start, step=0)), cast(trained))
    site.push(trained, 1)
    federation.close()
    assert distance(change(before, weights(federation.export(dtype="float64"))), learnt) < 1e-4


MOUNT = """mount -t tmpfs tmpfs . && cd "$PWD" && mkdir lower upper work disk &&
mount -t overlay overlay -o lowerdir=lower,upperdir=upper,workdir=work disk || exit 77; exec "$@"
"""
MAP = """
import ctypes, mmap, os, pathlib
from exactmerge.client.files import may_be_written

(path := pathlib.Path("disk/weights")).write_bytes(bytes(8))
descriptor, libc = os.open(path, os.O_RDWR), ctypes.CDLL(None)
size, offset = ctypes.c_size_t(8), ctypes.c_long(0)
assert libc.mmap(None, size, mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, offset) != -1
os.close(descriptor)  # as torch.from_file does
print(may_be_written(path))
"""


@pytest.mark.skipif(sys.platform != "linux" or os.geteuid() != 0, reason="mounting takes root")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="overlayfs grants a lease beside a writable map")
def test_a_pull_sees_that_a_file_on_overlayfs_is_mapped_for_writing(tmp_path):
    words = ["unshare", "--mount", "sh", "-c", MOUNT, "-", sys.executable, "-c", MAP]
    done = subprocess.run(words, cwd=tmp_path, stdout=subprocess.PIPE, text=True)
    if done.returncode == 77:
        pytest.skip("this machine mounts no overlayfs")
    done.check_returncode()
    assert done.stdout.split() == ["True"]
