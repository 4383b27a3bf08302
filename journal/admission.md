# Admitting a mix of sizes

**Problem.** A stream that declared 20 batches a second got about 16 through, if one in five was large and its plan filled a link. The
wait grew without bound, to 6.6 s in 40 s. Batches and bytes each had a token bucket, and a full link cut both to 55 ms. While a large
batch waited for bytes, the other bucket overflowed, and the other way round. So each batch paid the larger of its two costs.

**Considered,** and not built:

- Deeper buckets only move the fault to longer runs of one size, and let bursts overflow the link.
- One bucket with a cost that is linear in the size is right for any mix. But a stream of tiny batches could then send seven times its
  declared rate, and processors pay by the batch.

**Chosen.** Both buckets stay, and charge from a batch's arrival, so each is a queue of its own that loses nothing to the other. A third,
linear one spreads batches over the fullest link (38e971e). The longest wait in `scenarios/mixed-sizes-full-link.toml` fell to 0.36 s.
