# A lab for many hosts

**Problem.** The grid's run on 54 hosts makes 1.8 million deliveries a second. At 165 B each, 20 s of it is 6 GB of records, and judging them in one place takes 86 s.
Hosts' clocks start tens of milliseconds apart, which is the size of the figure that we want. And nodes were dealt out in turn, so nearly every link crossed the network, which carries about 200 MB/s for a host.

These choices were made by argument. No rival was built, so there are no figures for the losers.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Whose time? | The first host's. Others ping it 20 times a second, and keep the exchange with the shortest round trip, aged by a drift of 1 in 10,000. Half that trip is a bound on the error, and the summary gives the worst | NTP or PTP need a daemon and a privilege, and give no bound that a run's records could carry. Measuring by round trips would add the way back to the latency |
| How do records stay small? | A host folds a second's consecutive deliveries, each within 1 s, into one line: their range, a sum of checksums that bind bytes to requests, and a histogram. The checker holds that against the publisher's hashes. Anything else keeps its own line | Sampling would not check every byte. Sending publishers' hashes to every host during the run would load the network under test. A verdict from each host would put the rules in two places |
| Who runs where? | Loads are estimated from the first plans. Sites move, one at a time, to the host that they strain least | A general graph partitioner knows nothing of keeping keepers apart, and the sites already give the cut |
| How do hosts start together? | They tell the first host that they are ready, and it names a time 2 s ahead. A hash of the scenario keeps different commands from meeting | A time on the command line must allow for the slowest start. It remains, for runs with real power cuts |

**The price.** A histogram rounds latency up by 3% at most, and each batch of a streak is dated by the streak's longest delay. Both err against the product.

**Tried** with six hosts as network namespaces on a bridge, 149 processes, on cores that were several times oversubscribed. The bound on the clocks was 0.36 ms, and bare UDP along the longest path
took 1.9 ms at the median and 29 at worst. The mesh itself [collapsed](past-the-limit.md), and the merged verdict said so. `tests/hosts/test_lab.py` runs two such hosts.

## The design in 0.5.0

For today's rules, see [the lab](../docs/lab.md#several-hosts).

- **Start.** Hosts wait up to three minutes for each other, on ports from `--port` up. All end `--drain` seconds after the last fault or batch.
- **Time** is the first host's. The others measure their offsets 20 times a second, and `clock_error_ms` bounds what that leaves in a latency.
- **Placement** follows the first plans. It keeps each `site` on one host and a stream's sources and keepers apart, and evens out cores and bandwidth.
  With `hosts = { cores = 8, mbit = 1600 }` in the scenario, a load that such hosts cannot carry is refused. A `count` there places nodes for `lab sim` too.
- **Faults** hit a node's whole host with `nodes = "@host:NAME"`. A trigger can only stop and start nodes on its own host. The checker does not know of a partition made outside the
  lab, unless you add its `wire` lines to a host's `faults.jsonl`.
- **Records** stay small: a host folds each second's prompt, consecutive deliveries into one line, with a checksum of their bytes and a histogram that rounds latency up by at most 3%.
- **A real power cut** needs `--start`, in Unix seconds. Run the same command again on that host. It goes on from its records and its `--work-dir`, and logs the outage.
- Keys follow from the seed, so anyone can work them out. Use a network that you trust.
