# Steering by committed pins, not by a lease

## The problem, and how we knew

We expected the peer, dclock-java, to be limited by its single-threaded executor, by a resync storm
after failover, or by its full mesh. Measured (commit 2160de2, 5 servers, 20 clients, loopback), none
of those was it. One server answered 100,000 requests a second, 20 times what 20,000 of its clients
send; clients keep their own timers, so no storm arises; 50 servers cost 1.6% of a core each.

Its real bottleneck is recovery:

| fault | without a steerer | all clients under 5 ms again |
| --- | --- | --- |
| steerer killed | 10.4 to 11.4 s | 17.5 to 25.1 s |
| steerer killed, no majority for 60 s | 65 s | 178 and 189 s |

Two causes. A successor must wait out a 10 s lease, because the old steerer may still be steering.
And it can't know what was steered in the gap, so it must shrink at the slew rate, 100 ppm, what grew
at 300 ppm. When the *same* steerer regains its majority, its width drops to zero at once. That was
the clue: the cost is ignorance, not drift.

## Options

| option | takeover | after a 60 s gap | safety rests on |
| --- | --- | --- | --- |
| a 10 s lease (the peer, measured) | 10 to 11 s | 3 minutes | the lease, so on clocks and on a paused process noticing |
| a 250 ms lease (not built) | about 0.5 s | the same: it doesn't cure the ignorance | the same, with less margin |
| every adjustment committed by a majority before use (built) | 0.25 to 0.35 s | 0.43 s, simulated | majorities alone |

With committed pins the successor reads from its majority exactly what was steered, and that nothing
was steered after it. A paused steerer can't commit, so a false takeover costs a moment and nothing
else, and the timeout can be short.

## What it costs

A majority round trip 20 times a second: 9,200 control packets a second for 48 servers, polls
included. Frames go to memory-backed storage, not to disk, since a machine that loses that memory
comes back as a new incarnation with no vote. Only a horizon 5 s ahead is saved, in the background,
once in 3 s on each server.

## A wrong guess

The first design of that saved horizon made every 80th frame wait for an fsync. A slow disk would then
have stalled steering every 4 s. Saving in the background, and relying on the new horizon only once
that is done, removed the stall.

At first the request to save was a second entry in the register, right after the frame with the new
horizon. A successor that had received only the first found no save under way, and so took that
horizon to be on disk. No simulation had hit it, since it does harm only if a majority also reboots
within the next seconds; reading the code did. Frame and request are now one entry.
