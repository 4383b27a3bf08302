# Alerts that cannot go blind

**The problem.** On 0.3.0, with a real Prometheus scraping the monitor, a receiver was frozen for 52 s while batches expired. No alert fired then
or afterwards, and `status` called it live. The rules had been tested only on series that were always there.

| blind spot | options | chosen |
| --- | --- | --- |
| A frozen node's series vanishes | Look back with `last_over_time`, which forgets in the end and never knew a node that did not start. Or export what the topology expects. | The second: `stream_taken`. |
| A counter rises during a hole in the scrapes | Look back a day, which reads 15 million samples for 900 receivers at each evaluation. Or let the node remember. | The receiver keeps its tally and the time on disk, so neither it nor the monitor forgets by restarting. A look back of 30 minutes covers the other counters. |
| Any named relay excused all errors | Excuse the receivers listed as affected, which includes those that a second liar now feeds. Or require that all of a receiver's recent sightings fit a named relay. | The second: `errors_explained`. |
| A node that is cut off still hears itself | | It no longer exports `unheard` for itself. |

A monitor could have repeated other nodes' counters under their own names, leaving the rules as they were. Every `sum` that users have written would then
have doubled, so they have a name of their own, and one recording rule joins the two.
