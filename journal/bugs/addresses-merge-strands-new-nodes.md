# A merge did not list the nodes that it left cut off

**Found by** a tester (a model) of the operator's tools, on real processes. 0.5.0 listed them, as it gave them new ids.

**How it showed.** A new stream's nodes hung on relays of the other side of a fork. They never got the merge, and their source went on acknowledging commands that nobody got.

**Cause.** From format 6 they keep their ids, and only nodes with new ids were listed. But the other side had given their links' ids to other links, so no link to them came up.

**Fix.** `sign --merge` also lists each node that only one side has, and that no link with its old id joins to the rest. The runbook has the topology copied to those.

**Cost.** It cannot know which side a relay is on, so it also lists nodes that will get the version by themselves.

**Test.** `a_merge_lists_the_nodes_that_only_links_with_new_ids_lead_to`, in `cli/slips.rs`.
