# A reboot of the cluster handed a host to strays

Found by a tester, a model, from [what an earlier fix had left](changes-make-strays-outnumber-the-cluster.md). Strays had made thirty changes. Once the cluster had rebooted, a host that knew of their removal went over to them, and 34,380 of 53,376 reads were out of order.

**Cause.** Servers judged the host's change by its latest epoch, which the reboot had raised past the strays'.

**Rule: directories carry the history, and the host compares histories as servers do** (`KnownHistory`). A reply with no directory counts if it shares its epoch or its roster's version with one that has passed. Otherwise the host asks that server again, for a directory.

| other option | why not |
| --- | --- |
| The request names the branch, and the server judges, as the tester proposed | A further field takes a request from 352 bytes to over 450, since all blank fields before it must be written. The kernel can't judge. And whichever history a new host heard first would keep it. |
| Keep the epoch in which the host first heard of the change | It fails for a host that starts after the reboot. |
| Servers with branches prepare no replies for the kernel | Every cluster that has ever made a change has a branch. |

**A host also kept the span that strays had given it,** and read wrongly for as long as it couldn't get two votes from the cluster. It now gives the span up on proof: the giver's history has lost, or lacked a saved change in a later epoch, or had frames just before the host heard of a `recover`.
We first meant to drop it for any missed change, or on one answer that differs. But servers that are only cut off give true time, and one liar could then have emptied every page.
The witness must have frames too, or a cluster that was restored whole would lose the only time there is.

**Cost.** Up to 83 bytes in a directory, so the largest sites list up to three servers fewer. A record on the page. One more round trip for a host that misses both a takeover and a change.

**What is left.** A directory has three branches. A host that first hears strays with more than that since the parting can't tell, and goes by the count. So does any host beside servers of 0.7.0.
Strays of an earlier epoch than the cluster's, with no `recover` since, look like servers that are behind. A host takes no more time from them, but keeps its span.

**Tests.** The case of this name, and `Strays.*` in `tests/agent`.
