# One granted client could fill a node's memory, or stall its other clients

**Found** by a tester (a model) of the clients, on real processes. Names in `leave` took a receiver to 1 GB in 2 s. Each call with 520,000 empty offers pinned 47 MB at a source. A request with 4,096 long names stalled all clients for 5 s.

**Cause.** A call kept every name that it was told to leave. Nothing counted decoded offers, or calls. Names were compared in pairs, and had no limit on their length.

**Fix.** A call keeps only the names of its own streams. Each client has a quota of calls, and of bytes of decoded offers. A subscription has at most 256 streams, with names of 256 bytes, which are compared through a set.

**Test.** `cli/quotas.rs`.

**Cost.** Those limits are new. `docs/api.md` has them.
