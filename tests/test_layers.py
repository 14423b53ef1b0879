"""The shape that docs/architecture.md describes."""

import ast
from pathlib import Path

import pytest

import exactmerge

PACKAGE = Path(exactmerge.__file__).parent
LAYERS = "errors limits failpoints durable loops arithmetic formats codec checkpoints ledger rounds wire store merger gateway node deploy client train bench demo cli"  # noqa: E501
ORDER = LAYERS.split()
WITHOUT_IO = {"arithmetic", "codec", "formats", "rounds"}
IO = {"os", "asyncio", "aiohttp", "socket", "pathlib", "time", "sqlite3", "subprocess", "shutil"}


def imports(layer):
    for path in [*PACKAGE.glob(f"{layer}.py"), *PACKAGE.glob(f"{layer}/**/*.py")]:
        for node in ast.walk(ast.parse(path.read_text())):
            if isinstance(node, ast.Import):
                yield from (alias.name.split(".") for alias in node.names)
            elif isinstance(node, ast.ImportFrom):
                yield from ([*node.module.split("."), alias.name] for alias in node.names)


def test_every_part_has_its_place():
    assert {path.stem for path in PACKAGE.iterdir() if not path.name.startswith(("_", "py."))} == set(ORDER)


@pytest.mark.parametrize("layer", ORDER)
def test_imports_run_one_way(layer):
    used = {name[1] for name in imports(layer) if name[0] == "exactmerge" and name[1:]}
    assert not used & set(ORDER[ORDER.index(layer) + 1 :])


@pytest.mark.parametrize("layer", sorted(WITHOUT_IO))
def test_arithmetic_and_rules_do_no_io(layer):
    assert not {name[0] for name in imports(layer)} & IO
