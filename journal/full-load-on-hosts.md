# The full load on 54 hosts

## The questions

**1. Does the full load last?** One machine runs the whole grid at 12,000 batches a second only in [dilated time](dilated-time.md), for two seconds, with small buffers and logs in memory. No log fills in that time, no buffer reaches its usual limit, and no fault has time to heal.
Forty-five seconds with the usual buffers need over 100 GB of memory and 65 GB of logs, and would take that machine two and a half hours. It also cannot lose a disk's unsynced writes.
So: over 45 dilated seconds, with logs on disk that recycle, is anything acknowledged lost when a relay's host goes for good, a writer's host loses power, and a region is cut off for 10 s? Does that region catch up? Is the others' slowest batch within 75 ms of the first fault, and 300 ms of the second?

**2. What does the whole grid carry in real time?** It [kept up with 500 a second](whole-grid-on-hosts.md), and nodes have become cheaper since. One machine carries under 60 a second of it, so it cannot say.
Does it keep up with 1,500, and is its p99.9 within 250 ms at 1,000? Those hosts' network ends at 2,000. Each rate gets three runs.

The smallest cluster for either is a host of 8 cores for each of the 54 regions. A quarter of the grid comes first, to find the factor of dilation and our own mistakes at a third of the price.
