"""The shape that docs/architecture.md describes."""

import ast
from graphlib import TopologicalSorter
from pathlib import Path

import pytest

import exactmerge

PACKAGE = Path(exactmerge.__file__).parent
LAYERS = "errors hub limits failpoints durable machine loops arithmetic formats codec checkpoints verify flow rounds wire server.files server.parcels server.workers server.host server.asyncio_tools server.batching server.ledger server.replica server.store server.merger server.dashboard server.gateway server.node deploy client recovery train simulate bench demo cli"  # noqa: E501
ORDER = LAYERS.split()
WITHOUT_IO = {"arithmetic", "codec", "formats", "flow", "rounds", "server.dashboard"}
IO = {"os", "asyncio", "aiohttp", "socket", "pathlib", "time", "sqlite3", "subprocess", "shutil"}


def imports(layer):
    place = layer.replace(".", "/")
    for path in [*PACKAGE.glob(f"{place}.py"), *PACKAGE.glob(f"{place}/**/*.py")]:
        yield from imports_in(path)


def imports_in(path):
    for node in ast.walk(ast.parse(path.read_text())):
        if isinstance(node, ast.Import):
            yield from (alias.name.split(".") for alias in node.names)
        elif isinstance(node, ast.ImportFrom):
            yield from ([*node.module.split("."), alias.name] for alias in node.names)


def test_every_part_has_its_place():
    def parts(folder):
        return {path.stem for path in folder.iterdir() if not path.name.startswith(("_", "py."))}

    assert parts(PACKAGE) - {"server"} | {f"server.{part}" for part in parts(PACKAGE / "server")} == set(ORDER)


@pytest.mark.parametrize("layer", ORDER)
def test_imports_run_one_way(layer):
    used = {".".join(name[1:end]) for name in imports(layer) if name[0] == "exactmerge" for end in (2, 3)}
    assert not used & set(ORDER[ORDER.index(layer) + 1 :])


@pytest.mark.parametrize("layer", sorted(WITHOUT_IO))
def test_arithmetic_and_rules_do_no_io(layer):
    assert not {name[0] for name in imports(layer)} & IO


@pytest.mark.parametrize("layer", ["client", "train"])
def test_what_runs_at_a_site_needs_nothing_of_a_node(layer):
    assert not {name[1] for name in imports(layer) if name[0] == "exactmerge"} & {"server", "deploy"}


def test_tests_import_from_support_modules_and_not_from_each_other():
    names = {".".join(name) for path in Path(__file__).parent.rglob("*.py") for name in imports_in(path)}
    assert not {name for name in names if name.startswith("tests.") and ".test_" in name}


def test_no_modules_import_each_other():
    """An import inside a function or a package's `__init__` counts too."""
    paths = {".".join(path.relative_to(PACKAGE.parent).with_suffix("").parts): path for path in PACKAGE.rglob("*.py")}
    paths = {module.removesuffix(".__init__"): path for module, path in paths.items()}

    def module_of(name):
        return ".".join(name if ".".join(name) in paths else name[:-1])

    graph = {module: set(map(module_of, imports_in(path))) & paths.keys() for module, path in paths.items()}
    assert set(TopologicalSorter(graph).static_order()) == paths.keys()  # It raises an error that lists the cycle.
