# What the swarm found

**Partly replaced.** These runs had one anchor a site. The margins, slip and vouching among the fixes have given way to
[three anchors](three-anchors.md). [Drawing accidents](drawing-accidents.md) has the later runs.

## The problem

The parts had their own tests, and the whole passed the written scenarios in the simulator at the first
try. Of the first 1,500 drawn scenarios, 35 failed. None broke order. The table has the holes in the
product that the swarm showed and that were closed; each is now a file in `tests/sim/`.

| what happened | cause | fix |
| --- | --- | --- |
| No frame ever again after a site's second server was removed | The anchor waited for it to corroborate. It was no longer polled, so it never counted as silent | Every contact lapses, polled or not |
| No frames after one clock of every server jumped by seconds | Their spans were honest but useless, and the hosts' good ones were not taken | A server takes hosts' spans whenever its own can't be read |
| No frames after all servers rebooted, though hosts gave back the time | Only some servers heard enough hosts, and the anchor was not among them | Servers share hosts' spans within a site |
| An anchor's jump of 1.2 ms reached another site almost whole | A round trip of 60 ms hid it | A remote answer counts only once its own site vouches for it |
| A host stayed 10.6 ms wrong after running wild | Its wrong edge still overlapped | It compares counters with servers: see [a host's own jump](a-hosts-own-jump.md) |
| A sound host's width leapt when all servers restarted | The same test on edges, firing falsely | The same |
| `steer transfer` to a server with a slow disk moved the office every 150 ms | A quicker heir won, and the client asked again | The heirs let the chosen one stand first, and a second try is refused |
| An acknowledged `member add` was undone | It had been a no-op, so an abandoned, older removal still matched the roster's version | Even a no-op commits a new version |
| Hosts were up to 50 µs wrong after one server ran wild (5 of 20,000 seeds) | The error was below a local round trip, and some paths to a host had no slack to cover it | A margin for what no peer can see |
| No frames after two sites jumped, though a third had the time | The anchor site kept asking the first site that answered | It searches the others |
| Frames stalled for 1.5 s at each lost probe | Replayed replies counted as slow ones | Only first replies are timed |
| A host was 13 µs wrong after its anchor slipped 70 µs (1 of 100,000) | A follower took the slip for drift since their last exchange, and two hops didn't cover that | Followers get a margin for it too |
| Width of 5 ms took half a minute to go after an outage (2 of 100,000) | The anchor had rebooted, and kept its seat though only its peers held a link to its last pin | An anchor with such a link is preferred |
| A host was 24 µs wrong after its anchor jumped 126 µs (1 of 100,000) | The jump hid in a slow exchange, and the host's own hops happened to be quick | The followers' margin includes the LAN's jitter |

## What made it work

- **No slack.** Most links put all the delay above their floor in one direction, some LANs have none, and clocks sit
  at the bound. An edge that is too narrow then has nothing to hide in.
- **A process for each seed.** A failed invariant or a hang fails one seed, and names it.
- **Shrinking.** Dropping each fault that the failure doesn't need left one or two in most cases, and
  those mostly named the cause.
- **Planted bugs as a measure of the swarm.** In 150 seeds it first missed those in saving to disk, and
  most in outvoting a server. So it now draws power cuts just after a change of membership, and more
  wild servers. The wrong spans at hosts showed only after that. Bugs that need one exact interleaving
  in an election are left to the quorum's own stories and its model.

Two runs of 100,000 seeds, before and after the last fixes, failed 7 and 6. The cold host that was 17 ms
wide is gone from the second. What is left in it is all of one kind: a server whose clocks all go wrong by
about as much as its peers can see (`outvoting-a-server.md`).

With [slip](slip.md), no waivers and harder draws, three more runs of 100,000 fresh seeds failed 1, 4 and 0.

| found | cause |
| --- | --- |
| a host passed 5 ms with one server left | Each lost packet sent it back to the start of its wait for a second. |
| no frame for 3.1 and 3.5 s | A server that had just joined stood in as the anchor, with no time, for 40 frames. |
| no steerer for 8 s | A candidate on a failing disk couldn't finish its own vote, and refused all other polls meanwhile. |
| a span 4 µs wrong | What jitter hid of an anchor's jump loosened the limits on another site's pin. The fix needs all of the anchor's peers to have answered since, so with four servers or more one report may still lack it. |

A fourth run failed four again.

So a clean run bounds the rate of such faults, at a few in 100,000, and doesn't show that none is left. The worst
ones came from narrower generators: seeds that all had a wild server, and runs of an hour at one fault.

## What it no longer asks

Each of these failed first, and was then stated as a limit instead of being fixed.

| case | why no fix |
| --- | --- |
| A server whose rate is past the bound, but within three times it | It can be as close to its peers as a sound one. Hosts were up to 137 µs wrong. We were wrong that there is no fix: see [slip](slip.md), and the swarm now asks |
| A host that runs wild while every source is much wider than its span | No sync can show the error. One was 1.5 ms wrong 3 s later |

Waits and widths that a loss forces were first waived for the whole run. They now have
[computed bounds](leeway.md).

A regression file replays exactly only as long as the product's timing stays the same. One passed by
chance before its hole was closed, so they are no substitute for fresh seeds.
