# Sparing the seeds

## The problem

A cold host takes no time until the seeds that its directory doesn't name have answered, since one of them may expose its servers as [strays](strays.md).
A directory names eight contacts. With twelve sites that left about 27 of 36 seeds, each asked up to three times. When 30,000 hosts of one site rebooted,
the other sites' servers dropped packets, and their own hosts widened.

## Options

| option | outcome |
| --- | --- |
| Ask a few of those seeds, at random | Not built. It finds a lone witness only by luck. |
| List every member in the directory | Not built. 96 addresses don't fit a packet. |
| The server says which seeds are members (the study's trial) | Rejected. A member of the strays' roster may have gone over to the true cluster, or the true cluster may have reused its address. Today such a seed is asked. The trial also had hashes of 32 bits, and applied the answer to whatever list the host had by then. |
| The server says which seeds answer its own steerer | The heartbeat already names those that don't. But a cluster that starts together with its hosts has no steerer, so every host would ask every seed at the worst moment. |
| **The same, and other members are asked only once some server offers time** | Built. Until then there is nothing to take, and so nothing to protect. |

The report carries a digest of the list that it answers, since a reload or a name server may change the seeds while the request is on its way.

## What it gains

`cold-crowd`, on one core of the simulator. The other sites' servers have ten hosts each.

| feature level 4, seed 71 | without the report | with it |
| --- | --- | --- |
| packets at other sites' servers in the first 2 s, their own included | 1,290,000 | 383,000 |
| widest read of those sites' hosts, in their site's scope; the limit is 0.6 ms | 1.08 | 0.39 |
| seconds until every host has read; the limit is 5 | 7.4 | 6.7 |

## What we got wrong

- The first test counted two requests to other sites for each host, not one. The slow tour of the seeds began at once, since nothing had yet been asked. It now begins a minute after the start.
- A third source of requests showed only in traces. A host that had heard one reply was no longer cold, so after three silent rounds it asked twelve seeds at a time.
  Those rounds took 100 ms, and the queue at its own site 80 ms. A host with no span now counts one bad round in 150 ms at most.

## What a review changed

The first version counted a member as following unless the heartbeat named it as unheard. A steerer does that only after eight takeover times, also at the start of its epoch.
We knew of the gap, and let it stand because a small cluster has a like one. Another model turned it into [reads out of order](bugs/strays/takeover-among-strays-hides-the-cluster.md).
The heartbeat now also names each seat that hasn't answered this steerer within one takeover time, and only the others count as following.

The reviewer also read the code for these, and found no fault. It ran none of them.

- A remote handle's canvass asks seeds that are put off, and the first offer of time starts the tries again.
- A replayed report needs a live nonce, so it answers a request that this host sent.
- A name's addresses are separate seeds. Any that the roster doesn't have is asked at once.

## What remains

A report is as old as the member's last answer, which is at most about two takeover times unless the server has stalled. A member that joins the true cluster in that time is not asked.
But it was itself a stray when it answered, so a host of 0.6.0 that had started then would have been misled too.
To close even that, a host would have to wait for a heartbeat and its answers at every start. That was [built later](dating-the-report-on-seeds.md).

A host still asks up to three seeds for its first directory, since it can't tell which are near.
