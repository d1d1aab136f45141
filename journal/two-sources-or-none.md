# Two sources or none

## The problem

The audit and the swarm kept finding wrong answers of one shape. A node wanted two sources of time, waited, got one, and
settled for it. There were four ways to settle: a site's only member, a search that timed out, hosts borne out by one
peer, and hosts borne out by the wall clock. Each had grown guards, and each guard was a timeout. A liar only had to
outlast it. Seven reproductions on real processes showed it: a lone server, a lost rack, a frozen host, a frozen site, a
hasty `recover`, an era from a backup, and a narrow scope whose width leapt by 2 ms.

## Options

| option | outcome |
| --- | --- |
| Guard each fallback better | The last release did, and 18 of 100,000 seeds still failed. Each is now a planted fault in `spec/sources.pml`, which Spin finds. |
| No lone source at all | Safe, but a demo or a site of one server would give no time. |
| **A lone server is believed only where the operator declares it** | Built. What a node asks for depends on the roster alone, never on a timer. |

All seven reproductions pass. The price is paid in waiting. An undeclared site of one only votes. Fewer than three hosts
can't hand the time back without `--trust-hosts`, and hosts behind one address count once.

## Narrow scopes without a new beginning

A site's scope used to begin anew when its pins were lost, above a `not_before`. That needed its own waits, and made the
leaps. Now every pin of a narrower scope, padded by an offset D, must cover its anchor's cluster pin. Then the cluster's
pins alone prove a new one safe, so the scope can always go on. D is twice the geography and 0.5 ms.

D may never fall, since old pins were checked against the old one. It may rise only at β, so that a steerer that has lost
frames can bound what it was. If all frames are lost, it is half the refusal limit for the rest of the era. That is the
worst cost: after all disks go back to `init`, a site's scope can be 125 ms wide until it has slewed in. Hosts could hand
back their scopes' spans to avoid it. That is not built.

## Floors travel with links

The steerer added the roster's floor to links that anchors had measured earlier. A floor that was raised, or that one end
had disproved, was then applied to messages that had beaten it. Now a link carries the floor that both ends held when its
messages passed, and begins again when that rises.

## Wall steps

A frozen host read wrongly until its next sync, though its wall clock had been stepped. Readers now compare the sum of
wall steps with the page's, and raise the upper edge by the difference from the first read.

Servers can't just do the same: one correction of all wall clocks would widen the whole cluster, and over 500 ms end the
era. So they doubt, and witnesses clear them. Our first version let one witness do that. Review found four ways round it,
which [witnesses-of-a-freeze.md](witnesses-of-a-freeze.md) has. One is left by choice: in a cluster of one site, one host
clears the doubt once all have had time to ask. Asking for three would make every correction end the era of a small cluster.

## Where an era starts

We wanted three things: `--no-host-survived` always skips the wait; any backup may be restored; and wall clocks may be
anything. They can't all hold, since a skip adds a lead that a restored disk knows nothing of. We kept the first, and start
every era ahead by one missed skip.

Two wrong guesses. The first allowance left out that the saved horizon can be 80 s ahead on slow disks, and eras began
up to 29 s too low. And we stated the assumption as "at most one missed era begun by the word". Spin found two
counter-examples. What holds is in `spec/README.md`.

That model has one wall clock for all servers, and 14 of 200,000 seeds showed what it misses. With wall clocks up to 100 s wrong,
each era went by the median of whichever anchors answered, and the second began up to 78 s below the first. The highest of
those anchors changed nothing, since only two had answered. Disks with no time now go by the highest of all servers that answer, which
mends five of the seven that we examined. Old disks still need wall clocks that agree.
