# Time while a site is away

## The problem

With a distant site lost, cluster time left the wall clocks at 1.1 ms a minute, on one machine whose servers all
had the same counter. While a site was absent the policy did not lean at all. It ran time midway between the fastest counter and
the slowest, so that the absent anchors could follow. That is right for seconds, but a site can be gone for days, and
nothing then opposed the counters' own error or any bias in the midpoint of noisy links.

## Options

| option | outcome |
| --- | --- |
| Lean as usual | Not built. Far from the wall clocks that takes the whole slew, and an absent anchor loses up to 2ρ. A lost site also changes the median wall clock, so that case is common. |
| Lean by β − ρ at most | Not built. It loses to counters that are all more than 50 ppm off. |
| Allow any rate within ρ of every counter | Not built. One frame's noise in the links is larger than the 5 µs that this would have to see. |
| Follow the wall clocks' rate, and close their lead at half of β − ρ | Built. |

Wall clocks keep the rate of real time, and every sound counter can follow that with β − ρ to spare. The steerer remembers their
lead when the site left, and adds any step to it. A new steerer starts from the lead that it finds.

On the same machine, time then moved 0.01 ms in that minute. `ASiteThatReturnsWidensNoOther`, in which the wall clocks are 2 s off, passes as before.
