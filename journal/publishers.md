# Publishers: turns, tickets, and repeats that cannot be checked

Five faults lay between a publisher and the log. Three were wrong answers.

## A job made commands stale

With `publish` sending a file at a declared rate of 100, another publisher's command waited 2 to 8 s behind the job's 256 batches, and `subscribe` left it out as stale.
The manual told bulk senders to set a small window, for which the command has no flag. Three jobs also filled the source's 32 MB, and a command was then refused.

| option | a lone command waits | |
| --- | --- | --- |
| one queue (0.4.0) | 256 gaps for each job | |
| a flag for a small window | a few gaps for each job | It needs every job's owner to know. |
| round robin | one gap for each job: 330 ms beside 40 at a rate of 100 | By arithmetic. Not built. |
| **new publishers first, as FQ-CoDel has flows** | one gap: 8 ms at 100, but 830 ms at 1 | By arithmetic. |
| **that, and it may go ahead of its time** | under 50 ms at rates from 1 to 2,000, beside up to 40 jobs | In the log's test world. |

The loan is at most one full batch's cost, and only while other publishers wait, so a lone publisher's admission is what it was. Jobs repay it.
Questions cost no turn and wait for no admission, since `publish` asks one before its first batch. A full queue now sheds from the publisher that holds the most.

A publisher that has had its turn keeps its place in the round even while it has nothing to send. Otherwise one that waits for each outcome would always be new, and could starve the jobs.
So a second command within one round waits for that round.

## "Committed" for bytes that nobody compared

A writer holds fingerprints of the last 16,384 batches, and gets no expired ones from keepers. For an older repeat it said "committed", whatever the bytes.

- **Plain "unknown"** was tried first. The random faults got stuck at seed 47: a true retry was unknown for ever. So the outcome is its own kind, `unchecked`, after which a publisher goes on.
- **Fingerprints in checkpoints** would cost 2 KB for each publisher, 10 MB at the limit, in every segment.
- **A running digest in the client** would settle every true retry exactly. It needs the client to hash each batch, and a second copy of the digest's logic. Not built.

The 16,384 were only 8 s of a full stream, so a publisher that was away for that long would have met "unknown" with no fault at the source. The writer now also keeps each publisher's
last 256, which is all that one call can leave in doubt. What is left needs a new writer as well.

## Two idle programs with one id

A program's rank was the last request that it had seen, so two that had sent nothing looked alike, and the replaced one could keep the id. A first opening now earns a ticket:
the epoch, and a count. The higher wins at any source, with no question to the keepers. That deletes `Rival` and its two kinds of refusal.

A client of 0.4.0 has no ticket, and is ranked by what it has seen. A source does not remember tickets of closed calls: that needs a bound, and the numbering already stops a program whose id has moved on.

## Questions that name too little

- **No stream.** A moved source answered for its present stream. Its former keys gave it away, but only until a revocation or the stream's deletion. Format 5 records the move itself.
  Refusing every such question after any revocation would have needed no record, but would break programs at sources that never moved. Opening a call is not refused: its answer is true of what it will do.
- **No instance.** `CheckSent` beside an open call on the same connection cannot tell the asker's own call from another program's behind a proxy. It left the call open and judged its first offer by its date, and a client with no
  dates looped for ever. It is now refused, with what to set, which deletes that state machine.

## GOAWAY for tiny offers

The HTTP/2 library charges 256 B for each small unread frame, against half of the connection's window, and ends the connection past that. A call's window of 2 MB holds 77,000 offers of 14 B, and the budget was 37,000.
Neither hyper nor tonic passes the budget's own setting on. Reading ahead only doubles the count, and a smaller call window slows far publishers. So the source's connection window is now large enough
for the budget to cover two calls of the smallest frames. Memory is bounded by the calls' own windows.

## The design in 0.5.0: repeats, questions and giving up

For today's rules, see [publishing](../docs/api.md#publishing).

A repeat is called committed only if its bytes match. The writer can compare the last 16,384 batches, and each publisher's last 4,096, or 256 if very many are busy. A new writer has only the first of these, less what has
expired, and each publisher's last. Any other repeat ends as unknown, marked `unchecked`, and the publisher goes on.

- **Asking.** Before `outcome` says "not sent", and before `last_request` or `skip_sent` answers, the source ends that publisher's call, so no offer that is stalled on its
  way can make the answer untrue. A publisher that still runs reconnects and offers its batches again. The next such question then waits for four times as long as that took, up to 3 s, so polling one id cannot starve it.
  Questions wait too once 16,384 different ids have been asked about in 4 s.
- **Failover.** A publisher tries its sources in turn until one is the writer, and moves on within 3 s from one that is lost or has no keepers.
  It also keeps a call waiting at each, and with a batch to send moves at once to another that [takes over](../docs/log.md). Its first opening does so only if it names the `stream`.
- **Giving up.** Once the opening or a batch has waited `give_up_after` (30 s) for a source that serves, it fails, and so do all batches after it. An idle publisher never gives up.
  Time behind a queue that moves does not count, nor time for which your program was stopped. A batch that is still crossing a slow line gets up to 30 s.
  With a standby listed, a lost source is left within half the limit, but not in under 1 s. A limit of zero gives up at the first failure, which may take 3 s.
- **One stream.** A publisher keeps to the stream of the first source that answers, and passes over a source that has left it. Name the `stream` to be sure of it from the start,
  when a listed standby may have been given to another. A renamed stream is another, and needs a new publisher.
  A source that has left another stream refuses `last_request`, and says "unknown" to `outcome`, unless they name the stream.
- **Restarts.** Give a new publisher's `skip_sent` the whole job. It skips what the id has committed, and fails, with nothing sent, unless the job
  starts with exactly those batches. `last_request` is their count, and says nothing of what they held. Batches that were [lost with the keepers' disks](../docs/log.md) no longer count, and are sent again.
- **Ids.** Keepers remember the 4,096 lasting ids that were last active, and refuse one that they have forgotten, so nothing is sent twice.
  That may refuse a new id too: one in 500,000 once they have forgotten 10,000. `Publisher::temporary` makes up an id for one run, which displaces none of those.
  Such ids start with `tmp~`, and keepers remember the last 1,024. Once they hold that many, `skip_sent` and `Client::last_request` refuse any other that you give them, as it may have been forgotten.
  A publisher that opens under it numbers from 1 again.
- **Age** runs from the call to `send`, through back-pressure, retries and failovers.
- **One program for each id.** Opening a publisher ends any other with the same id, which gets an error. One that merely reconnects does not end the program that replaced it.
  One that lies idle at a former writer gets its error when it next sends.
- **Back-pressure.** The source admits the stream's declared rate. Up to 50 ms of that await their outcome, from 256 to 4,096 batches and within 24 MiB. Then `send` waits.
  Publishers take turns, a batch each, and one that has had no turn in this round goes first. So a lone command does not wait behind jobs.
