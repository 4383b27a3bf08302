# How an addressed_only receiver accounts for what it is not sent

[The design](addressed-only.md) gives such a receiver two signed facts: the writer's *counts*, and keepers' *denials*. This entry is about what the receiver does with them. The code is `order/src/receiver/accounts`.

## The problem

An ordinary receiver has one proof of order: it holds every batch, and each names the history before it. Everything above it leans on that. A position has a history, receipts are unbroken runs, the store's gaps are what to fetch, and lag is a difference of numbers.
A receiver that is sent one batch in 900 has none of this, and must still never pass over a command of its own.

## Three marks

Each number is *others'*, *open* (it may be ours, so fetch it), *own* (seen), or has no mark. A subscription delivers what the store holds, as ever, and passes a run that is marked as others'. That is the only new branch in its loop.

| choice | the other way | why |
| --- | --- | --- |
| A number with no mark goes to a keeper, and never into a cursor. | State the whole hole, and let the parent pick the own batches out. | After a cut of 90 s at the full rate, the parent would fetch 180,000 batches to find 100. It also left repair as it was. |
| A position stops only where the log's history is known. | Step to the end of every run. | A position with no history resumes as `unvouched`, and a consumer's receipt for it counts for nothing. Heartbeats give such a place every second. |
| Each account names the branch of its numbers, and of the one before. | 4 B of history in each back link, as first designed. | Counts lie within one writer's run, so their header already names the branch. Denials are cut where a branch ends. Neighbouring accounts then overlap by one number, and a chain of them is as good as a chain of batches. |
| If two accounts disagree, forget them all. | Decide which is the later. | Forgetting costs one question, and cannot be wrong. The same rule bounds the memory, at 4,096 runs. |
| Receipts fill their gaps from the accounts. | Feed them each run of others' batches as if it had arrived. | Runs overlap, grow and come in any order, and a receipt takes an overlap for a fork. |
| It never declines its feed for being behind. | As other receivers do. | Its feed brings a batch for no more than repair would. |

If the numbers that are left in a run are as many as the own batches that it lacks, all are its own, and it asks no keeper. That covers a lone lost command on an idle stream, and a stream whose batches are all for everyone.

## What went wrong

- **A position that could not reach a void.** It stops only at known histories, and the next batch usually gives one. But no batch comes at the start of a void, or where the keepers have lost one. A substation that was off while the log restarted then stood still until the old numbers expired, and missed 17 to 42 commands on each of three seeds.
  Sweeps with random faults had not shown it. I found it by listing every way in which a run of others' batches can end. Such a position now goes on with no history, as after any gap. `scenarios/addressed-away-while-the-log-restarts.toml` is the test.
- **A receiver with no subscriber asked nothing.** After a cut or a failover, its `lag` then counted others' batches until they expired. It now asks, and still fetches nothing.
- **Forgetting cost more than a question.** A check of real clients found a substation that caught up after a cut, stood still for 3 to 6 s at a time, and so lost four commands to expiry. Past 4,096 runs the accounts drop the lower half, with the history that each own batch follows. A denial brings the marks back, but not those histories, and a batch that the store already holds is never seen again. So the position could not step up to it.
  It now reads that history from the held batch. The test is `others_batches::it_goes_through_more_held_batches_than_its_accounts_remember`, in which only the first command came before.
- **That was half of it.** In the rerun the substation crawled, at 40 commands a second. Once its held batches had expired, it asked about the numbers only up to the next that it held, as an ordinary receiver does. So each command took a denial, and relays admit 26 questions a second. It now asks about the whole expired stretch. In `and_as_quickly_if_they_have_expired_meanwhile`, 159 of 2,400 had come within a second, and now all do.
- **Proof of a fork was thrown away.** A second reader (a model) saw that if a writer's memory is put back, two histories have one branch. The accounts noticed, forgot, and began again, and a position then passed by its branch. They now end every subscription from that number on.
- **A command that was left out in mid-stream took 418 ms.** An ordinary receiver sees the next flight, and this one needs a heartbeat. At 10 flights a second the writer was neither busy nor idle, and beat once a second. It now beats after each flight for such a receiver, up to ten times a second.
- **A backlog never grew urgent.** I ran 218 existing tests with every receiver made `addressed_only`. One showed a returning subscriber that lost 815 batches behind a full trunk, as its holes stayed in the class that gives way to the feed. They now rise as they near expiry, like any other receiver's.
  Three more of its kind were [the feed's fault](extracts.md#a-feed-that-never-gave-way). In a fifth, a position from a log that was put back ends with an error, where an ordinary receiver gives a gap once the batches have expired.

## Not done

- A head's news still gets 100 ms to come live before the receiver asks. With 20 ms, a lost command would come sooner. But heads outrun a wide mesh's feed, so one command for everyone could bring the keepers 9,000 questions.

## The lab

Batches have *audiences*, and the fault `regroup` changes a group. The checker works out whom each batch was for from the fault log. For 2 s after a change that is open, so in the simulator it also takes the addressees from the source's answer. Passing over an own batch then breaks a rule at once, whatever room the lines had.

The liar `omit` leaves out single flights, heartbeats and denials. Unlike `drop` it answers repairs, so the checker still holds the receiver to every batch behind it. Two of them collude on both of one substation's lines in `addressed-behind-relays-that-omit.toml`.
