# Coded repairs of small batches starve a narrow link

**How it showed.** A link of 3 Mbit/s was too narrow for the live feed of 100 batches of 1,000 B a second, and its only uplink
lied in repairs. The receiver fell ever further behind.

**Cause.** After a lie, repairs are asked for coded. Each was all 44 packets with their coefficients, 4,180 B however small the
batch, in a message of its own with the flight's whole header.

**Fix.** `Body::Short` leaves out what both ends know: the coefficients, which are unit vectors, and the payloads that are all
padding. The receiver puts them back and decodes as before. It is the same code, so it corrects the same rank, and needs no other
generator. Payloads stay whole, since cutting the last one could raise an error's rank by one. Coded repairs of one flight now
share a message and its header, as plain ones do.

| batches a second | bytes each | link, Mbit/s | lost in 70 s before | after |
| --- | --- | --- | --- | --- |
| 100 | 1,000 | 2 | 683 | 0 |
| 100 | 300 | 1.5 | 2,287 | 0 |
| 100 | 50 | 1 | 3,874 | 0 |
| 500 | 100 | 4 | 22,267 | 0 |

**What is left.** The parity is 2t payloads of at least 51 B, so 408 B for each batch with the default code. A link with room for
plain repairs and not for that much more still falls behind a lying sole uplink. One codeword for several batches would
narrow that, and was not tried. Such an uplink could also withhold everything.

**Cost.** A new kind of repair, which needs topology format 4. Under earlier formats the bug stays.

**Tests.** `scenarios/coded-repairs-of-small-batches.toml`, which was an expected failure, and
`packets_come_back_whole_and_no_length_of_input_panics`. The tests of liars within and above t now run on the short form, and
`coded_repairs_of_an_earlier_format_are_whole` keeps the old one.
