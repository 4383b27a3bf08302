# A client's connections and single calls had no quota

**Found by** the model that bounded [streaming calls](consumers-one-client-fills-or-stalls-a-node.md), from the code.

**Cause.** Only calls that publish or subscribe were counted. Idle connections could take all of a node's descriptors, and each waiting call could hold a request of 1 MiB.

**Fix.** Connections, gRPC calls of every kind and the bytes of requests count against their client.

**Test.** `cli/quotas.rs`: `one_clients_idle_connections…` and `single_calls_past…`. I saw that fail against the earlier build.

**Cost.** The limits are new. `docs/api.md` has them.
