# The old tests at level 4

## The problem

Own scopes had their own tests and their own swarm. Every other test founded its cluster at level 3, so 2,400 tests and 560 cases had never met a scope's
steerer. We raised the founding level in a checkout, ran them, and took each failure for a bug until shown otherwise.

The machine was overloaded throughout. Of 333 cases that ran 30 at a time on six cores, 39 failed, and 7 of those failed again at eight at a time.
We first took the other 32 for noise. At least two weren't: the load had only made their scene likelier.

## What they found

| test | seen | cause | rule now |
| --- | --- | --- | --- |
| the audit | A site's time leapt 527 ms within one era. | Its only server rebooted on an old disk, called its roll before the register reached it, and took the cluster's era number a second time. | A voter that has restarted since that era began doesn't vouch for its number. Another fix had just brought that rule, so this adds only the scenario `old-disk-takes-the-clusters-era-again`. |
| `seatless_survivor_blocks_election` | Three of four servers elected nobody. | A server on an old disk keeps its note's position if the roster's version is the same. The table of scopes changes without that version, so the newest position named an old table. This is our reading of one run; a test of the quorum has the scene. | The note names the table's generation. |
| `unheard_server_looks_healthy` | A server that nobody heard passed `/readyz`. | It read the heartbeat's list of unheard seats only while it held the same membership. A new table of scopes changed that, and it couldn't ask for it. A reseating did the same at level 3. | Going without the membership counts as being unheard. |
| `Recover.GivesTimeAgain…` | After the runbook's steps for two lost servers of three, the site's scope waited 17 minutes. | A site of one server has no scope, so its hosts dropped the spans that the second server needed. | Hosts keep that span while no site at all gives time. |
| `ClusterUp/OfSize`, 50 servers | A new site was 73 ms wide after a minute. | A birth's tie adds a round trip, which was that of a claim, with its wait for the processor. The simulator gives 114 ms for a pause of 150 ms. | The anchors' stamped links bound it. |
| `recover_overlooks_site_scope`, after that fix | The sites got no time at all. | D ends at half the refusal limit, and the cluster was wider, so no first pin fitted the tie. The claim's wait had hidden that on real processes. The simulator hid it too, by sitting out an era's wait before the measured time. | A birth beside such a D takes all the width that it may. |
| the same case, before | `recover --no-host-survived` exited 0, though both sites had refused the word. | The command dropped the refusals of scopes that it hadn't been told to name. | It exits 1, and says that the word was taken only for cluster time. |
| `Recover.SkipsTheWait…` | Just after a blackout, `status` named the command for one site. | A scope's steerer counts down before the cluster's does. | No scope's remedy is named while a majority answers and none has cluster time. |
| `survivor-restarts-before-recover` | `status` counted down to a scope's era while every host had its time. | A term's first rounds have no anchors. | A steerer names no wait in its first 400 ms. |
| `many_admins_livelock` | Twenty `member add` at once took 11.1 s, against a timeout of 10 s each. | Two saves of the table followed each change. | Queued changes go first, and one table follows them: 6.6 s. Each is one run. |

We first had hosts keep their site's span out of sight whenever it lost its scope ([the patch](old-tests-at-level-four.patch)). A site beside others then needs no word either, but comes back as wide as
its hosts: `servers-replaced-in-a-cut` gave reads 32 s sooner, and ended at 11.6 ms where ties give 0.2. `dead-voters-replaced` ended at 1.55 ms, and no word could narrow it.

We also built a rule by which a scope's steerer takes the register's floor directly, and not through its voters' tokens. No scenario needed it, so it was dropped.

A cluster whose half-width is over three quarters of the refusal limit still gives its new scopes no birth, and they wait for an era.

## What level 4 outdates

- A stray can't be a second wrong in its site's scope, so three tests of the agent make it wrong in the cluster's alone. They run at both levels.
- A site that returns after `--down-for` can now take that word for itself. The case requires that the word then narrows it.
- Five tests of the judge's terms for D and for the cluster's majority name level 3.
- The small audit's story takes 350 s. Four episodes wait a minute each for an era, and its sites of one server and one host now have eras of their own. With the judging, it passed in 533 s on the busy machine.

## Fifteen minutes on real processes

`spanclock-lab run bench/scenarios/site-cut-off-under-load.toml`, in a network namespace on three shared cores: 12 servers, 100 hosts and 93,000 stamps a second. One of four sites is cut off for
900 s, in which its steerer is killed, paused and rebooted.

| the site that is cut off | |
| --- | --- |
| half-width in its own scope: median, worst | 0.053, 0.229 ms. The other sites' worst were 0.223 to 0.268 |
| cluster time | refused after about 13 minutes, and under 5 ms 0.34 s after the cut healed |
| of 237 million reads, on all hosts | none out of order, and none refused on a healthy host |

The first run failed: 13 minutes in, the site refused in its own scope. The fault was the lab's. It read all scopes through the cluster's handle, which gives none once its own is refused.

## A word after lost power

In the simulator, at seeds 1 to 3, with `recover --site NAME --no-host-survived` 5 s after the servers are back. The command returned in 1.13 s each time.

| a site is off for | its scope before the word | its worst host, from 3 s after |
| --- | --- | --- |
| 50 s | 37 to 38 ms | 0.48 to 0.50 ms |
| two minutes, on another continent | 216 ms | 0.56 to 0.64 ms |

## Why it is not the default yet

It was to become that only after 30,000 fresh seeds and the six-hour cut at three seeds. 5,500 seeds have run, and that cut not on this code. [The patch](old-tests-at-level-four.default.patch) has the rest, without the manual.
It should keep the two open cases that it drops, at level 3, where they still fail.
