# What the first lie costs

All figures are from the simulator. Bytes are `inquiry_bytes`, which counts each request and answer once for every link that it crosses.

## The problem

Below a liar every relay differs from its replay, so each is a suspect. Every receiver that saw the first lie fetched a generation's packets, 60 KB, for every suspect on its path, about five times over and by two or three routes.
The links' quotas dropped most of the requests. Three failures in a row list a relay as `unverifiable`, so operators were shown one liar and about a hundred honest relays. A dilated run of the whole grid first showed it.

A second liar can pick one victim and stop after 20 lies. So every receiver must check every suspect of its own: [a draw among them](sharing-inquiries.md) had let liars go unnamed. The checks had to get cheaper, and not fewer.

## Options

| option | what decided it |
| --- | --- |
| Have unexplained errors wait for their turn | A brief second liar is then missed. Not built |
| Relays merge equal requests and cache the answers | Receivers audit different generations, and a relay would have to verify all that it caches. Not built |
| Fetch only the liar's packets, and replay downward from them | It saves a factor of the path's length, and then rests on the liar's good will. Not built |
| Put the liar's other leaves in every trail | No request is needed, but every flight grows by 4% at twelve hops. Not built |
| **Compute the packets at the receiver** | Chosen. It settles three inquiries in four with no message |
| For the rest, send a digest of a guess | Built, in 41978e7f. One guess in 70 was wrong, and those took over half of the bytes |
| **For the rest, ask for a sketch** | Chosen |

**Computing them.** A relay stops reading at n independent packets. So all that is made below the liar's child lies in the span of that child's n inputs, and the replay knows each packet's coefficients. A receiver with n of those packets can solve for all the others.
It need not trust the result, since each statement has a signed root. That clears every suspect but the liar's own children. For those it lacks the liar's unused packets, without which the liar's root cannot be checked.

It fails where a relay needed an extra input, where a receiver has fewer than n packets of one emission, and above a second liar.

**Sketches.** An error of rank ρ lies in a space of ρ dimensions, which mixing keeps, and which the receiver has seen. So ρ bytes of a spoiled packet tell it the whole. The answer is those bytes and the leaves that the auditor cannot compute: about 350 B.
But a second liar can take the first one's errors out, and the auditor has then seen the wrong space. To find that out and ask again would cost a round trip, and on long links the relay has by then let go of the packets.
So the request has four secret checksums that are blind to the errors seen. A relay whose packets fail them sends the packets whole, as before. Either way the auditor ends with packets that the parent's root vouches for, so proofs are as they were.

## What each change gains

The whole grid is `scenarios/bench/whole-grid.toml --duration 0.15`, with a harmless fault at 1.6 s so that the run outlasts the requests. Each row is one run.

| | inquiries | MB | messages dropped | honest relays `unverifiable` |
| --- | --- | --- | --- | --- |
| before | 18,752 | 1,303 | 27,273 | 97 |
| computed, and else guessed | 36,128 | 141 | 2,474 | 10 |
| computed, and else sketched, with the new quota | 36,545 | 67 | 41 | 0 |

Twice as many inquiries are made, since an auditor has 32 open at most, and most now close at once. In all three runs the simulated grid fell behind, by a median of 0.14 to 0.17 s, so these runs say nothing of latency.

With two streams for 0.08 s, guesses took 38 MB and sketches 17, with about 1,300 drops each. So the drops were not a matter of bytes: a link's quota counted each message as a kilobyte. It now counts a quarter of that.
With one stream of 500 a second, 53 relays and 300 receivers, computing and guessing took 223 MB down to 1.6.

**A wrong guess.** We took the guess to be enough after that last run. But a relay needs an extra input now and then, and a receiver sometimes has packets from two emissions. It then fetched whole packets for several suspects, each over a long route.

## A second reading

A second reader went through the change for three things, and ran it again.

**Can an honest relay be named?** No more than before. Whatever is computed or sketched must fit the parent's signed root, and the proof is then verified as any other. But the properties that show this on random meshes drew only formats without sketches. They now draw format 7 too, and held for 1,000 cases each.

**Are second liars named as surely?** We ran the 21 scenarios with second liars or colluders on fresh seeds, 12 of each, or 3 of the five heavy ones, with the change and on a slightly older tree without it. Every liar was named in all 207 runs of each build, and no honest relay was. The slowest naming of a scenario moved by over 0.05 s in two: from 0.11 to 0.03 s at half rank, and from 1.12 to 1.32 s at the full rate with no quarantine, where the median fell from 1.02 to 0.88.
Three of those scenarios held on real processes too.

**What can a hostile receiver do?** It found one thing. A link's quota counted the bytes of an answer, and a sketch is short, though its checksums read all the packets four times. With the quota in quarters of a kilobyte, a link got 2,000 short answers at once, where it used to get 1,000 messages of any kind. An answer now counts for at least a kilobyte. Terms with any columns at all get one answer at most, and cause no panic.

With that, and on a later tree, the whole grid's run took 76 MB for 37,001 inquiries, and dropped 45 messages. One receiver listed one honest relay as `unverifiable`, which was no child of the liar. We did not find which of the two changes moved the figure.

## What is left

- The aim was 50 MB however many receivers see the lie. It is 67 to 76, and still grows with their number, at about 80 KB each. Hedged requests by a second route are about a third of it. They stay, as a suspect can drop the first.
- Every node still gets the proof, which is about 70 KB and its plan. That is not in these bytes.
- Sketches need topology format 7. Under format 6 only the computing applies.
