#!/bin/bash
# run in candidate; ../start is the baseline
O=/tmp/o; mkdir -p $O; cargo fetch -q
t() { local n=$1 s=$SECONDS; shift; "$@" >>$O/log 2>&1; echo "$n rc=$? $((SECONDS-s))s" >>$O/times; }
plain() { CARGO_TARGET_DIR=/tmp/t$1 cargo build -q --locked --release -p rankcast -p rankcast-lab --bin rankcast "${@:2}"; }
(cd ../start; t A nice bash -c "cargo build -q --locked --release -p rankcast && cp target/release/rankcast $O/A"
 t An nice bash -c "cargo build -q --locked --release -p rankcast -p rankcast-lab --bin rankcast --no-default-features && cp target/release/rankcast $O/An") &
(renice -n 10 $BASHPID; t B plain B; cp /tmp/tB/release/rankcast $O/B) >/dev/null &
(export CARGO_PROFILE_RELEASE_LTO=fat CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1; t C plain C; cp /tmp/tC/release/rankcast $O/C) &
(apt-get update -qq; apt-get install -qq -y --no-install-recommends llvm-22) >/dev/null 2>&1
t D scripts/release-build; cp target/release/rankcast $O/D
p=$(ls $PWD/target/guided/*.profdata)
t Dn cargo build -q --locked --release --target-dir target/guided --target host-tuple --config "target.'cfg(all())'.rustflags=['-Cprofile-use=$p', '-Clink-arg=-Wl,-z,keep-text-section-prefix']" -p rankcast -p rankcast-lab --bin rankcast --no-default-features
cp target/guided/*/release/rankcast $O/Dn
wait; cat $O/times; tail -c 1200 $O/log; ls $O/{A,B,C,D,An,Dn}
