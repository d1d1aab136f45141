# The wait for an era, its floor, and what may shorten them

## The problem

The wait was a timer in the steerer. Figures are from the simulator, with default settings.

| story | before | now |
| --- | --- | --- |
| Everything reboots, and the steerer restarts 15 minutes into the wait | 32 minutes without time | 1,021 s |
| The steerer's clocks run at twice the rate during the wait | an era after 532 s, and reads 471 s out of order | none out of order |
| Half of the servers are lost, and `recover` is run after 5 minutes | 109 ms wide, for 12 more minutes | under 5 ms in 1.8 s |
| The same after 20 minutes | 17 more minutes of refusals, then stamps 1,002 s ahead | 1.8 s, and at the date |

## Whose count

| option | outcome |
| --- | --- |
| Restart the steerer's timer when its clocks are caught | Every takeover would still restart it, and a small error is never caught. |
| The second-longest count of the anchors | Two liars in two sites are within the fault model, and would shorten it. |
| **What a majority have reached** | Built. It is the function that already decides commits, and with three servers it is the second-longest. |

The count is in the note, and followers adopt the majority's from each heartbeat, so it outlives restarts and reboots in
turn. Adopting can't feed a fast counter back, since a majority's value is never above that of its fastest sound member.
It must start again at a recovery that may have lost frames: a server cut off for an hour has a long count, and the others
may have steered until just now.

## Half is enough

The last two rows needed no new mechanism. `recover` declared all frames lost, though three seated servers of six meet
every majority, and so hold the last commit. The election already used that argument when the other half rebooted. The Spin
model checks it, and finds the fault if unseated voters are counted.

## The floor, and stamps as dates

Without knowing how long the outage lasted, a new era must clear all that 17 minutes of reads could reach. Our first idea
for "the wall clocks are right" was to start at the wall clock. That is wrong if the old era led it, as it does after one
earlier skip. So each server saves its span beside its wall clock, and the floor is that span carried on by the wall
clock. Only the wall clock's *difference* is trusted, and a constant error costs nothing.

Disks from `init` show no horizon at all. Hosts that are past the refusal limit still show their basis, which serves. With
none, skipping the wait takes a lead as long as the wait, which covers one earlier skip that the disks have lost.

That lead has since gone: see [eras keep the date](eras-keep-the-date.md).
