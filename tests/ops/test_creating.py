"""Several chunks of a base in one request."""

import json

import numpy as np
import pytest
from safetensors.numpy import load_file, save_file

from exactmerge import Admin
from exactmerge.checkpoints.base import Checkpoint
from exactmerge.client.admin.creating import BATCH_BYTES, batches
from exactmerge.formats.api import NewModel
from exactmerge.formats.documents import encode
from exactmerge.formats.layout import CHUNK_BYTES, Chunk
from exactmerge.formats.pack import digest
from tests.client.federation import make_base
from tests.ops.tools import logs_of, request


def test_batches_cover_every_chunk_within_both_bounds():
    sizes = [1, 1, 1, 1, 3 * BATCH_BYTES, BATCH_BYTES - 1, 1, 1]
    chunks = [Chunk("file", "f", 0, size) for size in sizes]
    assert [list(batch) for batch in batches(chunks, 3)] == [[0, 1, 2], [3], [4], [5, 6], [7]]
    assert [list(batch) for batch in batches(chunks, 1)] == [[number] for number in range(len(sizes))]


@pytest.mark.parametrize("ledger", ["sqlite", "etcd"])
def test_many_small_tensors_of_which_some_are_equal_come_back_as_they_were(start_cluster, tmp_path, ledger):
    base, cluster = make_base(tmp_path / "base", width=24, layers=30), start_cluster(nodes=3, ledger=ledger)
    tensors = load_file(base / "model.safetensors")
    for layer in range(90):  # Their odd sizes leave what follows them unaligned.
        tensors[f"model.layers.{layer}.flags"] = np.full(3, layer % 4, np.uint8)
    save_file(tensors, base / "model.safetensors")
    admin = Admin([node.url for node in cluster.nodes], cluster.admin_token)
    admin.create_model("m", base)
    found = load_file(admin.export("m", tmp_path / "out").folder / "model.safetensors")
    assert {key: value.tobytes() for key, value in found.items()} == {k: v.tobytes() for k, v in tensors.items()}
    assert "Traceback" not in logs_of(cluster)


def test_a_batch_is_taken_whole_or_not_at_all_and_may_overlap_another(cluster, tmp_path):
    base = make_base(tmp_path / "base")
    tensors = load_file(base / "model.safetensors") | {"model.table": np.zeros(CHUNK_BYTES, np.uint8)}
    save_file(tensors, base / "model.safetensors")
    checkpoint = Checkpoint(base)
    layout = checkpoint.layout(None)
    chunks = [checkpoint.read(chunk) for chunk in layout.chunks()]

    def call(method, path, body=None):
        return request(cluster.url, method, f"/v1/models{path}", cluster.admin_token, body)

    def put(first, count, body=None, options=""):
        body = b"".join(chunks[first : first + count]) if body is None else body
        return call("PUT", f"/m/chunks/{first}?id={draft['id']}&count={count}{options}", body).status

    draft = call("POST", "", encode(NewModel("m", layout))).json
    assert put(0, 2, chunks[0]) == put(0, 0) == put(0, draft["together"] + 1, b"") == 400
    assert put(0, 2, chunks[0] + b"\xff" * len(chunks[1])) == 400  # NaN
    assert put(0, 2, options=f"&hash={digest(b'other')}") == 503
    assert put(len(chunks) - 1, 2) == 404
    assert put(0, len(chunks), b"") == 413
    assert f"{len(chunks)} chunks have not" in json.dumps(call("POST", f"/m/ready?id={draft['id']}").json)
    assert put(0, 2) == put(1, 3) == put(0, 2) == 204
    assert {put(number, 1) for number in range(4, len(chunks))} == {204}
    assert call("POST", f"/m/ready?id={draft['id']}").json["version"] == 0
