# Finding a jump of the host's own clocks

## The problem

If all of a host's clocks jump together, its span is wrong until the next sync. That much can't be
helped. But the host intersects each sync with what it holds, so that its width never leaps. A wrong
edge that still overlaps the servers' spans is then kept, and heals at 350 ppm at best: half a minute
for 10 ms. Where spans are 8 ms wide, most jumps of a few milliseconds overlap.

## Detecting it

| test | what became of it |
| --- | --- |
| The new span misses the held one | Kept, but blind to anything smaller than the span |
| Never intersect | A delayed packet or a restarted server makes the width leap, which breaks a promise |
| A server's edges only tighten, so one that gives way while the other moves in shows a jump | A restarted server's edges do give way: a sound host leapt from 0.33 to 0.56 ms |
| **Bounds on each server's counter, widened at 200 ppm and intersected** | Chosen. It is a proof, but needs a shift larger than the round trip |
| One direction is faster than the least round trip allows | Not built. A route that trades delay between directions looks the same, and the swarm draws those |
| **Three such steps in a row, the same way** | Chosen. At 60 ms of round trip, the least rate reported within 10 s fell from 7,289 to 459 ppm |

Two servers must agree, or else it may be one of them that jumped. We got "agree" wrong three times, and
each time a sound host dropped its span in the swarm:

- Both in the same round and direction. A server that had not been asked for seconds brought an old fault
  of its own. And a slow rate crosses the two servers' bounds in different rounds, so it was missed.
- Overlapping in time and size. Stale bounds make the size so vague that it overlaps anything.
- Both asked lately. A jump of 76 µs on one server and of 45 µs on another, 5 s later, were each proved
  seconds afterwards, 1.3 s apart.

Now a server has no say if others vouched for the host since it was last asked, and shifts that are seen
in different rounds must both be sudden or both be repeated.

The first test for steps took a threshold from the round trip's recent variation. With a lone server,
4,000 sound hosts then gave up to 2 false windows in two minutes. A step must now also exceed the
lateness of the exchange that it starts from. That left one in 18 such runs, in a host's first second, and none
once a lone server's word needed 16 exchanges first.

## Healing what isn't detected

The first rule let an edge give way if the other moved in by more than drift explains. It missed slow
rates, and under jitter it gave away good edges. We considered keeping only the last few syncs, but an
error would then grow for that many polls.

An old edge has one honest use: to stand in for a late packet. Lateness shows in the round trip, which a
jump doesn't change. So if the held span cuts more off the new one than that, it slides: the edge gives
way by all that the other gains. The test costs a sound host nothing when it errs. Any tolerance hurt: with
10 µs, wrong reads lasted 5 s in the worst case, and with none 1.2 s.

| `wild_hosts`, rates too small to report | before | after |
| --- | --- | --- |
| 40 µs of round trip: worst error, and how long it outlasts the fault | 0.04 ms, over 20 s | 0.05 ms, 0.15 s |
| 60 ms | 1.7 ms, 5.4 s | 0.14 ms, 1.6 s |

| simulated half-width in ms: mean of the sites' medians, and headline | before | after |
| --- | --- | --- |
| `one-site.toml`, 16 seeds | 0.1241, 0.1964 | 0.1242, 0.1965 |
| `metro.toml` at 4% of its hosts, 8 seeds | 0.428, 0.721 | 0.428, 0.718 |
| 0.3 ms of jitter on every path, 8 seeds | 1.20, 2.26 | 1.16, 2.18 |

Two more rules only ever widen an answer:

- A jump back during an exchange makes that round trip look short and its upper edge too low. So a
  shorter round trip counts only from the next round on. Without this, 200 hosts gave 310 wrong spans in the second that
  began 0.5 s after a jump of 7 ms. Padding to the *last* round trip was a mistake: after a jump forward that
  one is too long, and a 4.8 ms error survived a second sync.
- A counter that runs 15% slow shortens every round trip, so the very exchange that catches it is 9 ms too
  narrow at 60 ms. A host that was caught yields to any news for three more rounds.

## What we took out again

We switched off 30 rules of the agent one at a time, and ran its tests and the fault scenarios. Three of those that
nothing missed were deleted. The scenarios' widths stayed the same, and 6,000 seeds had no failure that was due to it.

- A host that was caught kept its span if its last syncs bore it out. Now it always starts afresh.
- A server's shift was forgotten if two others had not seen it. It can match only another within 2 s, which is a second liar.
- Before believing a lone server that contradicted it, a host asked the silent ones once more. It takes the outer edges anyway.

Two that no test missed had to stay. Unless an edge gives way once nothing has bettered it for 2 s, a wrong read
lasts 20 s instead of 3.5 on the longest and most jittery path. Without the 16 exchanges, one of 4,000
sound hosts of a lone server gave a false window in its first seconds, at 0.5 ms of jitter.

## What can't be done

One host held 0.012 ms, lost its link, jumped 0.8 ms, and from then on synced over a round trip of 60 ms. A
sound host would see the same packets, and may not widen. Another was wrong by 4.4 ms for 4.5 s because it
stayed with a wider site after a cut. We expected a better test to fix that. What did was to rank sites by the
width that they give, so that it goes back.

## The window

The first version published the true times of the last good sync and the next one. The wrong stamps
are off by the jump, so after a jump of an hour none of them touched that window. The page's window
is now widened by the jump. A wild rate is caught again and again while the page keeps one window, so
close ones are joined.

## A slip through two exchanges

One seed in 300,000 left a far host 0.6 ms wrong after 4 s. Its counter ran 7% slow for 93 ms, which shortened two round trips of 60 ms in a row, to 56.2 and
57.5. The first was padded, as designed, but it also became the usual one. So the second went unpadded, and gave an upper edge 2.5 ms too low. From then on
the held span lay inside every answer, where sliding does nothing, and only drift healed it.

We first meant to widen a held span that is narrower than any prompt exchange. But a sound host sees just that when its servers widen, and may not follow them faster than drift. Padding to
the longest of the last few round trips would have tied a cold host to its first slow one. The rule that was missing: a counter that is slipping measures nothing
about the path. So a shorter round trip counts only after an exchange that showed no slip. A route that really shortens pays one more round.
