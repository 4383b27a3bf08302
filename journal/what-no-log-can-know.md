# What no log can know

## The problem

After [charters](charters.md), four ways were left in which a number gets two contents, and one in which a batch is acknowledged for nobody. Each had been narrowed several times. We wanted to know whether another
attempt could close any of them.

The method is the same for all. We give a *bad* run and a *sound* one that bring the deciding nodes the same disks, memory, clock readings and messages. The nodes then act alike in both.
If the product has to go on in the sound run, it goes on in the bad one. These are arguments, and nothing here was measured.

| bad run | sound run that looks the same | why it must go on there |
| --- | --- | --- |
| Keeper B's memory is put back to a snapshot. Every node in reach either never heard B since, or froze with it. The peer that holds B's later votes is dead | B and those nodes were paused at the snapshot, and the peer died then | One dead keeper and a pause must not halt a stream. No node even sees the pause |
| A source starts on keepers whose disks have all gone back, with its own. No relay or receiver that heard the lost batches is heard in time | The site lost power at the moment of the backups, and those nodes are dead | A power cut needs no operator, and a dead substation must not hold up the other 899 |
| Across a split, two of three keepers are restored under their old keys and addresses. The third and the standby never heard what they committed | The two lost power at the moment of the backups, and the source died | The same. Two lost disks are also more than three keepers bear |
| Each side of a split replaces keepers and gives an order, and both choose one era | Only this side does, and the other is destroyed | An order exists to go on without the other side |
| A source is cut off with most of its keepers and a relay, and is then removed or overtaken by an order beyond the cut. It acknowledges batches until it hears | It is cut off, and nothing happens beyond the cut | Its own region must still get its commands |

The fourth needs a count as well. A side chooses its era from what it alone knows, and may have replaced every node. So among E + 1 possible sides, two choose the same of E eras, whatever the rule.

## What we weighed

| option | why not |
| --- | --- |
| Halt after every power cut until an order | It closes the second and third by giving up the sound run, which is far more common. The first stays |
| Wait for every receiver as a witness | One dead substation halts the stream after a power cut, and a receiver that restarted has forgotten too |
| A counter that survives restores, in a TPM or an outside service | A virtual TPM is restored with its machine. An outside service is one more keeper, with the same limit |
| Choose the era by the order's writer | Both sides often name the same writer, and would then always meet |
| More than 64 eras to leap to | Numbers pass 2^53 at era 512, where JSON's readers round them. That trades a wrong answer after two operators' orders for one after a few ordinary ones |
| Choose the era by the first keeper that survives on that side, as sides share none | It fails where both have replaced all. And a second order must not land on the other side's first, which takes five leaps that are far apart and no sums of each other: 40 to 80 eras, beside the 64 |

The halt and fresh numbers have since been [built and measured](restored-disks-and-memory.md). That also showed that a restore of files, unlike one of blocks, can be told from a power cut.

We also rejected a random start within the era, wrongly. It is [now built](bugs/log-both-sides-order-one-era.md#offsets-within-the-era), and so is [the hypervisor's word](bugs/log-restored-memory-goes-unseen.md) for the first row.

## Halts

Here the bad run must be stopped, so the sound one stops too. None loses a batch or gives a wrong answer. Publishers are refused, the source raises an alarm, and an order ends it.

| sound run that halts | bad run that looks the same | expected failure in `log/tests/sim` |
| --- | --- | --- |
| Most keepers move while stopped | They are backups, set up at new addresses, and the originals commit beyond a split | `keepers_that_were_stopped_through_a_move_go_on` |
| Most keepers get new keys after an era is raised by hand, and before it opens | They are new machines, and the old ones have opened it. `log restart` names runs, and has no such halt | `an_order_that_names_no_runs_outlasts_its_keepers_new_keys` |
| A keeper's machine stands still for longer than a lease, just as a peer dies | It was put back to a snapshot, and had helped that peer and a twin of the source to commit. A longer lease only moves the line | `a_keeper_that_froze_for_long_just_as_another_died_counts_again` |

One more halt looks like the first, and is **not** impossible to end: a power cut after most keepers have saved new addresses, and before their logs have synced them.
A node now [notes the move](moved-keepers.md) before it saves the version.

The first table's expected failures are the two `a_restored_keeper_stays_out_though_…` for its first row, two in `put_back.rs` for the second, `keepers_that_are_restored_across_a_split_…` for the third,
and none for the fifth, which [takes `--give-up`](giving-up.md). In the fourth, [both writers stop](across-a-fork.md#two-orders-for-one-era) once the sides meet.

## Checked by a second reader (a model)

These too are arguments. Each row has an expected failure in `log/tests/sim`, unless it names another.

| what stays | what was tried against it |
| --- | --- |
| An order beyond a split gives up what the old side acknowledged | Its keepers still hold the batches when the sides meet. Under their old numbers they would come after later batches and against a signed notice. Under new ones they would run twice where the old side delivered them, and after the commands that replaced them. An old side that needs the far side's consent halts at every cut |
| A request that was lost with most disks is sent again | Refusing every id's first offer after an order only moves the choice to a client that knows no more. Receivers could say what they had, but a dead one cannot. **This argument [failed later](giving-up.md#not-sending-a-lost-request-again)** |
| Restored disks use a number again, with no witness in reach | Skipping numbers after each power cut, as an order does, gives every subscriber a gap for each sound one. Keeping each epoch's end would let a restarted source stop for a late witness (`put_back.rs`), but only after the number was used, when that witness's receiver has already raised `log_diverged` |
| A second keeper fails within 3 s, or one stays dead after a power cut | A mark of a clean stop is in any backup taken during one. The kernel's boot id shows that a machine did not restart, and not that its folder was left alone. The writer cannot vouch for a new run, which may have promised a twin under its old one |
| A named keeper restarts before its era opens | Naming disks would let a backup from before the opening begin the era twice. The command sees the restart, and asks for another order |
| Most keepers move while stopped | A note of the move is in no backup, and on no disk that was stopped |
| Expiry stops if no disk will read one entry | Any time limit loses that batch, and those that wait behind it, on a disk that reads again a moment later. `log expire` ends it |
| An id is refused after 4,096 others | Every checkpoint and promise holds all ids, so some bound stays. Taking a forgotten id would send its retries twice |
| A writer that stalls for 150 ms is deposed | A stall and a death look alike until it ends, so any timeout has this. One near the promised second would make each real failover as slow. Nothing is lost, and [a duel](bugs/log-slow-syncs-make-sources-duel.md) no longer follows |
| Publishing halts while a log's nodes are partly of 0.4.0 (`cli/upgrade.rs`) | That release counts votes by rules that [gave numbers two contents](charters.md), and cannot store a charter. To vote with it is to take those rules back |

## Who is told

A position holds the hash of all batches before it, so a subscriber that has taken either content fails or gets a `diverged` gap when it meets the other ([histories](histories-are-hashes.md)).
Its receiver raises `log_diverged`. A subscriber that has taken neither has nothing to compare. `sim/tests/mesh/put_back.rs` asserts the notice even in the two runs where the source goes on.

A removed source stops at the first dismissal that any node shows it, or once it has reached no relay for as long as its log keeps a batch. What it acknowledged after an order is among the numbers that the order's signed notice gives up.

## A false alarm

Seed 303 of the random changes of keepers failed with "expired early" at d065e223. We took it for a new loss, and traced it. It is the last row above: the small side gave two orders, the old era went on beyond the split,
and at the heal its source took the new era's expiry mark, cut to the end of its own log. The checker excuses a mark only if that lies in a later era. Seeds 64 to 1,063 held at 570e9110.
