# Measuring oscillators

**Problem.** Safety rests on `oscillator_ppm`, and nothing measured it. A host at 180 ppm against a bound of 100 was "not in trouble".

**The difficulty.** No machine knows real time. A host at +180 beside true servers exchanges exactly the same packets as a sound one at +80 beside servers at −100.
So no rule on those packets both lists the first and spares the second.

| against what | verdict |
| --- | --- |
| Cluster time | It leans by 150 ppm for as long as the wall clocks are away. A sound host can be 350 ppm from it. |
| The servers' raw counters, with an alarm past the bound | Replies already carry them, and steering can't touch them. But `cluster up --drift-ppm 100` has sound hosts 200 ppm from the median server. |
| The same, past twice the bound, from two servers of a site | **Taken.** It is a proof. It misses 180. |
| The machine's own wall clock | With NTP it is real time. But a slew accuses a sound machine, as does a smeared leap second at 95 ppm. |
| Both: past the bound from the wall clock and from a server that it finds sound | **Taken.** Without NTP the wall clock shows 0, so the rule fails toward silence. A fast slew makes the servers look unsound too, and is ignored. |
| The servers' wall clocks | Replies have no room for them. Without NTP they run with their counters, which is the second row again. |

What is left: a wall clock that is slewed gently, on a machine that is also over the bound from a server, can accuse a sound one.
So a server logs this, and has a metric of its own for it, but doesn't count it in `alarms`, which stand for proofs.

**A wrong first rule.** It asked only that the *median* server be sound by the wall clock, and that *any* server be past the bound. A test with a slewing wall clock and one liar accused a sound host.
Now the server that bears the wall clock out must itself be sound by it.

**The measurement.** Two exchanges bound the mean rate between them by causality alone, to the round trip over the time between. A regression would be tighter, but a change of route would fool it.

- The result covers the last two legs. One jump of any clock spoils only one, so it widens the figure and never passes for a rate. That needs no list of events to reset on.
- Legs double from a second until they are good to 1 ppm, or 10 minutes long. One that differs from the last by 10 ppm ends at once. Otherwise a fault would take two full legs to show, and as long to clear.

**A fleet's range.** Adding the range of hosts against the median server to that of the servers would turn a fleet within 20 ppm into "within 60" (derived).
Hosts' own wall clocks would flatter every host without NTP. So each card also gives the rate against the very server that gets it, and `status` adds that server's rate against its wall clock.
Six servers and four hosts at ±15 ppm showed "within 19" after 150 s, on real processes. At ±100 it was "within 104", and nobody was accused.

**Cost.** No packet, and no byte of a sound host's request: the two ranges fill eight bytes that had been retired. So they have steps of 0.25 ppm, and end at 8,191.

`bad_oscillator` doesn't fail `status --check` or `health`. Those gate restarts, and a finding that may rest on a wall clock shouldn't stop an upgrade.
`.ci/layers` counts the gauge as policy, so that no file of the safety argument can include it.
