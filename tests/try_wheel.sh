#!/usr/bin/env bash
# Usage: tests/try_wheel.sh PYTHON WHEEL
# Installs the wheel where no compiler can be found, and runs nodes, sites and an admin from it.
set -euo pipefail
python=$(realpath "$1") wheel=$(realpath "$2") scratch=$(mktemp -d)
trap '/bin/rm -rf "$scratch"' EXIT
cd "$(dirname "$0")/.."
"$python" -m venv "$scratch/venv"
unset PYTHONPATH
tools=$PATH PATH=$scratch/venv/bin
install() { python -m pip install --quiet --disable-pip-version-check --only-binary :all: "$@"; }

python --version
install "$wheel"
(cd "$scratch" && exactmerge demo)
install pytest pytest-asyncio pytest-xdist safetensors
PATH=$PATH:$tools python -m pytest -q -n 2 -p no:cacheprovider tests/test_annotations.py tests/client/test_{admin,commands}.py \
    tests/ops/test_{backup,check,proxies}.py tests/wire/test_{http,states}.py
