# The console shows causes, and the monitor sums up

## The problem

At 900 substations the map was overlapping blobs, and one outage was 1,740 lines of bad links. The page polled every node's whole status:
241 KB a second on the grid, and 2 MB at ten times that. One cause lay under all three: the page got every fact and drew every fact.

## The poll

| option | why or why not |
| --- | --- |
| compress, or send what changed | Not built. Every healthy node's counters change with each word, so both still grow with the mesh. |
| a second view inside the mesh lane | Not built. It would spare the lane its JSON, but put searching and sorting on the thread that checks reports. |
| **reduce the status in the console's crate** | `status` stays the one source, so the page cannot disagree with the command line. Browsers share a status for 0.5 s. |

Measured with `examples/mock_monitor`, in a debug build on a busy machine. Each range is one run with positions and one without.
Its statuses are made up, and fuller than those behind the 241 KB.

| substations, six streams | 900 | 9,000 |
| --- | --- | --- |
| the old poll, on the same status | 565 KB | 5,604 KB |
| the new poll, healthy | 10.4 KB | 10.5 KB |
| with 7% of the nodes dark, a liar and a takeover | 13 KB | 20 KB |
| the map, once for each version | 0.25 MB | 2.5 MB |
| parsing the status and answering | 10 to 12 ms | 70 to 108 ms |
| from opening the page to its figures | 0.3 to 0.4 s | 0.5 to 0.7 s |
| the script's time to draw the map | 2 to 5 ms | 6 to 10 ms |

Most of the 10 KB is the table's 50 rows. The lane still writes the whole status while a console is open, so that cost grows with the mesh as before, though no longer with the browsers.

## What is one outage

Nodes that are out and linked to each other are one, and it takes the `down` and `withholding` reports round it. It never takes reports of damage or lies. That alone falls short in three ways.

| case | without | rule |
| --- | --- | --- |
| every substation dies, and the relays live | 900 outages, since no link joins two substations | Lone substations share one entry. |
| a round blackout of 74 nodes | Two outages, of 59 and 15. I had not expected that, and saw it in the first screenshot: substations at the edge hang on relays outside. | A substation joins an area if they share a neighbour and fell silent within 20 s. |
| the first 8 s, or 71 s at 9,000 | Loose bad links, since nobody is unheard yet. | A node is cut off if every way from it is reported down. A word of the last period and a half overrules that, since a mended link stays `down` for up to 64 s. I first fixed that at 3 s, which at 9,000 would show a live node as cut off between its words. Being right there takes up to 27 s. |

On 47 real processes, a killed writer was an outage when its last word was 4 s old. A partition of two relays, the two substations behind them and two far substations
showed as two entries: the monitor cannot know that far failures have one cause.

## Regions

A new `region` key would change the signed format for the sake of a picture. `site` means "fails together", and plans act on it. Not every group is a place, and a receiver's groups
have no order. So a region is a group with a prefix, which publishers can address too.

Most meshes will declare none, so the default must be readable: halve the mesh at the median, by position or by hops, up to four times. Equal parts leave each label room, and by position they cannot overlap.
Hops are whole numbers, so the old layout put many nodes in one place. Hops now only order the tiles of a treemap. Its links are longer, and an outage can straddle more tiles than it would on a true map.

## What the screenshots showed

- Sorted by size, a dead source was scrolled out of sight below a blackout. Sources now come first, and an entry has three names.
- 64 unheard substations stood before the three that were behind in a stream. A stream's table now begins with its own.
- At 9,000, one substation in trouble was a single pixel. Up to 100 are now drawn large.
- One liar filled a panel with seven suspected links. They are now one line for each accused.
