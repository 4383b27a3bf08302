# Stalled subscribers took a receiver to twice `doctor`'s size

**Found** by a tester (a model) of the clients, on real processes. With 150 paused, it had 664 MB, where `doctor` said 307.

**Cause.** Each feed holds up to 64 batches, which no bound counted.

**Fix.** A process counts what all its feeds hold. Above 32 MiB, a feed drops batches that have waited a second, and subscribes again when its reader goes on. The same run now ends at 280 MB, of which 150 are the clients' rings.

**Test.** `cli/read_ahead.rs`: `stalled_subscribers_pin_little…`.

**Cost.** Under that pressure, a slow reader's batches may be fetched twice.
