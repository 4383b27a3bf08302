# A change of readers takes effect at the log

## The problem

Three known issues said that a change came too late. A removed reader could still read a sealed stream. A command went to its group as that had stood before. A receiver that only the far side of a fork had added could not read.
In each, the writer was cut off or halted, and had not got the version. Their expected failures demanded that nodes act on a version that they had never seen.

## What we weighed

| option | verdict |
| --- | --- |
| Stop a writer that cannot reach its operators | It has the same inputs whether or not they changed anything, so every cut would stop its region's commands. |
| Pass every version through a log | Links, relays and receivers belong to no log, and an order is needed just when the log cannot commit. |
| Prevent forks with a quorum of signers | The small side of a split could then neither revoke a key nor restart a log. |
| **Say when a change takes effect, and let `apply` succeed only then** | The nodes do not change. The promise is narrower, and can be checked. |

A batch belongs to the groups and readers of the version under which it was numbered. The writer reports a version once it has committed all that was numbered earlier, and `apply` already waited for that. It had two holes.

- With `--wait 0s`, or through a node that is no monitor, it printed a line and exited 0. It now exits 3, as it does when its wait runs out. A script can thus tell "nothing was applied" from "in force, so look again".
- A new reader of a sealed stream was no change, since the key stays. But a writer beyond a fork may have a key that the new reader lacks. So it now counts like a change of groups, and needs the word of a writer that holds this very version.

The topology does not record when a reader joined. A new field would have worked only from format 7, so `apply` looks back through `history/` instead, as far as the version that made the present key. A version that is missing there counts as the one that added the reader.

A new key needs less: only that no quorum of keepers lacks it, as any other keeper holds a source back. We kept that, because a dead source's key is often replaced while no writer runs.

A writer's own word would do as proof too, so `apply` could succeed through it. We left that out: one rule, "go through a monitor and wait", is easier to follow.

## The price

A script that makes such a change with `--wait 0s` sees status 3. Adding a receiver to a sealed stream waits for its writer.

## Tests

`cli/addresses.rs` and `cli/sealed.rs` test the status. In the simulator, the last two tests of `mesh/sealed.rs` and `a_change_of_groups_takes_effect_only_after_what_was_numbered_as_the_log_halted` assert that the writer does not report the version too soon, and that nothing goes by the old one after it has.
