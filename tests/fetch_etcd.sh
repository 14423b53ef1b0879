#!/usr/bin/env bash
# Usage: tests/fetch_etcd.sh DEBIAN_RELEASE FOLDER
# Unpacks that release's etcd into FOLDER/usr/bin, from this machine's own mirror. It changes nothing of the system's.
set -euo pipefail
mkdir -p "$2/lists/partial" "$2/parts"
cd "$2"
mirror=$(apt-get indextargets --no-release-info --format '$(REPO_URI)' "Release: $(. /etc/os-release && echo "$VERSION_CODENAME")" | sed -n 1p)
echo "deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] $mirror $1 main" >sources.list
apt=(apt-get -qq -o "Dir::Etc::SourceList=$PWD/sources.list" -o "Dir::Etc::SourceParts=$PWD/parts"
    -o "Dir::State::Lists=$PWD/lists" -o "Dir::Cache=$PWD")
"${apt[@]}" update
"${apt[@]}" download etcd-server etcd-client
for package in *.deb; do
    dpkg --extract "$package" .
done
usr/bin/etcd --version
