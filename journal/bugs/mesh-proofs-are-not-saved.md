# Some nodes saved no proof

Testers (models) found both ways, on real processes.

| how it showed | cause | fix |
| --- | --- | --- |
| Keepers, and receivers that the liar had not reached, had none. | They asked for no proof that was offered. | Every node asks. |
| A monitor whose disk was full had neither file nor event once it had room. | It tried once. | It tries with each hello, and logs the naming again when that works. |

**Cost.** About 70 KB to each receiver for each liar, on metered links too.

**Tests.** `every_node_saves_a_proof` and `a_proof_that_a_full_disk_refused_is_saved_once_there_is_room`, in `sim/tests/mesh/convictions.rs`.
