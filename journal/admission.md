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

[Lending](lending.md) has since changed the limits below.

## The design in 0.5.0: what a source answers and admits

For today's rules, see [publishing](../docs/api.md#publishing) and [overload](../docs/planning.md#overload).

A publisher has an id and numbers its requests 1, 2, 3. See [the API](../docs/api.md).

| offer | answer |
| --- | --- |
| the next request | committed, with its number in the stream |
| a repeat | committed, and not sent again. The number is given for the publisher's last request and for the stream's latest few thousand batches, but not those that expired before its writer began. Other bytes are refused only for those |
| a repeat with other bytes | refused wherever the number would be given; otherwise taken for a repeat |
| a request out of turn | not sent. Offer the earlier one first. A refused request uses up no number |
| any, under a displaced id | not sent, for good |
| any, without a quorum | after 2 s, not sent or unknown, with the keepers at fault |
| any, at a standby | not sent, with the active source's name |

| limit | value |
| --- | --- |
| rate | 1.2 times the stream's `rate`, and 1.2 times its `rate` × `batch_bytes`; 1.5 times for 2 s after a failover; [less on full links](../docs/planning.md) |
| burst | 100 ms of that, or 32 usual batches if that is more, as fast as narrow links to keepers carry it |
| a batch that is worth more than 1 s of the rate | holds up the next for 1 s at most. Beyond a burst, others as large are not sent until it is paid for, and the answer says when |
| requests that wait | 8,192, or 32 MiB. Replies are held back, and past that offers are refused |
| publishers remembered | 4,096 lasting ids, with no time limit. A new one displaces the longest idle, once that one's batches have expired. Beside them, the latest 1,024 temporary ids |
| round trip to most keepers | under 1 s. A topology that declares more is refused |

A displaced id is refused from then on. A Bloom filter of 128 KiB holds them all, so in time it also refuses [a few new ones](../docs/api.md).
For each id the log keeps a digest of all its batches, which a resumed job must match.
