# A lost link report was never sent again

**How it showed.** A monitor showed sound links as down, or missed dead ones, for good: after one report was shed, after reports had overtaken the topology
that listed their keys, and after a relay restarted together with its neighbour.

**Cause.** A report was sent when it was made and when a link came up, and at no other time. A restarted node learns its last number from a neighbour's copy.
If the neighbours had restarted too, only sources and monitors still had one, and they pass nothing on. They then ignored the node's lower numbers.

**Fix,** in `protocol/src/mesh/board.rs`. Each hello, every 10 s and after a new topology, is followed by a digest of the reports that both ends should hold, in 64 groups.
Either end sends the groups that differ, sources and monitors too. So an old, higher report finds its way back to its signer, who passes its number.

A report may accuse a key that has since been replaced. Digests are compared only between nodes with the same topology, so the neighbour acquits as the
sender did. Release 0.3.0 does not acquit, so below format 3 such a report is not sent again.

**Not chosen.** Sending every report again every 10 s: about 120 KB on each link of the whole grid. One digest for all: in a busy mesh some report is always on its way.

**Cost.** Up to 700 B on each link every 10 s. Older releases ignore the digest, so a link to one is not mended. No format changes.

**Tests.** `a_link_report_that_was_shed_comes_again`, `a_monitor_that_missed_a_version_learns_of_a_new_relays_dead_link` and
`a_relays_link_reports_count_after_it_restarted_with_its_neighbour`, which were expected failures. `reinstating.rs` guards against old accusations.
