# Sending ahead of the statement

**Problem.** Each relay held a whole flight until it had signed for it, so twelve hops were held to flights of 5 to 8. But [a flight costs as much as four batches](cold-memory.md).
The aim was 12,000 batches a second over twelve hops on 32 cores. **It is not shown, and these figures say that it is still missed.**

Figures are from one stream over twelve hops of 1 ms, with 1% loss behind a liar, on six threads of a busy Zen 5 virtual machine. Costs are µs for a batch of 48,000 B.

## Design

Merely sending the statement last overlaps nothing, since a child's coefficients are drawn from its parent's root. So the parent sends a *preview*: the label, and the roots that it means to sign.
The child mixes under those, sends the result on with a preview of its own, and keeps the hashes of what it used. When the manifest comes, it compares them. Only a mix that has passed can reach the signer, by its type.

| what could go wrong | why it does not |
| --- | --- |
| An honest relay is blamed for what it mixed from false packets | Its emission takes the serial of the parts only if it signs exactly their roots. Otherwise it goes whole under a new one, and packets without a manifest count against nobody |
| A parent never signs | Nothing passes the gate or is tallied before the manifest, as before |
| A liar makes every flight go twice | A relay leaves four flights unsigned at once, and then one a second. Capped links take no part |
| A preview is lost or false | That hop stores and forwards. It has kept every packet |
| A burst takes the manifest, which now comes last | The last two generations stay to go between its shards |

## How large a part

1,000 a second in flights of 12 ms, three runs each, in turns. A relay's figure includes the liar.

| flights | a relay | a keeper | median, ms |
| --- | --- | --- | --- |
| 7, whole, as before | 261, 261, 265 | 236, 235, 237 | 40, 44, 41 |
| 12, whole | 233, 225, 223 | 194, 186, 184 | 50, 50, 48 |
| 12, in parts of 3 or more | 245, 253, 250 | 192, 194, 188 | 43, 44, 44 |
| of 4 | 247, 244, 250 | 188, 189, 192 | 44, 42, 43 |
| of 6 | 243, 229, 242 | 188, 179, 186 | 45, 42, 45 |

**By itself, cut-through saves 6 ms and costs a relay 5 to 10%.** Each part wakes the child, and in the lab a timer too. The larger flights that it allows save 13%. We took parts of 5, which cut a flight of 16 in three.

**Wrong guess:** that smaller parts would be quicker. Parts of 2 were not. The source, the liar, the last relay and the receiver still take whole flights, and each relay's one thread still needs 2 ms for one.

It was first on from six hops. There flights grew only from 9.7 to 11.2, a relay went from 200, 218 and 203 to 214, 192 and 200, and the median stayed. So it starts at nine.

## Result

d152e5c8 against f3fb09be, which also has changes to the other roles. Runs last 4 s, and the first second is the worst in all.

| a second; the same on 32 threads | build | flights | a relay | median, ms | p99.9 |
| --- | --- | --- | --- | --- | --- |
| 1,300; 6,900 | before | 6.9 | 231, 218, 232 | 42, 37, 41 | 106, 82, 85 |
| | after | 10.4 | 205, 193, 204 | 36, 35, 36 | 64, 68, 66 |
| 1,600; 8,500 | before | 7.9 | 202, 211, 209 | 51, 67, 62 | 185, 173, 159 |
| | after | 12.8 | 185, 196, 191 | 39, 42, 40 | 93, 92, 82 |

Those declare about twice their rate. At the lab's usual 1.5 times, 1,300 a second is too little for a prepared heap, and the p99.9 went from 111 to 124 ms to 87 to 93.

## Attacks

A hostile relay in a line of eight garbled and re-signed its parts and manifests, under 100 seeds. No honest relay was named or had a packet taken for false. Thirteen kinds of liar, each with a relay killed below it, broke no promise in 64 simulated runs.
The lab's liars rejoin their parts before they lie, so they test only the relays around them. Lies within parts are in that fuzzer and in `carry`'s tests.
