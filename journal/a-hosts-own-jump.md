# Finding a jump of the host's own clocks

## The problem

If all of a host's clocks jump together, its span is wrong until the next sync. That much can't be
helped. But the host intersects each sync with what it holds, so that its width never leaps. A wrong
edge that still overlaps the servers' spans is then kept, and heals only at 350 ppm: half a minute
for 10 ms. Where spans are 8 ms wide, most jumps of a few milliseconds overlap.

## Options

| test | what became of it |
| --- | --- |
| The new span misses the held one | Kept, but blind to anything smaller than the span |
| Never intersect | A delayed packet or a restarted server makes the width leap, which breaks a promise |
| A server's edges only tighten, so one that gives way while the other moves in shows a jump | Failed twice in the simulator's swarm: see below |
| **Compare the host's counter with each server's** | Chosen |

The test on edges rested on a wrong guess. A restarted server's edges do give way, and when all
restarted at once a sound host dropped its span, and leapt from 0.33 to 0.56 ms. To limit such harm
the test acted only if the new span was no wider than the held one. But a wrong edge makes the held
span the narrower: a host that ran 9,700 ppm slow for 1.1 s was still 10.6 ms wrong 15 syncs later.

Each reply already named the server's counter, for handbacks. Two sound counters part at no more than
200 ppm, whatever happens to pins, eras or processes. So the host keeps bounds on each server's lead,
widens them at that rate and intersects them with each exchange. If two servers leave their bounds
in the same direction, the host jumped; if one does, a third is asked. The tests catch 200 µs either
way under a span of 4 ms, and a rate of 700 ppm under one of 8 ms.

## Jumps within the round trip

A host that is 10 ms from its servers can't tell a jump of 3 ms from a change of route. Two rules
make such a jump harmless without detecting it. Both only ever widen an answer.

- If one edge moves in further than drift had moved both out, the other edge gives way by as much.
- A jump back during an exchange makes that round trip look short and its upper edge too low, and no
  later answer would remove it. So a round trip below the last round's shortest counts only from the
  next round on. Without this, a test with 200 such hosts saw 310 wrong spans in the second that
  began 0.5 s after a jump of 7 ms.

Such a jump is healed at the next sync, but no doubtful window is reported for it.

## The window

The first version published the true times of the last good sync and the next one. The wrong stamps
are off by the jump, so after a jump of an hour none of them touched that window. The page's window
is now widened by the jump.
