#!/bin/bash
# Times the command line, Rust, Python, plain gRPC and the embedded receiver, on small and large batches.
#
#     scripts/time-interfaces.sh [ceilings] [committing] [latency] [BYTES...]
set -euo pipefail
cd "$(dirname "$0")/.."
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
scripts/stage-python-client.sh "$scratch"
PYTHON=${PYTHON:-python3} PYTHONPATH=$scratch \
    cargo bench --quiet --locked --profile "${PROFILE:-release}" --workspace --bench interfaces -- "$@"
