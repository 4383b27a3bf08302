# Dropping late answers costs fresh commands on a way that stutters

Measured by a tester (a model) of the rule that a late answer to a nonce counts as lost. It is a price of that rule, on the safe side: no age was too low, every batch came, and each stale one was marked.

**The run.** Real processes on a busy machine. Both relays were stopped together for 0.02 to 1.2 s, and then ran for 0.01 to 0.2 s, over and over. Each run had 400 commands, ten a second, valid for 3 s. The two builds ran side by side, with the same pauses, and differed in little but that rule.

| build | called stale, though under 2.9 s old | given no age |
| --- | --- | --- |
| without the rule | 27, 7, 1 and 6 | 23, 0, 0 and 0 |
| with it | 40, 13, 8 and 30 | 55, 0, 0 and 53 |

With stops of at most 0.6 s, no fresh command was stale in two runs with the rule, or in two of 0.6.0.

**Likely cause, not traced.** On such a way many answers take over twice as long as the one before. Each is dropped with all other open nonces, so the last tie lapses more often before the next comes.

**Left to try.** Keep a late answer's tie if none has come since the last was dropped. It was not changed, as the way must stand still for most of the time, and the rule ends stale commands after every halt of the log. It has no test.
