# One neighbour could pin hundreds of megabytes

**How it showed.** A message of 8 MiB of empty vouchers took 264 MiB to decode. Replayed flights with vouchers of 4 MB left 256 MB in a receiver for good.
Unsigned plans for topologies that do not exist left 400 MB in a relay.

**Cause.** Tables were bounded by their number of entries, whose size the neighbour chose. Messages were bounded by their length, though one byte can stand for
an item of 32 B in a list. Repairs, reports, plans, statements and proofs have such lists too.

**Fix.**

- `topology/src/decoding.rs` counts the items of every list and map as postcard reads them, and stops at 24 MiB. Messages and signed values go through it.
  A limit on each field would have needed one for every list, now and later. The bound is above the largest topology, and above any statement that fits a proof, so old proofs verify.
- Audits that wait for their batch hold 8 MiB in each of two tables, and the auditor's queue 16 MiB. The largest goes first, so one uplink's do not displace another's.
- An audit keeps a voucher of over 128 KiB only if it is valid. Otherwise it keeps an empty one, which names the sender just the same. Without this a liar could have
  padded its vouchers to get its own audits dropped.
- A link's plans for an unknown topology hold 512 KiB. One that did not fit is asked for when its frames come.

**A wrong turn.** Large vouchers were first checked as they came. That put hashing on the path of clean flights, and changed what two tests of shedding saw.

**Cost.** No format changes. Decoding adds a count for each item. Its cost was not measured.

**Tests.** `lists_are_bounded_wherever_they_lie`, `a_message_of_empty_vouchers_is_not_decoded_into_many_times_its_size`, `audits_that_wait_for_their_batch_*`,
`huge_jobs_make_way_for_one_that_names_a_liar` and `plans_for_a_topology_that_has_not_come_take_little_room`.
