# A sample of every site's hosts

**Problem.** After all servers reboot, the first site that has a time gives it to all others. Its servers had heard only their own
hosts, so [one site's wrong hosts set the time](bugs/handbacks/one-sites-wrong-hosts-set-the-time.md) although most of all hosts were sound.

**Rule.** A server without a span counts no vote until it has a sample of each other site's hosts, or has waited 1.5 s for them.

| option | outcome |
| --- | --- |
| Every host goes abroad, and servers always wait 1.5 s | Right with small sites. With 48 servers and 1,000 hosts, an earlier trial found 2.3 times the peak of requests. By reading, it does nothing for a site of 60 hosts: they ask first, and fill the room for their key. |
| Each host draws lots | Not built. A host doesn't know how many its site has, and a fixed share is too few for a small site or too many for a large one. |
| Servers pass their own site's vote on | Not built. It needs no more requests, but each relayed vote needs two servers to outvote a liar, and a second way of counting. |
| **The server draws the sample** | Built. It has room for 60 of each site, and stops asking a site's hosts once that is full. No format changes, and full samples end the wait. |

Hosts of other sites ask only anchors. Two servers that are none would still hear one site alone, and be a source. Sending the sample to
them too would multiply the requests by four, so they wait 0.4 s longer, and by then have the time from their anchors.

In the simulator, with sites 2 ms apart and all servers off for 2 s. The time runs from their return until the last has a span.
These are medians of 20 seeds, or of 5 and 1 in the last two rows.

| servers / hosts | time: 0.4.0 | now | peak of requests a second: 0.4.0 | now |
| --- | --- | --- | --- | --- |
| 9 / 12 | 2.21 s | 1.71 s | 400 | 1,039 |
| 9 / 30 | 2.20 s | 1.70 s | 992 | 2,601 |
| 9 / 90 | 0.60 s | 1.70 s | 2,822 | 7,790 |
| 48 / 1,000 | 0.60 s | 0.62 s | 71,349 | 75,931 |
| 48 / 8,000 | 0.61 s | 0.62 s | 572,522 | 579,309 |

We expected small clusters to get slower, and they got quicker. By reading, their servers had been waiting 2 s for the echo of far hosts that
only searched there, and never sent one.

| scenario | seeds that fail: 0.4.0 | now |
| --- | --- | --- |
| `one-sites-hosts-jump-alike` | 93 of 100, 34 with reads out of order | 0 |
| `a-large-sites-hosts-jump-alike` | 19 of 20, 16 with reads out of order | 0 |

**What stays.** A site that is cut off goes by its own hosts. So may one whose servers can still read, within their spans. Large sites weigh the same
whatever their size, so two of them tie. Hosts behind a few addresses never fill a sample, and all go abroad.
