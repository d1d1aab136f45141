# The lean took harrowgate past its limit

Found by the project's own scenario, after [the fix to the lean](../utc/time-runs-away-from-utc.md). At full size its headline was
4.293 ms in the simulator, against 4.186 in 0.3.0 and a limit of 4.25. On real processes two runs of six passed.

**Cause.** The scenario's wall clocks are up to 50 ms apart, so the aim moves when the anchors change, and time then leans for the rest of the
run. That cost width in two ways. The origin led its limit by up to 100 µs, however little jitter there was. And where the limits had crossed by under 200 µs,
it stayed at the end nearer to the aim. Jitter then carried the time faster than the slowest site could follow, until that site was 100 µs wider. Meanwhile anchors were passed over and
replaced, ten in four seconds, which moved the aim again. The second fault was in 0.3.0 too, where little leaned.

**Rule: crossed limits narrow about their middle, and the origin passes a limit only by what the links' jitter calls for.** That is six times the drift over the
age of the messages that the links keep, and less than what passes for strain. Full size then gave 4.186 ms.

Time while it leans, against oscillators that are 100 ppm off, so that 50 ppm is the most there is. Simulated for 70 s, worst of five seeds. The rates are good to about 3 ppm.

| network, and its jitter | half-width at rest, ms | leaning, before: ppm, ms | leaning, now |
| --- | --- | --- | --- |
| harrowgate's, 0.1 ms | 4.11 | 46, 4.170 | 50, 4.145 |
| harrowgate's, 0.5 ms | 4.13 | 40, 4.227 | 49, 4.170 |
| one LAN, 0.1 ms | 0.18 | 50, 0.193 | 49, 0.206 |
| one LAN, 0.5 ms | 0.33 | 44, 0.357 | 44, 0.372 |
| one LAN, 1 ms | 0.46 | 37, 0.488 | 38, 0.528 |

**What failed.** Twice the drift gave 37 ppm at 0.1 ms of LAN jitter, and four times 47. The age of a link's older message is no measure: counters
that part at the bound keep it for ever. Allowing for the lead in the test for strain let a liar cost the others 50 µs more.

Test: `tests/sim/faults/steering/harrowgate-while-time-leans.toml`, which had 4.248 ms before. The scaled scenario in `ctest` passed throughout, as did 23 seeds at small scales: its anchors seldom change.
