# Limits that hold in every seed

## The problem

The swarm waived its limits on width and recovery, for a whole run, after any draw that might excuse
them. We had never counted how often. Of 6,000 seeds:

| waiver | seeds |
| --- | --- |
| half the servers might lose clocks or disks | 54% |
| an outage and a change of members | 50% |
| a power cut | 27% |
| slow disks | 24% |
| 500 ppm | 21% |
| two outages, and a minority's loss of a clock or disk | 18% |
| heavy loss or jitter | 17% |
| failing disks | 13% |
| a move of anchors | 11% |
| a blackout | 10% |
| a low `refuse_ms` | 8% |
| **any of these** | **90%** |
| final width looser; not checked | 60%; 11% |

With all of them removed, 234 seeds failed: 152 had a blackout, 80 more might lose half their servers' clocks
or disks, and 2 had failing disks. So nearly every waived run would have passed. And a limit of
2 ms over the usual width can't see a stall of under 6 s at the default drift.

## Options

1. **Windows in the drawn file,** from each episode's bounds. The draft doesn't know whom a fault will hit,
   so it would have to assume the worst for up to 15 s. And shrinking a failure would leave its windows
   behind. Not built.
2. **Excuse whatever the servers say they wait for.** Then a server that waits needlessly excuses itself.
   Not built.
3. **A model of what the faults force,** beside the product. Built; [the rules](../docs/internals/simulator.md#leeway).
   It takes only two facts from the run: whether a change is still unacknowledged, and when the last frame
   before a loss committed. It also allows a direct check, that a frame commits within 3 s when one is due.

## What it found

Each has a file in `tests/sim/`, or a test beside its part.

| what happened | cause | fix |
| --- | --- | --- |
| Hosts of a site without servers reached 5 ms (found before the model, in the tenth that was checked) | They stayed with the nearest site, which had lost the majority | They rank sites by the width that they get, and race again when it grows |
| Frames stalled for 3 s at a time on slow disks | [The saved horizon](saved-horizon.md) | It follows the disks' speed |
| Two anchored sites widened to 7.8 ms while their link was cut | Only anchors' polls make chains, and the three other sites had none | Others stand in while the chosen sites are split |
| 8 ms, shrinking at the slew rate, after anchors moved as a cut healed | The old row was retired before the new site had a link to it | The old sites stand in for 2 s |
| All of a 9 s suspend stayed as width | A span earned no credit against pins older than its basis, so none after any change of anchor | The gap counts from the later of the two |
| Servers stayed 147 ms wide after one clock of each jumped | Fewer than three hosts reached any one of them, and they stopped asking after 5 s, or at a restart | They ask until they are narrow, and believe few hosts meanwhile |
| Two opposite changes of the settings overwrote each other for seconds | The next began before the last was confirmed | In the quorum's desk |
| No steerer for 3 to 5 s, in three ways | A deaf steerer's new membership could not be fetched; a seated server could save no vote; a lone server stood down for a removed one | In the election |
| Frames counted as lost though five of six servers had their seats | The sixth had lost the seats with its disk, and went on by the disks | Ballots say who is seated |
| Followers 18 ms wide, with no fault | One late packet in a first exchange counted as the usual round trip | It is capped by the quickest |

## Wrong guesses in the model

The first version failed 32 of 4,000 seeds at a limit of 1.5 s, and the longest stalls were its own error: it
renewed the horizon on failing disks. Later ones forgot that a host knows only some servers, that a server
being removed relays nothing, and that the spans that survive a loss may be old. We took each failure first
as the product's, and changed the model only where we could name the rule that forces it.

## What is still excused

- A frame is not due for 17% of the simulated time, and there is some leeway on width for 59%. That
  includes what a loss leaves behind, which at the default rates fades at only 50 ppm in the model.
- Three allowances are for our design, not for physics: a second for a lone host's span to be believed (one
  seed needed 3.1 s in all), a local round trip for each peer that passes on a host's span (50 servers with 4
  hosts ended 0.4 ms over their limit), and saves that queue on slow disks (up to 7 s without a frame).
- What an anchored site's loss costs is allowed to the hosts of every site, and far more is allowed than is
  needed. A fault that widens hosts after such a loss can hide in that.
