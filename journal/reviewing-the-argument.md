# Trying to break the safety argument

## The problem

The rule passed 2,400 seeds of its oracle, half of them with a liar in each site, and 1,000 swarm seeds. But the page
of argument came from the same reasoning as the rule. So a separate review, by a model that had written neither, read each step against the
code, turned each doubt into a test, and mutated the rule by hand.

## What broke

Fourteen findings. None was in the pairwise proofs. Nearly all were places where *one* server's word had
slipped in, in rounds or sites that the oracle's world never made.

| finding | the missing invariant |
| --- | --- |
| A liar an hour ahead was alone in its site's scope, or alone in a round, and dragged the shared horizon along. No hold then ended, so widths grew at 50 ppm, and hosts' spans were refused after a reboot. | Narrower scopes pin only what the cluster's does. One anchor can't make the horizon leap. |
| A server "searched" for 2 s while cut off, then believed the first reply, even with another site contradicting it. | The search is time in which peers answered, and the result is the outer edges of all of them. |
| Removing a liar left its site with one member, so its last word was believed. | Only members are witnesses. |
| A full frame retired sound rows into a lone liar. | With no two heirs, the pins count as lost. |
| A lone liar could end a scope that was still readable, or be an era's only first pin and so void its floor. | The time reached is borne out by two. The floor stays with the timeline. |
| A scope that began anew was intersected with its old spans. | Nodes drop a narrower scope's span once it can't be read. |
| Liars in several sites together outvoted a sound server. | One dissenter in a site is no evidence. |
| A wide server let its one peer narrow it. | An outvoted span is never narrowed on one word. |

The last was our own doing, and new. The swarm had shown a rebooted server staying wide beside its only
peer, and we let it take that peer's word after 2 s. The swarm then found a span 3.75 ms wrong. We deleted the
mechanism and accepted the width.

Of 56 mutations of the rule, 23 survived its tests. `clauses_test.cc` now catches all of them.

## What held

With three or more servers a site and a liar in each, 1,191 seeds had two failures, in both of which the liar was the only
server of its site that ran. 167 seeds of scope restarts passed. Holds, legacy bounds and overflow held on paper.
The review did not cover `recover`, the conversion of old frames, or a server that changes site.

## A frozen site

The audit went outside the assumption: all of a site's servers frozen together for 2 s, with their wall clocks then set
right. The evidence is there, since each sees its wall clock step by just the time that hosts say is missing.

| try | result |
| --- | --- |
| the control thread drops the time when step and host agree | Reply threads answered first: 4,690 wrong reads. |
| reply threads also refuse a host that the step might explain | A jumped host could not heal for 3 s, and remote reads, which carry no span, were still wrong for 45 ms. |
| silence for 250 ms after any forward step, then refuse only an exact match | Built. An ordinary step costs hosts a quarter of a second of drift. |

A freeze with no step of the wall clock leaves only the hosts' word against all the servers'. We don't take
that, since anyone with a host key could then wipe a site's time.
