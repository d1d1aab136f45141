# A restart beside a cut leaves a scope wide

**Open** (K91). Found by the swarm, and sorted out by its tester, a model. The steerer restarts for 0.2 s while another of three servers is cut off. On 0.5.0 a scope then had 1.25 ms, where the judge allows 1.13.
With base pins that case, `restart-beside-a-cut-leaves-a-scope-wide`, passed at all of seven seeds.

**Own steerers brought another form.** In `cut-heals-as-one-of-two-dies` a region has two servers in one site, and an unmasked one in another that is cut off for 41 s. One of the two stops just before the heal, and returns 26 s later.
Three seconds after that the region has 10 ms, where one steerer for all scopes gave 0.8. It failed at four of five seeds.

**Cause,** by the trace and by reading. A scope's successor has its anchors' spans, and not the last frame's rows. The unmasked server is 70 ms wide, and is enough by itself to inherit the lost frames.
So its poor proof becomes the legacy that binds every later pin. The returning server has a better one, and loses it with its first new span. Forced pins are not the cause: the anchor that the permit had widened to 14.7 ms went to 6.0 in one frame.
Five runs of like cuts and takeovers, with sites of two or three servers, kept every limit.

**A proposed rule** is to hand the last frame's rows to the successor, as the cluster does.

**Test.** The scenario `cut-heals-as-one-of-two-dies`. It passes at 15 of seeds 1 to 16, and plays seed 1. Seed 6 and its first seed, 34002867, show the bug, whose open case is `stop-before-a-cut-heals-leaves-a-region-wide`.
