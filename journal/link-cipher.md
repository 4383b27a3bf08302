# Which cipher seals frames

**Problem.** Sealing and opening were the largest single part of a relay in 0.4.0: 79 of about 400 µs a batch with four children. A datagram is only 1,427 B,
so AES-GCM's cost for each call counts as much as its cost for each byte. A probe's hand-written GCM took 4.6 µs for a batch's 50 datagrams, and may not ship.

**Floor.** AEGIS-128X4 takes 10 + 12 + 7 updates of eight 512-bit rounds for a datagram. At two rounds a cycle and a latency of four, that is about 1.5 µs a batch on Zen 5, and the copy into
the send buffer about 0.7.

## Options

µs to seal 50 datagrams into another buffer, the best of 20 or more tries on one Zen 5 core, built by gcc 12. The first column is from
`cargo run --release -p rankcast-link --example seals`. The others force a library's code for lesser processors on the same core (`OPENSSL_ia32cap`, and libaegis's tables of
functions called from C), so they rank the ciphers and say little about those processors' own times. Nothing was timed on ARM.

| | AVX-512 with VAES | AVX2 with VAES | AES-NI and AVX | no AES instructions |
| --- | --- | --- | --- | --- |
| AES-128-GCM, `aws-lc-rs` | 8.7 | 21.1 | 19.4 | **397** |
| AEGIS-128L | 6.5 | | 7.1 | 520 |
| AEGIS-128X2 | 5.7 | **5.8** | **10.0** | 755 |
| AEGIS-128X4 | **3.3** | 9.8 | 18.3 | 883 |

Opening takes up to a sixth more with AEGIS. The `aegis` crate's one-call interface works in place, and its figures include the copy.

## The choice

We first wrote X4 alone. But its state is 32 registers of 128 bits, so without AVX-512 it spills and gains little or nothing, and substations will often have such processors.
No one cipher is best everywhere, and GCM has to stay for links to 0.4.0 anyway. So each end offers the wire versions whose instructions it has, and TLS's ALPN, which the handshake authenticates, picks the first that
both offer. That needs no topology format: a link changes cipher when its second end is upgraded. 128L would save 3 µs more in the third column, which we did not think worth a fourth version.

AEGIS is a CAESAR winner, and its X modes are in the CFRG's specification. It is not approved under FIPS 140. Neither is BLAKE3, on which every promise already rests.
Keys still change after 2^23 datagrams, which only GCM needs.

## In a running relay

The table is for buffers in the cache. A relay's seals and opens fell from 48 µs a batch to 12, but the copies that the in-place interface needs first gave back 14. [The lanes' journal](lane-cost.md) has how half of that was won again.
The crate's incremental interface needs no copy, and takes 13 µs where the one call with its copy takes 4.7.

libaegis built for aarch64 by gcc gave the same tag as on x86, under emulation. A loaded mesh was upgraded from 0.4.0 one node at a time with these ciphers.
