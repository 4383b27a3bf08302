# The gateway keeps its requests until they have numbers

## The problem

The master's gateway handed each request to one publisher and forgot it. Three expected failures had that cause:

| trouble | on 0.6.0 |
| --- | --- |
| A batch for a receiver that has just been deleted ends the publisher | Other stations' commands were refused for a second. |
| A burst on a crowded stream leaves a long queue of stale batches at the source | None of the next 144 commands operated. |
| The log has forgotten an idle publisher, and the writer changes | The next command was refused. |

## The rule

`gateway/src/outbox` holds each request until it has a number. To get past a publisher, it abandons that one and offers all that is still valid through a new one, in the same order. The tickets make that safe: a request may be in the log twice, and the copy that gets its number first is the one whose reply counts. A commit is called "not given" only once every copy is known not to be sent.
The new publisher's id has the old one's stem, or the RTU's gateway would take it for another master's gateway, and refuse commands that follow closely.

A request that is twice the first to fail is given up, so a batch that the source always refuses cannot block the rest. For a deleted receiver that would cost two publishers a batch, so the gateway also asks about the receiver at once.

## Crowding

| option | verdict |
| --- | --- |
| Refuse new commands while the source's queue is long (0.6.0) | It began only when a late commit's refusal came back. Behind a long queue no commit is ever sent. Removed. |
| Always keep a window, with slow start | Not built. Over a round trip of 0.6 s, a burst of ten commands would take three round trips to start, and be refused where today it passes. |
| Abandon the publisher, and do nothing else | Not built. The new queue grows as the old did, and the gateway takes one more share of the stream each time. |
| **A window only once a request has gone stale in a queue that moves** | Built. The gateway abandons that queue once. It then keeps as many offers at the source as got numbers in the last tenth of `--valid-for`, and sends commits first. |

"A queue that moves" is 0.6.0's measure: how long the oldest offer has waited while earlier ones got their numbers. A stall does not count, which [an earlier fix](bugs/gateway-crowded-stream-carries-no-commands.md) had got wrong.

My first window was one larger, so that it could grow. At a share of two batches a second that put three offers in the queue, a command's two batches took over 3 s, and none of about 1,600 operated. It grows without that, as the span that it counts over is longer than an offer takes.
In virtual time the gateway now uses at least 80% of shares of 2, 5 and 30 batches a second, on each of 20 seeds.

**Price.** One dip of `--valid-for` when crowding begins. The abandoned queue still drains, and takes a share of the stream meanwhile.
