# A retry of a committed command was told "not sent"

**Found by** a tester (a model) who wrote a plain gRPC publisher. It gave each offer the time left until its deadline as `valid_for_ms`, lost its call, and offered again a second later. The answer was a final `not_sent`, though receivers had the command. An application that believes that sends the command anew.

**Cause.** Release 0.6.0 [began to compare](addresses-repeat-with-other-terms.md) a repeat's `valid_for` too, and refused one that differed. The deeper cause is that eleven places in the writer and the service turn an offer away, and each knows only that *this offer* was not sent. None asked whether its number was taken. A full queue, a takeover or an empty payload gave the same false answer to a repeat.

**Fix.** There are two rules.

- A repeat is known by its bytes and addressees. The batch keeps the validity that it was committed with.
- The service knows the highest number that is or may be committed: the one that the call opened with, and then any that got another answer than "not sent". It turns every "not sent" up to that number into "unknown". If trying again cannot help, as with other bytes, it sets `refused`, and the client stops. The Python and C clients run the same code.

| option for a number that has other bytes | verdict |
| --- | --- |
| Keep "not sent", which is true of those bytes | A program that formats its retry anew, with a new time in it, would be told that its command was not sent. |
| `unchecked` | Clients go on after that, so later commands would be sent without this one. |
| End the call with a final status | It stops clients of 0.6.0 at once. But the offers behind it get no outcome, and a plain client gets no word on which request failed. |
| **"Unknown", marked `refused`** | A client of 0.6.0 does not know the mark, tries again until it gives up, and then reports "unknown" with the right reason. |

We put the rule in the service and not in the writer, because the writer does not see a call, and several refusals never reach it.

**What stays.** A call cannot know what another program commits under the same id at another source after the call has opened. A client that `forgotten_below` has told not to repeat a request, and that does so anyway, can be told anything.

**Tests.** `cli/retries.rs`.
