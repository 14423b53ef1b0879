"""A node that wakes with a deletion in hand must not delete the model after its restore."""

import pytest

from exactmerge import Unavailable
from exactmerge.client.admin.backup import back_up, restore
from tests.client.federation import Federation
from tests.ops.tools import request


def test_a_deletion_that_the_client_gave_up_cannot_reach_the_restored_model(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(nodes=1)
    federation = Federation(cluster, tmp_path)
    admin, model = federation.admin, federation.model
    model_id, ask, stranded = admin.model_status(model).id, admin.transport.ask, []

    async def strand(method, path, *more):
        if method != "DELETE":
            return await ask(method, path, *more)
        stranded.append(path)
        raise Unavailable("the node does not answer")

    back_up(admin, tmp_path / "backup")
    with monkeypatch.context() as patch, pytest.raises(Unavailable):
        patch.setattr(admin.transport, "ask", strand)
        admin.delete_model(model, model_id)
    admin.delete_model(model, model_id)
    restore(admin, tmp_path / "backup", [model_id])
    answer = request(cluster.url, "DELETE", stranded[0], cluster.admin_token, None, {}, cluster.ca)
    assert (answer.status, answer.json["code"]) == (409, "stale")
    assert admin.model_status(model).id == model_id
