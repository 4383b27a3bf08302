#!/bin/bash
# Builds the binary and the Python client with optimisation, and puts the client in a folder, for PYTHONPATH=FOLDER.
set -euo pipefail
folder=$(realpath "$1") profile=${PROFILE:-release}
cd "$(dirname "$0")/.."
# The benchmark brings in its features, so that running it builds nothing again.
cargo build --quiet --locked --profile "$profile" --workspace --lib --bin rankcast --bench interfaces
cp -r clients/python/src/rankcast "$folder"
cp "${CARGO_TARGET_DIR:-target}/$profile/librankcast_python.so" "$folder/rankcast/_native.abi3.so"
