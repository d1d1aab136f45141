# A wall clock that moves behind chronyd

The way chosen here has been [replaced](bugs/utc/leap-taken-by-the-node.md).

**Problem.** The chart runs chronyd with `-x`, beside whatever keeps the node's clock. chronyd fits a line through its
measurements of that clock, and believes that nobody else touches it. With real chronyds, UTC was 1 s wrong for 50 s after
a leap second that the nodes didn't take, and 48 ms wrong for minutes after they were stepped by 50 ms. All references
err alike, so the vote is no help.

## Options

Only the last was built.

| way | why not |
| --- | --- |
| count a reference again once chronyd has measured after the step | That measurement joins the old ones in the fit. With a poll of 1 s, reads were wrong for 5.4 s after a step, so for five measurements. It also misses slews |
| take only chronyd's updates, and extend them on our own counter | 6.4 ms wide at a poll of 64 s, always, and a spoiled fit is still believed |
| abstain after any move | a node's daemon moves the clock all day, so UTC would never be given |
| ask `sourcestats` when the fit's oldest measurement was taken | exact, but it takes two more requests and a walk over the sources, and says when to stop widening, not by how much |
| widen by how far the clock has strayed from an even pace | chosen. Steps, slews and missed leap seconds are one case |

## How it is measured

Time is cut into legs at chronyd's updates. In each, the clock is compared with the raw oscillator, at the pace of the leg
before. The furthest strayings of the last 16 legs are added up. chronyd's runs test keeps at most 11 measurements across a
step, and 8 across a bend.

A chronyd that steers the clock also makes it stray, and knows that. So a second clock is watched too: chronyd's time, less
its own reported offsets and frequency. Another's move shows in both, and the smaller sum counts. No mode has to be detected.

## Results

One real chronyd 4.3 with `-x` and a poll of 1 s, as the only reference. A preloaded library moved its wall clock and the
server's, and a host read UTC every 10 ms for 48 s. One run each. Calm half-widths were 0.24 to 0.33 ms.

| move | before: wrong for, by up to | after: wrong for | widest, sampled every 4 s |
| --- | --- | --- | --- |
| none | 0 | 0 | 0.30 ms |
| a step of 50 ms | 5.4 s, 49.8 ms | 0 | 121 ms |
| a step of -1 ms | 3.4 s, 0.64 ms | 0 | 2.9 ms |
| 50 ms at 8.3% | 1.5 s, 20.6 ms | 0 | 76 ms |
| 500 ppm for 10 s | 3.9 s, 0.66 ms | 0 | 1.4 ms |
| 400 ppm for good | 3.9 s, 0.48 ms | 0 | 0.9 ms |
| a wave of 3 ms, every 19 s | 5.2 s, 0.50 ms | 0 | 5.3 ms |

Those runs had the plain sum, which we took to be enough. The model in `tests/utc/wall_moves_test.cc` disagreed: a bend of
500 ppm missed by 2 ms with a fixed bound, and by 0.7 ms with a cautious part of what chronyd adds for a poor fit. The real one's
larger allowance had hidden that. The largest leg now counts twice, and the model has no miss.

**Not covered:** a move just before the server started, which it never saw.

## An outage is no poll

Holdover began after eight of chronyd's "update intervals". That is the gap between its last two updates, so one answer
after an outage of 30 s put it off for four minutes. The least of the recent gaps would take `iburst`'s 2 s for the poll, for
17 minutes. Their median outlasts seven flaps in 16 updates, and forgets `iburst` in four polls. After a second loss of 30 s,
UTC is now 3.05 ms wide, as it is 3.08 after the first.
