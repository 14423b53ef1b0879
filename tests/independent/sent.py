"""What the sites sent in a round, as the cluster holds it. Only here does the check use the product's reader."""

import json

import numpy as np

from exactmerge.client.http.versions import get_origin, get_version
from exactmerge.codec.shard import heads_in
from exactmerge.codec.upload import read_record
from exactmerge.formats.pack import Header
from exactmerge.formats.upload import parse_record, records_in


def _as_auditor(load):
    return {"Authorization": f"Bearer {load.auditor_token}"}


def read_uploads(load, receipts, event):
    """Records the factors of each rounded upload by key, with the scale in B, and how many records were int8."""
    admin, number, line = load.admin, event["version"], next(load.lines)
    before = admin.run(get_version(admin.transport, load.model, number - 1))
    layout = admin.run(get_origin(admin.transport, before.manifest)).layout
    data = line.ask(f"{load.path}/versions/{number - 1}/head")
    pieces = [(data[s.offset : s.offset + s.size], layout.shards[s.item]) for s in before.spans("head") if s.size]
    heads = [head for piece in pieces for head in heads_in(*piece)]
    parts = list(range(1, len(layout.parts) + 1))
    event.update(tensors={}, int8=0)
    for receipt in receipts:
        path = f"{load.path}/rounds/{number}/uploads/{receipt['upload']}/pack?parts={','.join(map(str, parts))}"
        pack = memoryview(line.ask(path, headers=_as_auditor(load)))
        header, found = Header.parse(pack, receipt["upload"]), event["tensors"].setdefault(receipt["examples"], {})
        bundles = enumerate(header.split(pack[len(header.raw) :], parts), 1)
        for matrix, record in (each for part, one in bundles for each in records_in(one, layout, part).items()):
            spec = layout.matrices[matrix]
            if spec.kind != "whole" and (factors := read_record(record, layout, matrix, heads[matrix])):
                found[spec.key] = factors.scale * factors.b.astype(np.float64), factors.a.astype(np.float64)
                event["int8"] += getattr(parse_record(record, layout, matrix), "units", None) is not None


def read_sizes(load, event):
    """Records each counted upload's bytes, as it is stored, and whether it was rounded."""
    number, line = event["version"], next(load.lines)
    event["sizes"] = []
    for receipt in json.loads(line.ask(f"{load.path}/versions/{number}/receipts"))["counted"]:
        pack = line.ask(
            f"{load.path}/rounds/{number}/uploads/{receipt['upload']}/pack?parts=0", headers=_as_auditor(load)
        )
        event["sizes"].append(
            (sum(Header.parse(memoryview(pack), receipt["upload"]).sizes), bool(receipt["rounding_error"]))
        )
