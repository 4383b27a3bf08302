# Batches under a revoked key are signed anew

**The problem.** A writer dies with flights that keepers have stored. Its key is revoked, the publisher retries at the next writer and is told "committed", and nobody gets those batches: 3 to 8 of them, in 4 runs of 4.
Flights under a revoked key expired at once. Where sound ones lay before them they could not, as expiry is one mark, so subscribers waited, and expiry then had to pause for those behind, which could fill the disks.

## Options

| | why not |
| --- | --- |
| answer the retry with "not sent" | Some receivers may have had the batch before the revocation. It also leaves every other committed batch lost |
| honour the key below some position | Its thief could forge any older number, for a receiver that is behind |
| have the writer sign every such flight at the revocation, and store that | It rewrites up to ten minutes of log that nobody may ask for, and archives are not written to |
| **sign on demand** | chosen |

A keeper that reads a flight which the topology does not vouch for sends its header to the writer, and answers the repair with the new one. Only the signer differs. Receivers need nothing new, so those of 0.4.0 take it too.
This deleted the vetting of epochs, the pauses, and the report of where withheld flights end.

**What it trusts.** The writer cannot tell a header that the log holds from one that the thief has just made, as it has no log. A keeper and a thief together could thus forge an old batch. The writer limits that to numbers from before its
own epoch, so they can make no new command. Asking a majority of keepers would close it, but an archived flight may be at only one. A keeper could already withhold or roll back, and now its key too should be replaced after a break-in.

**Copies in memory.** A relay that holds the old header would answer with it until the batch expired, and its children would refuse it each time. So it now fetches such a batch again. A receiver drops those that it holds, since a thief may have sent them
past the log. Both go by the key that verified the header, which `Verified` now remembers. A relay of 0.4.0 does neither, and must be restarted after such a revocation.
At first a subscription still counted the dropped batches as fetched, so a reader that was behind at the revocation got nothing more until they expired. The tests had read with a new subscription each time.
Random pairs of ordinary steps on real processes showed it, at the sixth revocation. A stopped reader shows it every time: 80 batches of 201. Subscriptions now look again from their positions.

**`log expire`** is for a thief's batches, which would otherwise be signed anew too. Its number is in the topology, and so holds for every later writer. A number beyond the log's end would expire each new batch as it was acknowledged.
Ignoring it until the log gets there only puts that off. So the command refuses it, keepers ignore it, and the writer takes no batch until it is lowered.

**Heartbeats under a revoked key still count as hearsay.** The plan was to delete that with the rest. But it serves another case: keepers that are restored from backups while the source's key is revoked, as after a break-in. Without it the new source would
use numbers again. Signing anew does nothing for that, so it stays.

## The design in 0.5.0: signing anew

For today's rules, see [the log](../docs/log.md#revoked-keys).

A source's earlier keys stay in the topology and vouch for stored flights, until they are revoked. Relays and receivers then stop using what they hold under such a key. A keeper that is asked for one of those flights has the writer
sign its header anew, so no batch is lost, though it waits while there is no writer. The writer checks the old signature, and signs only numbers from before its own epoch. That the log holds the flight is the keeper's word.
So revoke and replace the keepers' keys too if a thief may have them, and discard what a thief has committed with `log expire`.
