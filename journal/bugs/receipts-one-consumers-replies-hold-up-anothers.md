# One consumer's replies shut a substation's commands out

**Found by** a tester (a model) of the clients. Release 0.5.0 has it too, if somebody waits for those replies.

**How it showed.** With 900 receivers in the topology, a consumer beside the gateway answered 100 batches with 4,000 B each. Of 60 breaker commands, 43 were refused. With 32 KB a second that nobody waited for, 54 were.

**Cause.** A receiver's share for replies is then 16 KB a second, and all consumers' replies went in one queue by number. The gateway's short replies came too late.

**Fix.** Each consumer has a queue, and they take turns to go first in a letter. The manual now gives the share.

**Test.** `one_consumers_backlog_delays_anothers_reply_by_one_letter_at_most`, in `receipts`. I saw it fail without the fix.

**Cost.** A little memory for each reply that waits. A reply still waits about 0.3 s for each busy consumer at that share, and replies that nobody waits for are still sent.
