# The fuzzers' recording lost its only wanted repair

`a_seed_takes_a_spoiled_part_as_far_as_its_trail` failed, as every repair on the tapes answered a cancelled request, and was thrown away unread.

The recording blocks what receivers send for 1.6 s. At 18c99811 their links went down after about 0.25 s, so they missed a batch and repaired it. Now the links stay up, and the batch comes live.
By the code, the cause is 5313e706, though we did not bisect. Before it, a receiver expected quick pulses after a few flights, which its relay did not send, and its own asks were blocked.
Now both ends agree, and only the relay notices the cut, with its 3 s of patience for receivers. That is as designed.

A longer cut would depend on those timings again, so the recording has a reader that replays from 1 and stays for its answers. It no longer takes a receiver's link down.
