# A quarter of the grid on 15 hosts

**The question.** On loopback, one region of 3 relays and 17 receivers [takes 10.4 Zen 3 cores](fixed-costs.md) at 2,000 batches a second, so 32 cores hold three regions at most.
One machine also cannot show what a network between hosts adds: its delay along a path of many hosts, its cores, and whether it breaks up runs of datagrams.
So: with a region on each host of 8 cores, which rate stays within 50 ms, and is it the nodes' processor time, the network's, or its delay that binds?

The smallest test that answers it is a quarter of the grid, `scripts/regions.py --size 5 3`, whose longest path crosses seven hosts.
