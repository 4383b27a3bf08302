# Deep fades on long trunks lose more than they must

**Open.**

**How it shows.** A trunk of 200 or 700 ms fades to a quarter of the stream or less for longer than the retention time. Some loss is certain, but tens to hundreds of owed batches go too.

**Cause, as far as it is traced.** The live feed drowns QUIC, so heartbeats stall and the feed stays on for 18 to 35 s. The congestion window then regrows slowly.

**Tried.** Stock BBR or CUBIC, frames, holding expiry on demand, and keeping batches longer only at relays all failed. Serving expired batches for three quarters of the retention time more cured it, but took
2.54 times the disk where 2 is allowed, and holds later commands up past a declared expiry. The fixes of bugs 20, 24 and 37 left it as it was: 576 to 1,112 batches over five seeds on df1fb0e, and 818 to 1,128 after them.

**Not tried.** Turning the feed off from the parent's side, on what the link itself measures.

**Tests.** `scenarios/failing/deep-fade-on-a-far-trunk.toml` and `long-fade-on-a-trunk.toml`.
