# How packets are hashed for statements

## The problem

A relay hashes about 50 packets in and 50 to 150 out for each generation. Mixing 50 packets costs 7 µs, and hashing them
with SHA-256 costs 44. Each packet needs a leaf of its own, because any of them may be lost. So the hash has to be fast on
1,421 bytes, which is too short for BLAKE3 to use its vector lanes.

## Options

`cargo run --release -p rankcast-evidence --example leaf_hashes` keeps all of them. One Zen 5 core, µs for a packet:

| hash | best of three runs | worst |
| --- | --- | --- |
| SHA-256, `aws-lc-rs` | 0.88 | 1.07 |
| BLAKE3, one at a time | 2.33 | 2.47 |
| BLAKE2b, 4 at a time | 0.70 | 0.85 |
| BLAKE2s, 8 at a time | 0.75 | 0.94 |
| BLAKE3, 16 at a time, hidden interface (two runs, on 1,408 B) | 0.20 | 0.23 |

## The choice

**First, BLAKE2b** through `blake2b_simd::many`, the fastest with a documented interface. The `blake3` crate hashes many inputs only through a
module marked "undocumented and unstable, for benchmarks only", where the caller sets the chunk and root flags. We would not rest every proof on that.
We guessed that it would save a sixth of a relay's time.

**Now BLAKE3,** because leaves had become a quarter of a relay: 76 µs a batch, against 28 with BLAKE3. What answers the earlier doubt:

- A leaf is defined as the plain `blake3::keyed_hash` of the packet, filled up with zeros to whole blocks, under a key that holds the level and the length.
  Any BLAKE3 can check a proof. `leaves/lanes.rs` only changes the order of the work.
- A test compares it with that public function for every length up to 4,200 B and for larger trees, and another pins a root.
- The crate's version is pinned exactly. If a release drops the module, the public function gives the same leaves, ten times slower.

Lanes cannot have keys of their own, so the index has left the leaf. A leaf's place in its group, and the group's under the root, bind it instead.

**The switch is in the topology.** Every node on a path must hash alike, and so must whoever checks a proof years later. Negotiating on each link cannot
give that. A new signing context would have made old nodes take honest statements for forgeries, and name their senders. A statement already binds its
topology, so `format` there decides, and an old node cannot read a topology that has one. BLAKE2b stays for format 1.

A slice of 49 takes four passes of 16 lanes, where a flight's slices together would take 3.1 each. That would save about 5 µs a batch, and is not built.
We did not measure either hash on ARM.

## The tree

A flat list of leaves would send each child all 150, or 7% on top of its 50 packets. A binary tree needs one more hash for each
packet. We use groups of eight leaves under one root. A child gets the leaves of the groups that its slice touches and one hash
for each other group, about 3%, and can check any packet whichever others were lost.
