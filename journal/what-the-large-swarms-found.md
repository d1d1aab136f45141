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
of the copies. A note vouches only for its own machine, so restarted servers now listen to their hosts for half a second first.

## A judge that we did not loosen

With `poll_ms = 50`, a page trails its agent by up to 140 ms, so a host whose clocks jumped was still 8 µs wrong after its three syncs.
One line in the judge would have excused that. We stated the 140 ms in the manual and left seed 35089617 failing.

## What is left

About 15 seeds in 100,000 still fail, nearly all [on width](widths-that-stay.md). Each run also still found one or two new faults of safety,
so another is likely to.
