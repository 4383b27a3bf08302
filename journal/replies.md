# Replies stay at the receiver

## The problem

To answer a command, a substation needed a stream of its own. A reply has up to 4 KB, must survive loss, a relay's death and a failover, and is never shown twice. All 900 may answer at once, within 200 ms.

## Where a reply is kept

| option | why or why not |
| --- | --- |
| in the stream's log | 3.6 MB on three disks for one command, and a receiver could fill the keepers. |
| at the writer, which acknowledges it | The writer may die with it, after the receiver has let go. |
| **at the receiver, until 8 MB of newer ones displace it** | Any writer can ask again, by the [queries](receipts.md) that exist already. Nothing is acknowledged. |

Showing each once then costs nothing: the client asks only for receivers that it has not heard, and a receiver's first reply stands. A lane starts afresh under a new key, so the node keeps the replies too, and hands them back. A restart of the process loses them.

A reply goes only to the receiver that delivered the batch. Acknowledgements go to every fallback, but a reply there would be another substation's word.

If the output is too long, `subscribe` warns and acknowledges. Cutting it would be a wrong answer, and failing would operate the breaker again at each start.

## Floods

A receiver's first relay takes only its own letters, within its share. With one receiver sending megabytes of junk a second at a trunk of 10 Mbit/s, each of another's 100 replies came within 60 ms.
The price is a receiver's lasting rate: by arithmetic about four of the largest replies a second on the whole grid, and 240 on a small mesh.

## Speed

Receipts take both ways back at every relay. Replies would then put most of 3.6 MB on each link near the writer, so a large letter takes one way, and both only when it is repeated. I did not measure both ways for large ones.

`cargo test --test mesh all_900 -- --ignored --nocapture`: the grid in the simulator, with 2 ms links and 1% loss, while relays still gathered for 2 ms. All answer in the same instant, once the last has the batch. Milliseconds from publishing to the last reply:

| 100 B | 1,000 B | 4,096 B |
| --- | --- | --- |
| 72, 73, 71 | 79, 85, 83 | 103, 88, 88 |

My first run showed 275 to 673 ms. The test had receivers answer before they had the batch, and the writer counts a reply only with a receipt, so each waited for a reminder.
