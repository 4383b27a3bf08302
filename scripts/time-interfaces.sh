#!/bin/bash
# Times the command line, Rust, Python, C, plain gRPC and the embedded receiver, on small and large batches.
#
#     scripts/time-interfaces.sh [ceilings] [committing] [latency] [BYTES...]
set -euo pipefail
cd "$(dirname "$0")/.."
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
scripts/stage-python-client.sh "$scratch"
built=$(realpath "${CARGO_TARGET_DIR:-target}/${PROFILE:-release}")
cp "$built/librankcast_c.so" "$scratch/librankcast.so.0"
cc -O2 -I crates/c/include crates/rankcast/benches/interfaces/client.c "$scratch/librankcast.so.0" -Wl,-rpath,"$scratch" -o "$scratch/client"
C_CLIENT=$scratch/client PYTHON=${PYTHON:-python3} PYTHONPATH=$scratch \
    cargo bench --quiet --locked --profile "${PROFILE:-release}" --workspace --bench interfaces -- "$@"
