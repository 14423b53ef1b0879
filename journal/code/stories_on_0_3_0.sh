#!/bin/bash
# Runs today's fault stories and checker on release 0.3.0: stories_on_0_3_0.sh CHECKOUT_OF_0.3.0 SCRATCH [STORY...]
# Only imports and calls that 0.3.0 spells differently are changed. Run it from the repository's root, as root.
set -e
old=$1 scratch=$2
shift 2
mkdir -p "$scratch/tests"
cp -r tests/faults tests/drivers "$scratch/tests"
cp "$old/tests/faults/patches.py" "$scratch/tests/faults"
cd "$scratch/tests/faults"
sed -i 's/exactmerge\.server\./exactmerge./; s/client\.admin\.backup/client.backup/' ./*.py
# 0.3.0 publishes the shared base itself, and restores all of a backup or nothing.
sed -i '/^from exactmerge/d; /^def shared_hashes/,$d' model.py
sed -i '/files = {kind:/d; s/model.shared_hashes(.*/{result.base.hash for result in decoded.matrices}/' workload.py
sed -i 's/"backup", \[self.id\])/"backup")/' archivist.py
cd "$scratch"
"$old/.venv/bin/python" -m tests.faults tell-stories --dir "$scratch/run" "$@"
