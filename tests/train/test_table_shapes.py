"""No unnamed cell leaves a table, however it was saved or damaged. EXACTMERGE_TABLE_CASES sets how many are tried."""

import json
import os
import re

import pytest

from exactmerge.cli.main import run
from tests.train import made_tables

CASES, PARTS = int(os.environ.get("EXACTMERGE_TABLE_CASES", 600)), 4


@pytest.mark.parametrize("part", range(PARTS))
def test_only_whole_named_cells_leave_and_a_sound_file_gives_them_all(tmp_path, capsys, part):
    source, out = tmp_path / "export", tmp_path / "out.jsonl"

    def convert(*options):
        out.unlink(missing_ok=True)
        code = run(["records", str(source), "--out", str(out), *options])
        told = "".join(capsys.readouterr()).replace(str(tmp_path), "")
        assert not made_tables.MARKER.search(told), seed
        return [] if code else [json.loads(line) for line in out.read_text().splitlines()], told

    for seed in range(part, CASES, PARTS):
        kind, table, data, options = made_tables.case(seed)
        source.write_bytes(data)
        if kind is not made_tables.sound:
            records, _ = convert(*options, "--skip-bad")
            assert all(record in table.records for record in records), seed
            continue
        records, told = convert(*options)
        if table.above and not table.has_ids and re.search("--header-line", told):  # Words look like a header.
            records, told = convert(*options, "--header-line", str(len(table.above) + 1))
        assert records == table.records, (seed, told)
