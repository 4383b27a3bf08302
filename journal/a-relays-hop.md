# The cost and the delay of a relay's hop

**Problem.** The main job has 160 relays and up to 14 hops. The aims were 1.6 times less processor time than 0.6.0 in full flights, 1.5 times less in lone ones, and a hop well under the 3.5 ms of [the first table](where-the-time-goes.md).

Figures are from four cores of a busy Emerald Rapids virtual machine, with release builds that lack link-time optimisation. The meshes are those of `scripts/costs.py`.

## Where the time was

Shares of an honest relay, by `perf`, in percent. It took 203 µs for a batch in full flights with one child, and 850 µs in lone flights with about seven.

| | hashes | cipher | signatures | field | kernel | clearing and copies | allocator | clocks | a `Bytes` for each frame | the lab | all else |
|---|---|---|---|---|---|---|---|---|---|---|---|
| full | 16 | 11 | 11 | 6 | 16 | 8 | 5 | 3 | 2 | 1 | 21 |
| lone | 5 | 8 | 16 | 2 | 23 | 3 | 5 | 3 | 2 | 3 | 30 |

**The floor.** The first five columns are library kernels and the operating system: 60% and 54%. The leaves already run at 16 full lanes, in the six passes that 95 packets need.
So 1.6 times less would leave 2% of today's time for everything else, unless those five shrink too. **Both aims are missed.**

## Did the new flow control make relays 13% dearer?

[One comparison](flow-control-beside-0.6.0.md) said so, and that it doubled a p99.9. We found a smaller cost, and no change in the tail.

| 0.6.0, and then the new flow control | first pair | second pair |
|---|---|---|
| a relay, `costs.py lone`, µs | 1,069; 1,085 | 966; 1,041 |
| a relay of 6, with 6 sources and 24 receivers, µs | 940; 931 | 873; 886 |
| p99.9 of that mesh on four full cores, ms | 147; 118 | 108; 102 |

In the profiles the libraries' share fell, and ordered maps, iterators, `carry` and the link's flow together rose from 14.6 to 18.1%. That is the review of feeds, which built several sets over all links for every lone flight, and the link's estimator.
The simulated tenth of the grid has the same p99.9 under both, 16.6 to 18.2 ms in four seeds. That comparison's host was busier in the new build's runs, which may explain its tail. We did not repeat it on an idle host.

## The delay of a hop

The whole grid's plans do [cut through](cut-through.md): all but 6 to 9 of their 160 stages take packets ahead of the statement.
We ran a line of 12 relays with five receivers each, on the grid's machines and at its full rate. **Time was dilated 147 times, with a charge of 0.5.** Each further hop added 1.7 ms, of which the link has 1.0, and the relays' busiest threads were 40% busy.
So the grid's 3.5 ms is not the hop's work. It is waiting at relays whose threads are 64 to 93% busy, mostly with sending to their many receivers.

## What was built

Each change had a switch in one build without link-time optimisation, and `scripts/costs.py` ran both sides in one mesh. The host's load was about 140 on 32 cores. Figures are the new cost over the old, in two pairs of runs.

| change | a relay, twelve hops | a relay, lone flights | a receiver, lone flights | a source, twelve hops |
| --- | --- | --- | --- | --- |
| Seal straight from the sheet | 0.987, 0.985 | 0.972, 0.979 | 0.996, 1.004 | 0.965, 0.961 |
| Check a signature without finding R's point | not run | 0.982, 0.967 | 0.978, 0.987 | not run |
| Both, and one precise clock for three | 0.971, 0.968 | 0.949, 0.965 | 0.971, 0.973 | 0.930, 0.932 |

The clock was not timed alone. By the profile's symbols it went from 2.5 to 2.3% of a lone receiver and from 2.0 to 1.5% of a relay, which is less than we had guessed.
Fetching frames ahead of the seal still pays without the copy: with it a relay took 0.99 and a source 0.94 of what they took without.

**The cipher's last block.** A profile put a quarter of its time on two `rep movsq`, which gcc inlines for the last partial block. These are µs for 50 datagrams in the cache, on Emerald Rapids.

| | copy and seal | seal from another buffer | open |
| --- | --- | --- | --- |
| as the `aegis` crate builds it with gcc 12 | 10.6 | 6.9 | 7.2 |
| with `-mstringop-strategy=libcall` | 8.3 | 4.3 | 5.1 |
| datagrams of 1,280 B, which have no partial block | 7.4 | 3.8 | 3.8 |

Clang refuses that flag, so it is in `scripts/release-build` and not in Cargo's settings.

**Signatures.** A strict check took 45 µs. The same rule with R's order judged by its bytes takes 38.5, and `aws-lc-rs` took 41 without being strict. A test holds it to refuse what only a lax check accepts.

## The floor, and why 1.6 times is missed

After those, an honest relay of twelve hops took about 180 µs on this host, at 1,500 a second in flights of 12. Its shares, in percent:

| hashes | system calls | cipher | field | signatures | clearing and copies | the links' thread | all else |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 17 | 18 | 12 | 7 | 6 | 7 | 7 | 26 |

The first five are 108 µs, and 1.6 times less than 0.6.0 is about 125. So the aim needs all else to fall to a quarter, or a format that hashes, seals or sends fewer bytes. We worked through these on paper, and built none.

| format | what it would save | why not |
| --- | --- | --- |
| Sign a hash of the packets' reduced row space, which honest mixing does not change. A relay then hashes 44 packets and not 95, and sends no leaves | 17 µs of hashing and 2% of bytes, less 6 to 22 µs to reduce them: 7% at best | Reducing is cheap only behind a single parent that stirs. It rewrites statements, audits and proofs |
| Check inputs by a linear fingerprint in place of their hashes | 14 µs | A parent that knows the fingerprint can send other bytes that match, and get its child convicted. One that does not know it cannot sign it |
| Pass some inputs on unmixed, and reuse their leaves | up to 19% | Relays would not mix |
| Parity over a whole flight in place of each generation's spares | 11% of bytes | It takes 968 products a generation where stirring takes 616, and no generation could go ahead of its flight |
| Top-ups in place of spares | 12% of bytes | At 1% loss, seven flights in ten would wait about 3 ms at each hop |
| Five spares for seven | 4% of bytes | One generation in 10,000 would then need a repair over twelve hops, and hold up the fifty behind it |
| Let the parent's statement vouch for the header | 2 to 3%, and 5% in lone flights | A lying parent could then make its child retire true flights from other links |
| Encrypt packets with no tag, as the manifest vouches for them | nothing | AES-CTR takes ten wide rounds for 64 B, and AEGIS-128X4 four |

A receiver's decoding is at its floor too. Undoing twelve dense mixings takes 1,936 products of 22 vectors, which is 15 µs at one a cycle, and Winograd's inner product would save an eighth of that on Intel alone.
Its spares are checked as one blend already. In lone flights no function but the signature (15%) and that product (7%) takes over 3%.
