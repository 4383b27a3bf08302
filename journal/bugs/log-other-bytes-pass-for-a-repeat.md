# Other bytes passed for a repeat, after expiry and a restart

Found by a tester, on real processes.

**How it shows.** A stream had five batches. They expired, and the source restarted. A gRPC client then offered request 2 with other bytes, and was told "committed", with no number. The client libraries probe the last request first, and are safe.

**Cause.** A new writer gets receipts from keepers, which hold them only for unexpired batches and for each id's last request.

| option | why not |
| --- | --- |
| keep expired batches' receipts in checkpoints | It changes the stored format, and only moves the limit to the 16,384 that a writer holds. |
| answer "unknown" when the bytes cannot be compared | A true retry must hear "committed", as `a_retry_is_never_sent_again_even_after_expiry_and_a_power_cut` demands of an enquiry. |

**Test.** `an_earlier_request_with_other_bytes_is_refused_after_its_expiry_and_a_restart`, in `log/tests/sim/publishing.rs`, is an expected failure.

**Mended: such a repeat is now `unchecked`.** See [publishers](../publishers.md).
