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

**Left out.** A consumer that is not connected does not count. Its name may be a forgotten trial, which would show as behind for ever. Reports do not name the slow consumer either. Both need a list of consumers in each report, and the gauge already holds their names.
