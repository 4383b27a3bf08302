# Deleting one stream ended subscribers to the others

## How it showed

After stream south was renamed, every subscriber that read north and south ended for good.

## Cause

A feed ended when any of its lanes did, and the client's next call was refused whole for the one unknown name.

## Fix

A feed takes a stream that the topology has removed for silent, and subscribes again from its position if it comes back. A new
feed does the same for a start at a position, so a restarted program goes on. Clients that reconnect for several streams ask for
that whatever the start, and log a warning. A misspelt name is still an error.

## Cost

Two new optional fields in `Subscribe`. A subscriber that has lost all of several streams stays, silent. As before, a running
`subscribe` does not pick up a stream that is new, which a renamed one is.

## Tests

`a_deleted_stream_is_silent_until_it_is_back_and_the_other_goes_on`, `nor_does_it_end_an_embedded_feed`, and Python's
`test_a_deleted_stream_is_silent_and_the_other_goes_on`.

## A race that was left

That Python test failed once in CI, for 0.7.0: the other stream fell silent too, for a moment, and lost nothing. The thread that adopts a topology sent it to the other workers first, and showed it to clients afterwards.
If it was held up between the two, a feed saw its lane end while the stream still seemed to be there. It took that for a restart of the node, and ended. The opposite order has a race too, in which a client asks a lane that does not exist yet.
So both now happen under the lock by which clients read the topology. We found the cause by reading, from the failure's log. No test forces that order of threads.
