# Catching up over long, uncapped links is slower than in 0.6.0

**Open.** A tester (a model) found it in [the cursors](../flow-cursors.md), before their release.

**How it shows.** Links take 600 ms, lose 1% and have no limit. Two receivers are cut off for 29 s of a retention of 35, and again for 1 s as they begin to catch up.

| in the simulator | 0.6.0 | the first cursors | after their first mends |
|---|---|---|---|
| the seed below: owed batches lost | 0 | 102 | 0 |
| the same: median delay, and lag when the load ends | 3.0 s, 1.2 s | 21 s, 1.9 s | 16.7 s, 14.4 s |
| seeds 1 and 2: median delay | 1.6 s, 1.6 s | | 5.4 s, 3.9 s |
| seeds 3 to 8: median delay | | | 2.4 to 10.1 s, with no loss |

**Cause.** Not traced. No change was aimed at it, so the loss may only have moved to other seeds. No seed is known to fail now, so it has no expected failure.

**To repeat it,** give this to `rankcast lab sim`.

```toml
seed = 910306
duration = 82
t = 2
plan = "lean"
quarantine = true
retention = 35
links = { delay_ms = 600, loss = 0.01, jitter_ms = 10, mtu = 1500 }
keeper_links = { delay_ms = 10, loss = 0, jitter_ms = 0, late = 0 }
expect = { final_lag_ms = { max = 15000 }, "acknowledge_ms.max" = { max = 53000 } }
stream = [
  { name = "s1", sources = ["s1", "s1-b1"], keepers = ["s1-k1", "s1-k2", "s1-k3"], rate = 60.0, declared_rate = 1203, arrivals = "poisson", sizes = [{ min = 1, max = 49152, weight = 1 }] },
]
node = [
  { name = "r1", role = "relay" },
  { name = "r2", role = "relay" },
  { name = "x1", role = "receiver" },
  { name = "x2", role = "receiver" },
  { name = "m1", role = "monitor" },
  { name = "m2", role = "monitor" },
  { name = "s1", role = "source" },
  { name = "s1-b1", role = "source" },
  { name = "s1-k1", role = "keeper" },
  { name = "s1-k2", role = "keeper" },
  { name = "s1-k3", role = "keeper" },
]
link = [
  { ends = ["r1", "r2"] },
  { ends = ["s1", "r2"] },
  { ends = ["s1", "r1"] },
  { ends = ["s1-b1", "r2"] },
  { ends = ["s1-b1", "r1"] },
  { ends = ["s1-k1", "r2"] },
  { ends = ["s1-k1", "r1"] },
  { ends = ["s1-k2", "r2"] },
  { ends = ["s1-k2", "r1"] },
  { ends = ["s1-k3", "r2"] },
  { ends = ["s1-k3", "r1"] },
  { ends = ["r1", "x1"] },
  { ends = ["r2", "x1"] },
  { ends = ["r1", "x2"] },
  { ends = ["r1", "m1"] },
  { ends = ["r2", "m1"] },
  { ends = ["r2", "m2"] },
]
fault = [
  { kind = "partition", nodes = ["x1", "x2"], at = 3.794, for = 28.957 },
  { kind = "takeover", nodes = ["s1"], at = 32.888 },
  { kind = "degrade", links = ["s1--r2"], at = 20.653, for = 9.2, late = 0.02, late_ms = 150 },
  { kind = "takeover", nodes = ["s1-b1"], at = 14.378 },
  { kind = "degrade", links = ["r1--r2"], at = 13.424, loss = 0.05, burst = 8 },
  { kind = "partition", nodes = ["x1", "x2"], at = 35, for = 1 },
]
```
