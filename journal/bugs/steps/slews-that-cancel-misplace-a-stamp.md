# Slews that cancel out misplace a packet's stamp

The manual listed it as an assumption (K36). A reviewer, a model, pointed out that its fix had been built, and dropped for its width.

If the wall clock was held back hard and then hurried by as much, between two samples, an arrival was placed too early. In a model, 1 ms at 10% each way made that 0.1 ms.

**Rule: always allow for the kernel's fastest slew**, which is the third of [these options](../../packet-stamps.md). The gentle bound, and the 64 s of caution after a hard slew, are deleted.

**Cost.** A packet's wait in the receiver's queue now adds up to a tenth of itself to that exchange's half-width. Three runs each of `one-site.toml` at 2% of its hosts, in turn, on three cores of a busy machine:

| half-width, ms | before | after | the scenario's limit |
| --- | --- | --- | --- |
| median | 0.062 to 0.063 | 0.093 to 0.103 | 0.07 |
| headline | 0.120 to 0.125 | 0.34 to 0.39 | 0.125 |

So that benchmark now misses both limits, which are unchanged. No run at full size has been made since.

Real programs lose about 0.1 ms on a crowded machine. These ran on four cores, with a load average of 70 to 145 on 32:

| | before | after |
| --- | --- | --- |
| two sites 16 ms apart: median of the widest host, ms, in two runs side by side | 4.24, 4.37 | 4.32, 4.47 |
| the same in a site's scope | 0.19, 0.30 | 0.27, 0.40 |
| `flood_onset`, one run each: the widest of 400 hosts, ms | 0.32 | 0.87 |
| `wall_step_on_two_sites_ends_era`, side by side | right | right |
| `wall_step_on_two_sites_too_wide`, side by side, before it measured the machine's stalls | 4 right, 1 with no scene | 4 right, 1 wrong at 29 ms |
| the same since, ten runs each | 9 right, 1 with no scene | 7 right, 3 with no scene |

Tests: `WallHistory.SlewsThatCancelOut*` and `WallHistory.NoStepOrSlewMakesAStampTooGood`, which now slews both ways between samples. Both use a model, since no test may slew the machine's clock.
