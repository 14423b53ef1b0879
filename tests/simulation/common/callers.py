"""Models of a given shape, and callers that fetch their files by plain HTTP."""

import aiohttp
import ml_dtypes
import numpy as np
from safetensors.numpy import save_file

from exactmerge.flow.memory import LEAST_BYTES
from tests.simulation.network import Connector
from tests.simulation.world import FREE, Hardware


def add_small_node(cluster, up=Hardware.up, **settings):
    return cluster.add_nodes(1, Hardware(memory_bytes=LEAST_BYTES, up=up), copies=1, **settings)[0]


def create(cluster, name, shape, matrices=1, sites=1, frozen=(16, 16), **options):
    """Returns the sites' tokens."""
    shapes = {f"model.layers.{number}.q_proj.weight": shape for number in range(matrices)}
    shapes["model.embed_tokens.weight"] = frozen
    random = np.random.default_rng(0)
    tensors = {key: random.normal(0, 0.02, each).astype(ml_dtypes.bfloat16) for key, each in shapes.items()}
    (base := cluster.folder / f"{name}-base").mkdir()
    (base / "config.json").write_text('{"tie_word_embeddings": false}')
    save_file(tensors, base / "model.safetensors")
    (admin := cluster.admin()).create_model(name, base, ["q_proj"], min_sites=1, max_rank=4, **options)
    return list(admin.add_sites(name, [f"site{number}" for number in range(sites)]).values())


def fetch(cluster, path, token, link=FREE, node=0):
    """Begins it on a machine of its own. Its thread ends with the status, or with "cut"."""

    async def get():
        url, headers = f"{cluster.urls[node]}/v1/models/{path}", {"Authorization": f"Bearer {token}"}
        async with (
            aiohttp.ClientSession(connector=Connector(cluster.network), timeout=aiohttp.ClientTimeout()) as session,
            session.get(url, headers=headers) as answer,
        ):
            try:
                while await answer.content.readany():
                    pass
            except aiohttp.ClientPayloadError:
                return "cut"
            return answer.status

    return cluster.client("caller", link).start(lambda: cluster.world.wait_for(get()))


def outcome(thread):
    thread.join()
    return thread.done.result()
