# Whose loss it is

**The problem.** A node must not blame a link for what it dropped itself, or plans send more spares to a node that cannot keep up.
0.3.0 excused all loss for a second after any drop. Linux counts a bad UDP checksum among a socket's drops, so on a wire with 8% loss and 0.5% flipped
bits the monitor reported nothing in 60 s. Our emulators had zeroed the checksum or damaged datagrams before it was computed.
`crates/node/tests/test_checksums.py` keeps it real.

| option | why not, or why |
| --- | --- |
| Excuse one batch for each drop | A batch is up to 64 datagrams, so 0.5% of flips would excuse 32% of loss. And flips would still raise `NodeOverloaded`. |
| Excuse one run of loss for each drop | Twenty links on one socket would each be excused the others' flips. |
| Send with no checksum, and let the seal find damage | Linux refuses that together with segmentation offload. |
| Ask the socket how full it is (`SO_MEMINFO`) | It is exact for one socket, but our libraries have no safe call for it. |
| **Split drops by the namespace's `RcvbufErrors` and `InCsumErrors`, and bound the excuse** | Built, in 32b057e. In doubt a drop is the node's own. |

Only the last was built. An excuse lapses by the window's judgements and not by time, since a stalled thread or a sparse stream finds its gaps late.
That also removed false blame. With 25 processes on one core at 1,000 batches a second, and no fault on any link, the records of
0.3.0 held 12 `lossy` lines and those of the new build none, in one run each.

## Nonces after a restored memory snapshot

A restored node seals under numbers that it has used. None of these was built.

| option | why not |
| --- | --- |
| AES-GCM-SIV | It is the one whole remedy in our library. On 1,450 B it took 2.8 to 3.2 times as long as AES-GCM to seal, and 2.4 to 3.0 to open (the best of 50 loops, three times, on a busy Zen 5). Sealing is much of a relay's work. QUIC would need a private cipher suite too. |
| Fresh random bits in each batch's nonce | They cost 8 B a datagram, which changes every plan's packet size. They help only where the hypervisor has the kernel reseed, and not in QUIC. |
| Encrypt each tag under a second key | It stops forgery for one AES block, but it is a mode of our own making. |
| End sessions when the clock jumps | A restored machine's monotonic clock need not jump, and its wall clock is corrected too late. |
