# A removed source is never told, or forgets it

Found by a tester (a model) of the operator's tools, on real processes. 0.5.0 has it too.

**How it showed.** A cut-off site was given up, and the cut healed. Its source went on acknowledging batches that nobody got.

| when | cause | fix |
| --- | --- | --- |
| It had missed a change of its address. | Only callers from its last addresses were told. | Format 6 remembers each source's last 64 former links. |
| Its links had their own `addresses`. | Its neighbours had closed those ports. | They listen at a removed source's former links. |
| It had just restarted: 0.12 s for each change of operators that it had missed. | The dismissal was not saved. | It is saved with the node's known links. |

**Cost.** About 20 bytes of topology for each such link. A neighbour holds those ports until a version gives them to another link.

**Test.** In `cli/retiring.rs`: `a_removed_source_stops_though…`, and the restart in `a_source_that_is_removed_while_it_is_away…`, where nobody is now left to tell it again. Both failed without the fix.
