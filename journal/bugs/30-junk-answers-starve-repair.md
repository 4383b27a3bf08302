# Junk answers for auditors starved repair

**How it showed.** A relay on no path of the plan sent 90 KB answers that nobody had asked for, twenty a second, routed to a receiver
that was catching up over 10 Mbit/s. The receiver got 100 of 2,100 batches, and nothing pointed to the sender.

**Cause.** An answer carries its own route, and a relay passed it on if it had come over the link that the route named. Only the
auditor at the end checked that it had asked. Each link's quota of 2 MB/s is more than a narrow link carries, and evidence goes ahead of repairs.

**Fix,** in `evidence/src/fetch/`:

- A relay remembers each request that it passes on, for the second that its auditor waits. It passes back one answer to it, on the same
  route, and no larger than the packets asked for. Anything else ends there, at the cost of the sender's own quota.
- A request's route must start at a receiver and pass no relay twice, so nobody can ask itself round a loop.
- That is not enough. Two accomplices can ask and answer across a trunk, and one can ask for true packets. So beyond a burst of 1 MB,
  requests and answers get 5% of a capped link, shared among the streams. A relay's own answer to its own receiver is exempt: a receiver of
  release 0.3.0 names an uplink that does not answer.

**Not chosen.** The 5% alone: junk that nobody asked for would fill it, and hide a second liar. Putting repairs ahead of evidence: nobody
would be named while a receiver catches up. Applying the 5% only while repairs flow: each stream has its own lane, and junk in one
stream's lane starves another's repairs.

**Cost.** No format changes. On a narrow capped link, inquiries into second liars are slower once the burst is spent. A relay that forges requests in
a receiver's name can use up that share on the links that it routes them over, as it could use up their quotas before. That delays the naming
of a second liar, and never of a first.

**Tests.** `crates/sim/tests/mesh/junk.rs`. Both fail without the fix, with 100 batches delivered.
