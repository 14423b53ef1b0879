"""Imported once by the process that runs are forked from. Sizes are scaled only in modules that are loaded by then."""

import importlib
import pkgutil

import exactmerge

PACKAGES = ("flow", "server", "client.http", "client.site", "client.admin")

for module in pkgutil.walk_packages(exactmerge.__path__, "exactmerge."):
    if module.name.removeprefix("exactmerge.").startswith(PACKAGES):
        importlib.import_module(module.name)
for name in ("numpy.ma", "tests.simulation.scenarios", "tests.simulation.seeds"):
    importlib.import_module(name)
