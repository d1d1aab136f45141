# Seven seeds of the swarm

The first five were found by the swarm, in 36,000 seeds from 142000001 at 0d12392. **All are open, and there was no time to try a fix.** None has a wrong span or a lost change, and 13138b0 fails
each of them too. Each is a case, `seed-NUMBER`, that is expected to fail. The last column plays that file at seeds 1 to 20.

| seed | what happens | what is known | fail |
| --- | --- | --- | --- |
| 142024026 | Seven of twelve servers die. `recover` is not confirmed, and nobody steers 75 s later. The simulator's operator doesn't repeat it. | The network replays a tenth of its packets. Without that, 40 seeds of 40 pass. Not traced further. | 3 |
| 142029646 | Two of three servers and two of three hosts reboot. `recover --trust-hosts` says that two sound hosts disagree. Repeated 3.5 s later it works, too late for the judge to count a read. | It looks like what is left of [another false refusal](../recover/trust-hosts-calls-sound-hosts-apart.md). This network replays too. Not traced. | 1 |
| 142007047 | Hosts are 38 ms wide, with steered servers in reach. | The counters of a whole site jump by 76 ms during a one-way cut, beside a false floor. That is half of the jump, so it is probably still covered. Not traced. | 20 |
| 142018656 | Hosts are 11 ms wide, 3 s after the last fault. | The witnesses of seven of nine servers jump, and half of the hosts reboot, at a `poll_ms` of 400. Not traced. | 8 |
| 142009075 | A site's scope is 0.28 ms wide in the run's third second, where 0.26 is allowed. | It has two servers, and loses 3% of its packets. Not traced, and not mended: rarer saves changed its packets, and it has passed since, as do 300 other seeds. | 0 |

Later runs, on later commits, added two calm stretches that are too wide. Both are cases too, fail on older commits as well, and were not traced.

| seed | what happens |
| --- | --- |
| 143007822 | In a site of two, one server runs 158 ppm slow for 0.3 s, and an anchor comes back with a corrupt disk. The other site's hosts are 3.2 ms wide for 8 s, where 0.13 would do. |
| 145000152 | With no fault, hosts of a site without servers are 0.75 ms wide in the run's first seconds, where 0.73 is allowed. |

142024026 and 145000152 stopped failing when servers got more paths and hosts one schedule, at 101 of 101 seeds each. Their cases now must pass, though no change was
aimed at them, and their causes may remain. 142029646 and 143007822 still fail at 4 seeds of 24, and their files got such a seed.
