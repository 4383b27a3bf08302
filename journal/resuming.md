# Resuming a job, and forgetting a publisher

## The problem

`publish --resume` skipped as many batches as its id had committed, whatever they were. A publisher that had been displaced from the
table of 4,096 looked new, so its retry or its resumed job was sent twice. And every `publish` without `--id` was the publisher `cli`.
The options were weighed on paper, and only the chosen ones built (278fee2).

## What a resumed job must match

The log kept the last batch's fingerprint, but two switching orders may well end alike. So the ledger now chains all of a
publisher's fingerprints. The source does the comparing, in `CheckSent`: that sends the skipped batches once more, but no client needs BLAKE3.

A new field in the ledger would have needed a new segment format and new messages. Everything that holds a ledger ends with
room that 0.3.0 ignores, so the new part goes there. A ledger that has passed through 0.3.0 lacks it, and a resume is then refused.

## Displaced ids

| option | fault |
| --- | --- |
| never displace | an id for each job uses the table up for good |
| a larger table | the same fault, later |
| refuse every unknown id once the table is full | so is every new one |
| let the client say how old its retry is | nothing for older clients, or for a job that starts again from nothing |
| a Bloom filter of displaced ids | it refuses a few new ids, aloud |

Only the last never gives a wrong answer. Its price is that a displaced publisher cannot come back under its old id.

## The default id

A pool of ids fails in a failover, when another command may take one before its owner is back. Random ids would displace lasting
ones, fill the filter, and hold a shell loop to 4,096 commands in each retention time. So they have a table of their own, and
are displaced at once. The source says below which number it may have forgotten one, and the client refuses a retry that may lie there.
