#!/usr/bin/env bash
# Usage: tests/try_wheel.sh PYTHON WHEEL...
# Installs the first wheel where no compiler can be found, and runs nodes, sites and an admin from it. The others differ
# only in the Python that built them, so only their native modules are tried.
set -euo pipefail
python=$(realpath "$1") scratch=$(mktemp -d)
mapfile -t wheels < <(realpath "${@:2}")
trap '/bin/rm -rf "$scratch"' EXIT
cd "$(dirname "$0")/.."
"$python" -m venv "$scratch/venv"
unset PYTHONPATH
tools=$PATH PATH=$scratch/venv/bin
install() { python -m pip install --quiet --disable-pip-version-check --only-binary :all: "$@"; }
try() { PATH=$PATH:$tools python -m pytest -q -n 2 -p no:cacheprovider "$@"; }

python --version
install "${wheels[0]}"
(cd "$scratch" && exactmerge demo)
install "${wheels[0]}[server]" pytest pytest-asyncio pytest-xdist safetensors
try tests/test_{annotations,references}.py tests/client/test_{admin,commands}.py tests/ops/test_{backup,check,proxies}.py \
    tests/wire/test_{http,states}.py
for wheel in "${wheels[@]:1}"; do
    install --force-reinstall --no-deps "$wheel"
    try tests/test_references.py
done
