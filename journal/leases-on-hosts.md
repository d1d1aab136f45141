# Leases on hosts

**Problem.** A site that is cut off steers on with [leased pins](../spec/leases.md). Its hosts must read those narrow spans, stop at the expiry whatever becomes of their agent,
and refuse no sooner than before if they lose their servers. The longest reply already filled its 352 bytes, and 0.6.0's agents and libraries must go on working.

## Room in a reply

A lease needs an expiry and a second span. The last resume must come with every edge, in calm times too. None of these was built but the last.

| option | why not |
| --- | --- |
| More `later` fields, and longer requests | With UTC there is no byte to spare, so calm traffic would grow, and the kernel's fixed reply would not fit. |
| A flag in the request's `later` fields | It forces out the blank fields before it, over 40 bytes, and the request loses its pass. |
| The resume in the low bits of the parts | A host can't tell those from an old server's noise. |
| The resume in the directory, announced by the anchors' digest | Edges would come before it. |
| Tell of a resume only for a minute | A new or silent host then needs a second way to learn it. |
| **A host shows by an even nonce that it can read a second layout** | All released hosts draw odd ones. The resumes replace the cluster's scope id, which is constant. A lease replaces all but 8 bits of each part. |

So no reply grew, and one with nothing to tell has the bytes of 0.6.0. The kernel gained one comparison. It leaves old agents to the server once there is something to tell.

## Two spans in the agent

The leased span takes the usual place, and the base span rides beside it. So the checks for jumps, the windows and the margins needed no second copy. Two things had to be added.
A span that has lapsed is held against the next result once, or a jump just before the lapse would hide in the wide base span. And a resume opens a window if leased reads were untested.

A host turns to level 4's handling of scopes at its first lease, and not at level 5. So a calm agent does what it did.

**A wrong guess:** that the schedule could stay. It went by the cluster's span, which in a cut shows nothing of an exchange's luck. With 300 µs of jitter, the widest site span was 480 µs in a cut against 370 without.
It now goes by the widest steered scope, and the unit test holds it within a quarter of calm.

## The page

The slot's refusal limit is lowered to the width that reads have 100 ms before the expiry, which every library obeys. That alone would make a dead agent's programs refuse after 10 s, where they had 12 minutes.
A restarted agent needs the base span on the page anyway, so the new library falls back on it. It also takes the era's own limit from there, or a token from a host on its base span would seem to be from the future.

## Ending a lease with no jump

Leases also come for a moment after most restarts, so they end often. The swarm's judge allows no width to grow faster than drift. Each row is on 300 fresh seeds.

| rule | seeds with a jump |
| --- | --- |
| End once the base estimate is narrower by twice the delay's gain | 23 |
| The slot chain keeps the leased slot until the base slot gives no wider reads | 3 |
| And: it doesn't judge by an estimate that it has seen, and keeps a chain of base slots all along | 0 |

The first rule failed because reads can be 0.25 ms narrower than the estimate that they come from. Of the three that were left, two passed with the first of the last row's changes.
For the third, letting an unchanged base span keep its age did not help, since sliding changes it.

## Durations

A resume may step the time, but a read before it and one after are at least 100 ms apart in both senses. So `order` needs no list for a shorter gap or resolution, and most ledgers lose nothing.
The log of UTC had the same flaw as `convert`: it carried an entry from after a resume back to earlier stamps.

`convert` now refuses beside an agent of 0.6.0, and at level 4. That let the handles' memory of eras go.
