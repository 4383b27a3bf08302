# Withholding from an `addressed_only` receiver was blamed on the wrong link

It was known, with no test.

**How it showed.** We simulated 72 cases on 4 seeds each: the liar was the receiver's uplink or one or two relays above it, the receiver had one uplink or two, and its own batches were all, a tenth or a fiftieth of the stream.
The lab's `omit` leaves out flights at random, and so starves the relays below it, which pass the blame up. Our first guess, that its random choice would mislead the receiver, was wrong at shares of 30 and 60%. Cuts of 2 and 6 s above the relays blamed nobody either. Two kinds of case blamed the honest last relay, on every seed:

1. **The liar leaves out just the receiver's batches.** The relays below it get nine tenths of the stream, so none counts as starved.
2. **It leaves out every flight and heartbeat above a sole uplink.** That relay hears of no news, so it takes no sample. The receiver learns of its batches from the answers to its nonces, and fetches them.

**Fix for the second.** A relay [takes news from those answers too](monitoring-withholding-below-a-lossy-link.md#further-down).

**Fix for the first.** The receiver's charge cites the numbers of three batches that the link did not bring. A relay keeps the gaps in what each input has owed it (`carry/src/gaps.rs`). If an input lacked all three, the relay pleads, charges that input, and cites the same three. So the blame moves up to the link where they went missing, and monitors and sources settle it by their old rules.

| option | |
| --- | --- |
| A relay that such a receiver charges pleads if it has missed any few batches | It needs no new byte. But a hiccup of 200 ms on a busy trunk would then move the blame for a bad last line to the trunk, and plans would avoid the trunk. Not built. |
| The relay compares the heartbeat's count for its child with what it has pushed | That is exact at the last relay only, as those above do not know whose batches they mix. Not built. |
| Monitors show such a charge only if the relay hangs on a source | Most real withholders would go unreported. Not built. |
| **The charge cites batches** | It is exact at any depth. It adds a field to reports, but only beside such a charge, and older nodes skip it. |

A receiver cites a batch only 0.6 s after it turned up, so that the relays know of their gaps by then. It keeps to the same three for 10 s, as each change costs a report.
A relay keeps 64 gaps for each input, for a minute. Beyond that it joins the oldest two and does not drop one, or a liar could push the cited gaps out with others.

**Result.** Of 45 such cases on 3 seeds, with the liar up to three relays above, none blames a sound link. Every liar that leaves out all flights, or all of the receiver's, is shown at its own link.
A last relay that leaves out the receiver's batches is still shown if the relay above it leaves out as many of others'.

**Cost.** Relays keep gaps only in a mesh that has such a receiver. A lying receiver that guesses three batches which a trunk really failed to bring within the last minute can get that trunk shown and avoided.

## Inputs that take turns

A relay cannot tell which of its inputs had the turn for a flight that never came, so it keeps no gaps for those, and was still blamed. Passing the charge to all of them would blame the sound ones, and a plea that names none would hide any liar.
So the receiver, which holds the plans, expects nothing of an uplink unless every turn feeds that uplink by the same links. That trades a wrong report for a missing one. The exact mend would cite each batch's turn too, and have headers say which numbers a turn has had.

## What stays open

Both have expected failures in `sim/tests/mesh/extracts.rs`.

- **An uplink that is fed by turns** is not reported for what it withholds from such a receiver.
- **Sparse commands.** A charge takes two samples of four batches that end within 10 s of each other. So a withholder goes unreported if the receiver has a batch only every 3 s. The batches come all the same, by its other line or by repair.
