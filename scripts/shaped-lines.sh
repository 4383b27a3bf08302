#!/bin/bash
# Runs one link across a router whose way out is shaped, in network namespaces of its own. It needs root, `ip`, `tc` and Python.
#
#   cargo build --release --example line_rate
#   scripts/shaped-lines.sh target/release/examples/line_rate frames 3 'tbf rate 10mbit burst 16k latency 50ms'
#
# The arguments are the program, the backlog's carriage, the feed's Mbit/s and the queueing discipline. CROSS adds that many
# Mbit/s of other traffic, and OFFLOAD=1 turns on receive offload. It prints means over 20 s, after the first 5.
set -euo pipefail
program=$1 carriage=$2 feed=$3 qdisc=$4 ns=lines$$ out=$(mktemp -d)
trap 'for end in a r b; do ip netns del "$ns$end"; done; rm -r "$out"' EXIT
within() { ip netns exec "$ns$1" "${@:2}"; }

for end in a r b; do ip netns add "$ns$end"; within $end ip link set lo up; done
for side in a:1 b:2; do
    end=${side%:*} net=10.99.${side#*:}
    within r ip link add name "to$end" type veth peer name out netns "$ns$end"
    within r ip address add "$net.1/24" dev "to$end"
    within r ip link set "to$end" up
    within "$end" ip address add "$net.2/24" dev out
    within "$end" ip link set out up
    within "$end" ip route add default via "$net.1"
done
within r sysctl -qw net.ipv4.ip_forward=1
# A wire carries single datagrams, whatever the sender has batched.
within a ip link set out gso_max_segs 1
# shellcheck disable=SC2086
within r tc qdisc add dev tob root $qdisc
if [ -n "${OFFLOAD:-}" ]; then
    within r ethtool -K tob tso off
    within b ethtool -K out gro on
    within b sh -c 'echo 200000 > /sys/class/net/out/gro_flush_timeout; echo 2 > /sys/class/net/out/napi_defer_hard_irqs'
fi

ends=(10.99.1.2:7000 10.99.2.2:7000 "$carriage" "$feed" 26)
within b "$program" receiver "${ends[@]}" > "$out/receiver" &
within a "$program" sender "${ends[@]}" > "$out/sender" &
within r python3 - "${CROSS:-0}" <<'PYTHON' &
import random, socket, sys, time
rate, due, out = float(sys.argv[1]) * 125e3 / 1442, time.monotonic(), socket.socket(type=socket.SOCK_DGRAM)
end = due + 26
while rate and due < end:
    out.sendto(bytes(1400), ("10.99.2.2", 9))
    due += random.expovariate(rate)
    time.sleep(max(0, due - time.monotonic()))
PYTHON
passed() { within r tc -s qdisc show dev tob | awk '/Sent/ { print $2, $4, $7 + 0; exit }'; }
sleep 5
read -r bytes packets dropped < <(passed)
sleep 20
passed | awk -v b="$bytes" -v p="$packets" -v d="$dropped" \
    '{ printf "line_mbit=%.2f dropped=%.1f%% ", ($1 - b) * 8e-6 / 20, 100 * ($3 - d) / ($2 - p + $3 - d) }'
wait
grep feed "$out/receiver" | sed -n 6,25p | awk -F '[ =]' \
    '{ feed += $2; tail += $4; backlog += $6 } END { printf "feed_mbit=%.2f feed_p99_ms=%.0f backlog_mbit=%.2f ", feed / NR, tail / NR, backlog / NR }'
echo "sessions=$(grep -c up=true "$out/sender") rates=$(grep rate "$out/sender" | cut -d= -f2 | sed -n '3~3p' | paste -sd,)"
