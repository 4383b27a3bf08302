# `--yes` gives up nothing

## The problem

Five known issues had one shape. A command could lose acknowledged batches, printed a line about that, and went on if it had `--yes`, which every script has.

| step | what was lost |
| --- | --- |
| A merge, where each side had added a stream | Both streams' batches. |
| An order that was "AT RISK" | What only the missing keepers held. A job that resumed then sent those batches again, and receivers that had had them ran them twice. |
| An order while the only survivor could not read one file | Its whole log: 0 of 200 batches came back, and 177 did once the file was moved aside. |
| A printed order, or an era raised by hand | `apply` ran none of the checks of `log restart`, so it could lose as much, or halt a sound stream. |
| Revoking a source's key in a script | Nothing, but a thief's batches were delivered and nobody had chosen that. |

A sixth was on no list: `apply --yes` renamed a stream, and a batch that was a second old was gone with no warning and no gap.

None of these losses can be prevented. An order exists to go on without some keepers, and two streams that were signed under one id cannot both keep it. But each can be made a choice.

## The rule

A step that may lose a stream's acknowledged batches is refused unless `--give-up` names that stream. Each check yields a list of losses, and one function compares the list with the flag (`operator/giving_up.rs`).

| option | verdict |
| --- | --- |
| Ask at a terminal, and let `--yes` answer in a script | It is what we had for revoking. The default was unsafe just where nobody watches. |
| A bare `--force` | A script that has it for one stream would give up any other too, such as one that a merge drops by surprise. |
| Let a deletion pass if every subscriber has finished | A monitor knows only the subscribers that run now. One that is down has not finished. |
| Refuse in `apply` alone | A signed version can be copied to nodes by hand, and only `sign` sees both sides of a merge. |
| **Refuse in `sign`, `apply` and `log restart --print`** | With an offline key the flag is given twice. A misspelt stream name is now caught before it is signed. |

`apply` checks a new era with the code of `log restart`. An earlier try at that [was undone](bugs/log-refused-order-stays-signed.md), because it refused a merge whose keepers were beyond a split. Now an era that comes from a merge's other side needs only the flag.

We first judged the risk at one moment. A monitor that had run for two seconds then called a sound log at risk, since a source's word on its keepers had come and their own had not. The command now gives keepers another 2.3 s before it says so. Our first form of that wait repeated only the judgement of risk. So an order could pass the refusals while no keeper had spoken, and then be found safe once they had, though it deleted two that could go on committing. An existing test caught that, after several runs had passed. Both now judge the same status.
A run on starved cores then showed a second false alarm: `log_diverged` is listed for minutes after an order has mended it, and made the next order look at risk. A source's alarm now counts only while no source writes.
Through a source every order is at risk, because only a monitor hears what each keeper holds.

## Not sending a lost request again

An [earlier argument](what-no-log-can-know.md) said that refusing a repeat after an order "only moves the choice to a client that knows no more". That was wrong: the client knows whether it has a batch in doubt from before the order, and the operator knows whether a repeat does harm.

From format 7 the topology notes each stream's last *lossy* era. To a publisher that has committed nothing since that era began, the writer reports its first number as `forgotten_below`, and sets `may_be_lost`.

- A publisher with a batch in doubt already ended on `forgotten_below`, so clients of 0.6.0 do this too.
- `CheckSent` refuses while `may_be_lost` is set, unless the caller says `resend`. We could not reuse `forgotten_below` for that, as a source of 0.6.0 also sets it for every new id once it remembers 4,096.

An era is lossy unless its order says otherwise. So one that is raised by hand or by a merge is, and a version that is copied past `apply` errs on the safe side. `log restart` marks its order only if it was at risk, so a script that always has the flag costs no job its resuming.
The first era of a stream that replaces a deleted one at the same source is lossy too. Without that, `publish --resume` after a renaming sent the whole job again. We first keyed this on the stream's first era being above 0, and the test showed that a renamed stream starts in era 0.

**The price.** After a lossy era the log cannot tell a lost id from a new one, so the first `--resume` of every new id needs `--resend` on that stream, for good. A time limit would end that, and would let a job that is resumed late run twice. At format 6 nothing is noted, and a lost request can still be sent again.

## What needs no flag

`log expire` and `expire_before` name the batches that go. An order that keeps a majority of disks needs none either, though it does without an absent keeper that may be the only one to hold some batches past `retention_s`. The command says so. To refuse that would make the flag a habit, as nearly every order does without a keeper. Deleting a running keeper is refused while it holds the only copy of anything, and no flag overrides that.

## Tests

`cli/giving_up.rs`, the merges in `cli/slips.rs` and `cli/operating.rs`, `cli/revoking.rs`, and `a_publisher_is_told_not_to_repeat_a_request_that_was_lost_with_most_disks` in the log's simulation. With the writer's notice taken out, the four tests of `giving_up.rs` that resume or retry failed.
