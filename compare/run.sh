#!/bin/bash
# Compares rankcast with Aeron, Zenoh and NATS, at 1% loss, 0.1% and none, and its Python client with nats-py.
#
#     compare/run.sh FOLDER [SECONDS [REPEATS]]
#
# Each system goes up its own rates until two in a row do not hold. FOLDER gets every run. See docs/alternatives.md for what this needs.
set -euo pipefail
mkdir -p "$1"
out=$(realpath "$1") seconds=${2:-20} repeats=${3:-3} profile=${PROFILE:-release}
cd "$(dirname "$0")/.."
export CARGO_TARGET_DIR=${CARGO_TARGET_DIR:-$PWD/target}
scripts/stage-python-client.sh "$out"
cargo build --quiet --locked --profile "$profile" --manifest-path compare/Cargo.toml
PATH=$CARGO_TARGET_DIR/$profile:$PATH

# climb LOSS SYSTEM RATES
climb() {
    compare run --loss "$1" --systems "$2" --rates "$3" --congestion cubic --seconds "$seconds" --repeats "$repeats" --climb >> "$out/runs.jsonl"
}
climb 0.01 rankcast 2000,3500,5000,7000,9000
climb 0.01 aeron-striped 2000,3000,4000,5000
climb 0.001 rankcast 1000,2000,3500,5000,7000
climb 0.001 zenoh-quic 50,100,150,250,500
climb 0.001 nats-republish 25,50,100,200
climb 0 rankcast 2000,3500,5000,7000,9000
climb 0 aeron 3500,5000,6000,7000,9000
climb 0 zenoh-low-latency 3500,7000,9000,12000
climb 0 nats-republish 500,1000,2000,3500
compare table "$out/runs.jsonl"
PYTHONPATH=$out python3 compare/python_clients.py --repeats "$repeats" | tee "$out/python.txt"
