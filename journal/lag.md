# Where a receiver's lag is measured

**The problem.** Two scripts on real processes made the monitor say `live, lag 0` of a substation that was getting no commands. In one, a consumer had hung for 25 s with 60 commands waiting. In the other, a receiver had no subscriber, and had left its feed.

**The cause** was the same. The lag was the distance between the log's end and the lane's cursors. A cursor passes a batch when it hands it to a queue, and 2 MiB of buffers lie behind that. With no cursor, the largest distance was 0.

**The rule.** The lag is measured at the last place that the receiver can see: a consumer's acknowledgement, a subscriber's reading, or else the receiver's own verifying. Receipts already follow the last two, so the gauge lives beside them, in `receipts/src/responder/lag.rs`. It fills the two fields that every report has. So it works at format 6 and for monitors of 0.6.0, and idle traffic is unchanged.

| option for a subscriber | why not, or why |
| --- | --- |
| Count by reading alone. | A consumer that hangs on its only command has read it. For a rare command that is the usual case. |
| Count by a consumer's position. | The position passes other receivers' batches up to 5 s late, and a gap only with the next batch. A healthy consumer on a stream of addressed commands would always be behind. |
| Count from the first batch that it was sent and has not acknowledged. | Chosen, beside reading. It costs the lane up to two more inputs for each batch or group of them. |

| option with no subscriber | why not, or why |
| --- | --- |
| Fetch what is missing. | An idle receiver rests so that a narrow line can serve its neighbours. |
| Be `behind` while anything is missing. | Nothing fetches it, so each short outage would page an operator for `keep_s`. |
| Count only from the newest batch that came. | It says `live, lag 0` again as soon as one batch gets through, while `trace` lists hundreds as not received. |
| Count all that is missing, and be `behind` only while new batches fail to come. | Chosen. `live, lag 400` says that the feed works now, and that the first subscriber has 400 batches to fetch. |

**Result.** The two scripts now show a lag of 60, and `behind, lag 437`. The cost of the extra inputs was not measured.

## A consumer that has gone

At first a consumer that was not connected did not count, since a forgotten trial would have shown as behind for ever. So a substation whose only application had crashed was `live, lag 0` while its commands waited.

**The rule.** In each stream that no call reads here, a consumer counts from the first batch for this receiver that it has not acknowledged. The lane skips the batches that it has seen to be for others, so a dead consumer with nothing to do pages nobody.

| what makes a consumer gone | why not, or why |
| --- | --- |
| `connected` is false. | My first plan. But a library sends its acknowledgements again every 5 s from a task of its own, and reopens its subscription only when the application asks for an event. After a receiver's restart, a hung application is therefore connected, and has no call. |
| No call reads the stream here. | Chosen. It also covers a fallback, which only gets acknowledgements. Those pass others' batches up to 5 s late, so a fallback waits 8 s. |

| what ends the alert | why not, or why |
| --- | --- |
| The waiting batch expires. | The alert would clear by itself at the moment when the command is lost. |
| Another application has read the batch. | A live logger would hide a dead breaker. |
| The run ended cleanly. | A service that was stopped for maintenance and forgotten is as dead as one that crashed. |
| Only `consumers delete`. | Always true, but one forgotten trial pages for ever. |
| Deletion, or a day of being behind. | Chosen. The lag still counts that consumer afterwards, so nothing reads `live, lag 0`. The day is kept in memory, and so a restart begins it again. |

**Left out.** Reports do not name the consumer: `consumers list` does. After a restart, the receiver no longer knows which earlier batches were for others, and counts them all.
