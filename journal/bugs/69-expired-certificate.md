# Nothing told of an expired certificate

**How it showed.** `doctor` passed a node whose certificate had expired, and the node said nothing, while every remote client refused it. `doctor`'s figure for memory also left out what links hold.

**Cause.** A TLS server does not look at its own certificate's dates. The figure counted only the node's own queues.

**Fix.** `doctor` and the running node read the dates of the chains for clients and the console. From 14 days before the end, `doctor` warns and the node raises `certificate` every 5 minutes. After it, `doctor` fails.
The clients' authority is not judged, as TLS does not go by a trusted root's dates. The figure now has 64 MiB for each link to a relay or receiver, which are those that ask for repairs.

**Cost.** One more library, `x509-parser`. `doctor` asks for more memory on a relay with many links, and may fail one that it passed.

**Tests.** `test_the_doctor_finds_an_expired_certificate`, `test_a_node_reports_its_expired_certificate` and `test_the_doctors_memory_figure_counts_what_each_link_may_hold` in `crates/rankcast/tests/hosts`,
and those in `crates/node/src/certificate.rs`.
