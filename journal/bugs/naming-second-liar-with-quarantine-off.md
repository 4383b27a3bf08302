# With quarantine off, a second liar hides under the first

It was a known bug. A first fix was taken back, and the second stands.

**Cause.** With `quarantine = false` the planner is not told of named relays, so their children go on mixing. [A mix of hidden packets cannot be checked](../containing-liars.md).

**Tried,** in 32095a6a. Plans still used such a relay, but every stage below it copied. None decoded, so that the errors still reached receivers. Both expected failures passed, and every scenario held.

**Why it failed.** A tester (a model) found that on links with jitter, most batches then came by repair. That breaks "recovery by decoding" with one liar, where the bug takes two.
Copies bring no new spares, which shows even without jitter. This is `lab sim scenarios/bench/twelve-hops.toml --rate 200 --duration 3`, against a build that also lacks other changes:

| | repaired | p50, ms | p99, ms | bytes for each delivered |
| --- | --- | --- | --- | --- |
| mixing | 0 | 19.3 | 24.4 | 1.87 |
| copying | 9 | 22.8 | 48.1 | 1.99 |

**Fix.** From format 6, a receiver whose auditor finds a relay `unverifiable` says so in its link report. Sources then have the named relays' children decode or copy, as under quarantine, but keep the liars in their plans.
That lasts while they are named, or until the source restarts. Below a lone liar that answers auditors, nothing changes.

**Cost.** Below a liar that hides its packets, or where inquiries time out, quarantine's costs now apply with it off: children decode, and those with less than rank n copy and lose their dormant feeds. A lying receiver can bring that on too, but only below a named relay.

**Tests.** `scenarios/second-liar-hidden-and-unquarantined.toml` and `a_second_liar_that_drops_auditors_requests_is_named_with_quarantine_off` were expected failures.
