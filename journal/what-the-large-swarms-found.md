# What the large swarms found

## The problem

5,000 seeds passed when 100,000 did not. Successive runs of 100,000 fresh seeds, each after the last one's fixes, failed
about 315, 48, 29, 66, 16, 11 and 18. The rise to 66 came mostly from our own fixes and deletions. Most failures were widths. These were not:

| what went wrong | the missing invariant | what we tried first |
| --- | --- | --- |
| A replayed addition undid an acknowledged removal. | A change that needs no work must still raise the roster's version. | We mended it for a request that names a *later* version. A later run found the same for an *earlier* one. |
| A server took a pin from before its site's scope began anew. | A span of a narrow scope that is too wide to read is neither kept nor taken. | It was only dropped at the next event. |
| A new server's span was 10 ms off, by a floor that all others had disproved. | A disproof lasts until the floors change, and is passed on. | Each change of members had cleared it. |
| After nearly all machines rebooted, a jumped steerer set the time, 53 s ahead. | Hosts that can't read don't outvote one that can, if they agree with it. | We suspected that the liar's pin vetoed the vote, which was already ruled out. Passing a host's dissent between servers would have stalled the cluster instead of mending it. |

The audit added one that no seed draws. Servers were moved to other machines and back, and went on from notes that knew nothing
of the copies. A note vouches only for its own machine, so restarted servers now listen to their hosts for half a second first. [That was not enough](bugs/eras/originals-go-on-unheard-by-hosts.md).

## A judge that we did not loosen

With `poll_ms = 50`, a page trails its agent by up to 140 ms, so a host whose clocks jumped was still 8 µs wrong after its three syncs.
One line in the judge would have excused that. We stated the 140 ms in the manual and left seed 35089617 failing.

## What is left

About 15 seeds in 100,000 still fail, nearly all [on width](widths-that-stay.md). Each run also still found one or two new faults of safety,
so another is likely to.

## Refusals and stalls, by cause

A later run had 28 seeds with a refused read or a stall. 23 were [a host's choice of site](choosing-a-site.md) or of seeds, and three
were time handed back from afar. These were the rest.

| what went wrong | the missing invariant | what we thought of first |
| --- | --- | --- |
| A server in a site of two jumped by 0.3 ms, and was never pinned again. Its site lost its region's scope. | Whoever is proved a liar must learn of it. The steerer now says so in its probe, and the server begins a new oscillator. | That old messages age out of a link. They age at 2ρ, which clocks at opposite bounds cancel. No round trip showed the jump, only a chain through a third site. A lifetime for messages would make pins leap when a link begins to lag. |
| All servers rebooted, one stayed down, and one had a bad disk. `status` blamed the disk, and never named `recover`. | A reason to wait is named only if the election would succeed without it. | |
| `recover` left one server, which no host knew of. | None in the product. The runbook says to give hosts a new seed, and the simulated operator now does. | Letting hosts learn all servers. A host can't ask 256 of them within 3 s. |

The first also mended 5 of the 12 seeds in which a liar in a site of two left a calm stretch too wide.

The next 100,000 seeds had nine of these kinds.

| what went wrong | the missing invariant |
| --- | --- |
| Behind a one-way cut, a site's reports never reached the steerer. Its servers learnt of a relay only from a heartbeat that came by it, and at `frame_ms = 20` a later, direct one had always come first. | A relay is noted even from a heartbeat that is stale. |
| Two anchors had pins just inside the refusal limit, end to end. Frames went on, so no era began, and hosts refused for as long as slewing took. `status` said nothing. | A frame is made only if hosts could read some site's spans together. We first went by the pins alone, and one seed in 12,000 stalled: beside a liar all pins may be wide for a while, though the spans are narrow. |
| Of three servers, one had lost its span and taken the outer edges of a sound one and a liar. It agreed with both, so neither asked the hosts. | A peer takes a side in a dispute only if it contradicts the other side. |
| A new steerer named a loss of time before any other server had answered it. | A server that may be running may have the time. |

In two more, the judge counted a server as back while a bad disk still held up its addition.

A third run, of 72,000, had eight. In two, the one survivor of `recover` had covered a wall step of minutes, and its hosts had
narrowed it again. The steerer allowed for lost frames up to the latest edge of *each* estimate, so their holds seemed to last for minutes, and
its pins widened until reads failed. It now goes by their intersection. Two were hosts that held back a first span for a queue that
wasn't there. Two runs ended before the operator could help. The last two passed after other changes, and were not traced to the end.

## By kind, not by seed

Each run's failures were minimised in bulk and grouped by cause before any was mended. The seeds were fresh each time.

| commit | seeds | failed | of those, wrong spans |
| --- | --- | --- | --- |
| 12d42e2 | 100,000 | 168 | 2 eras from restored disks, and 1 answer in another region's scope |
| a77ca50 | 100,000 | 45 | 2 wild hosts that no server was narrow enough to set right, which is a stated exposure |
| a8c00da | 72,000 | 21 | 0 |
| 98e9c99 | 100,000 | 11 | 0 |

Not all of that fall is the product's. The judge's second exception gained terms for far hosts ([a plain judge](a-plain-judge.md)), and a wall step of servers is no longer drawn beside a wild
host, or beside a liar that must be caught. The worst faults of that time came from elsewhere: [a reader who varied the step against the freeze](witnesses-of-a-freeze.md#no-host-is-a-witness),
and [the audit](an-independent-audit.md#a-favourite-that-nobody-asked).
