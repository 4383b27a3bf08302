# Charters: the log says who keeps and writes it

## The problem

In 0.4.0 each keeper judged for itself whether it counted, from the topology versions that it happened to see and from what its peers remembered. `try_merge` had grown from two ways into
the quorum to six, and its model had not grown with it. Three wrong answers were left that no further case could mend: an order carried out twice, a fenced source that writes again after an order,
and a failed takeover that undoes a later one. Orders were missed in five ways, and with one of three keepers dead no other could restart.

## What was built

A keeper no longer judges anything. It says which run speaks, and whoever counts asks one function, `Roll::is_quorum`, about the charter in the log. The rules are in [the manual](../docs/log.md#rules).
The roster, the merge, incarnations, the takeover count in epochs and the rules about skipped versions are gone.

| change | what it gains by itself |
| --- | --- |
| seats are runs | a restarted keeper needs no merge, and no peer must remember it |
| the writer drops a silent seat | with one of three dead, another may restart, freeze, or come back with an old or empty disk |
| an order names runs | it cannot run twice or be missed. Six expected failures became plain tests |
| the charter names the writer | an order can say who writes, and a fence that no opening follows no longer changes the active source |
| a takeover names its opening | a held-up takeover undoes no later one |
| a lease binds only sources that a keeper has not known for as long | a takeover with a keeper just dead takes under 30 ms in the simulation, where it took 1.2 s. When a source dies with a keeper at 1,000 batches a second, the slowest simulated batch takes 222 ms |

## When to take a seat away

Dropping a silent keeper C from {A, B, C} is a trade, and both sides cannot be had. Suppose that both {A, B after a restart} and {B, C} could go on. B and C commit while A is cut off. B comes back with an
older disk, and C is cut off. A and B now see exactly what they would see had C been dead all along, and use the numbers again. One lost disk would have forked the log.
So at any moment the log bears either a restart of B or C's standing in for A.

| wait | a second keeper may restart after | a keeper can stand in after an absence of up to |
| --- | --- | --- |
| never (0.4.0) | never | any time |
| 10 s (the first design) | 10 s | 10 s |
| **3 s** | 3 s | 3 s |

A dead process's run never votes again, so dropping it costs nothing, and only a pause or a cut pays. 3 s outlasts the stalls that the scenarios meet. Time counts only while the writer hears a quorum, so a pause of the writer costs no seat.
Either halt ends with an order, and loses nothing.

## A short freeze beside a seat that has just died

A keeper that finds its clock behind may have been put back, and a new run needs the dead seat. Unseating sooner cannot help if both happen together. The first build simply halted, where 0.4.0 bore 0.8 s by a lease and the sources' accounts.
But that lease cost every takeover 1.2 s once a keeper was dead, which is just when a site is lost.

Both can be had. The lease is only for sources that cannot be asked, and a run that a keeper has known for longer than a lease is in every snapshot that the lease covers. So it is asked, and need not wait.
The model has the writer list those runs in its marks. The code has each keeper note them from the sources' greetings, which needs nothing in the flights' path.

- **Catching up with the others' bound on its clock** failed: each tighter bound brought a new doubt, until the lease had run out. The keeper now adds an hour.
- **Dating a source's knowledge of a keeper from when that last spoke to it** let a restored standby vouch, and a test from 0.4.0 gave a number two contents. Word of a new run through others must count too.

## Five keepers after a power cut

The second form of a quorum needs every seat. With four of five back it would still be safe against one old disk, but not against two, which five keepers are there to bear
(`five_keepers_lose_nothing_when_one_disk_is_empty_and_one_is_old`). So it halts, as in 0.4.0, until the fifth is back or replaced, or an order names the four. If the fifth had been dead for 3 s before the cut, four seats are all, and it goes on.

## What the design had missed

- **Deleted seats.** A deleted keeper's process stops at once. Three seeds of the random faults halted for good where 0.4.0 went on: a keeper was swapped while no source could commit, and then another restarted.
  A deleted seat now counts as a lost disk, which is what an empty machine under its name would be. `need` seats must still answer: else each of two seats could delete the other.
  Our first rule took any seat that the asker's topology lacked for a deleted one. The model's author saw that an old topology lacks new keepers too, so charters say under which version they were chosen.
- **A joint charter can strand the log.** The nemesis killed a keeper just before the writer, on reports up to 1 s old, chose seats that needed it. The old seats still had a quorum, and could not go back. Now the next seats answer a mark first, which leaves a window of one round trip.
- **A refilled disk is still a lost one until it is seated.** At first such a keeper showed as live once it had copied the log, with no writer. The random faults then emptied a second disk, as an operator might, and the log halted. It could take the old disk's id back, but an acknowledgement of its earlier run may still be on its way. So it shows as catching up.
- **A source whose memory is put back can write two charters in one place.** Histories did not cover charters, and cannot, as subscribers compare them from flight to flight. An entry's history is now the flights' mixed with the charter's run ids.
- **Two uncommitted histories could halt every claim.** After such a restore one keeper held the longer history, and two the other. 0.4.0 then did without the first, which a claim that needs every seat cannot (one seed in 200).
  Passing over the best log would be unsafe beside an old disk. So a keeper drops its uncommitted entries once too many seats hold others for a quorum to have stored its own.
- **An order could open on a log that nobody can copy.** 0.4.0 gave up a damaged entry while its keepers merged. Now the opening comes first, and that rule no longer applied, at this order or the next. The keeper now drops the opening too, if no other seat has come as far as the damage.
- **Runs have no order.** Sightings compared incarnations. Keeping a count beside the id would have had a source tell emptied keepers to take new runs just as it claimed on the order that names them. So sightings are kept for each run, and a run ends when a member meets the next.
- **A run that a source had written off was never told**, when that left no quorum and so no mark. The source now tells it at each report.

## What failed

- **Tagged fields in reports and gossip.** On links of 12 kB a second a source could no longer start. Positional ones, 200 and 240 B, were enough there and not at 6 kB a second, until the report that answers a mark left the charter and the sightings out.
- **Carrying requests over a new claim** was considered, and dropped. A client's call is bound to an epoch, so it must offer them again anyway.
- **Seating a keeper only once it is level with the writer** would never seat one behind a narrow link. It chases the commit mark in rounds instead, and is seated after a round of under 1 s, or after four.

## The design in 0.5.0: claims

For today's rules, see [failover](../docs/log.md#failover).

A source that starts claims a new epoch at a quorum, which fences every earlier writer. It continues the best log
among them, and commits the epoch's opening before it signs anything. If the others cannot copy that log, it first tries a quorum without its keeper.
In each epoch it takes no request until most keepers have told it the [stream clock](../docs/delivery.md). Unless most remember one, it waits up to 1 s for the rest.

- Each keeper answers a claim once, with its publishers' table and latest receipts: 66 kB on a busy stream, and more with many publishers. On a narrow link a start takes about as long as that does.
- Only a takeover or an order changes the active source, so a fenced source stays fenced across restarts.
- A takeover that is held up for over 1 s undoes no later one. One that has failed asks the keepers nothing more, and the active source goes on 1 s later.
- A source that has just started waits up to 1.2 s for a lease while a seated keeper is away. A standby that has been running does not.
- A takeover at the active source opens a new epoch, as does a restart of most keepers, or their silence during a change of seats. Publishers then offer again what was under way.
- Of two running copies of one source, the later to start wins. The other waits until keepers have not heard the winner for 1 s.
- A writer takes no batch once neither it nor its keepers have reached a relay for `keep_s`, or `retention_s` if that is longer. Nobody could get it, and the source may have been replaced unawares.

## The design in 0.5.0: orders

For today's rules, see [restarting the log](../docs/log.md#restarting-the-log).

`rankcast log restart STREAM` signs an *order*: the next `era`, the source that is to write, and the runs of the keepers that are up, with any disks. The era opens only with every one of those runs, so an order is never missed or carried out twice.
If one of them restarts or stands still first, the order is void and even a healthy stream halts: give another. Change no keeper's key until it has opened. The command also applies any edits to `topology.toml`, which may replace any number of the stream's keepers.
An `era` that is raised by hand, or before the topology has format 5, names no runs. It opens once every listed keeper answers, unless most have been replaced or given new keys since.

- The log keeps all that a surviving keeper knew to be committed. With most of the seats' disks, that is every acknowledged batch.
- It waits until a quorum has copied that from any keeper that the source can hear. To do without one that cannot be copied, stop it.
- Numbering goes on from `era` × 2^44 + 1. Subscribers get a signed notice of the numbers between.
- The era rises by 1, or by 8 to 71 if keepers or their keys have changed in it. `sign` refuses a smaller step by hand. That keeps it apart from an order on the other side of a split, except once in 64 times if both rise so.
- Publishers go on from their oldest unacknowledged request, so each id's first offer after it may be out of turn. One that was sent and then lost with the disks may be sent again.
- The order names the source that writes, or else the one that the keepers name. After restoring disks give `--writer`, as they may name one that was fenced.
- From then on a request that is not in the log is `unknown`, and no longer "not sent", if you ask for its outcome. So it is on any stream that begins past era 0, or is newer than one that was deleted or renamed.
- A keeper that was absent has no seat until it is back.
