#!/usr/bin/env bash
# Usage: tests/platform/build_image.sh FOLDER
# Builds the Containerfile, and leaves the image's files at FOLDER/root and its settings in FOLDER/image.json.
# The base is made by debootstrap, so it needs neither a registry nor a container engine.
set -euo pipefail
mkdir -p "$1"
out=$(realpath "$1")
buildah() { command buildah --root "$out/store" --runroot "$out/run" --storage-driver vfs "$@"; }
if ! buildah inspect --type image localhost/trixie >/dev/null 2>&1; then
    rm -rf "$out/trixie"
    debootstrap --variant=minbase trixie "$out/trixie" >/dev/null
    rm -rf "$out"/trixie/var/{cache/apt/archives/*.deb,lib/apt/lists/*}
    buildah add --quiet "$(buildah from --name base scratch)" "$out/trixie" /
    buildah commit --quiet --rm base localhost/trixie
    rm -rf "$out/trixie"
fi
buildah rm --all
buildah build --isolation chroot --pull-never --build-arg BASE=localhost/trixie \
    ${PIP_CERT:+--volume "$PIP_CERT:/run/pip.pem:ro" --build-arg PIP_CERT=/run/pip.pem} \
    -f deploy-examples/Containerfile -t localhost/exactmerge .
buildah rmi --prune
buildah inspect --type image localhost/exactmerge >"$out/image.json"
ln -sfn "$(buildah mount "$(buildah from --pull-never localhost/exactmerge)")" "$out/root"
