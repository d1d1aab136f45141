# The last check of 0.4.0

The programs' source is the same from 46c3fb2 on. All of this ran on one machine of 32 cores, beside other work.

## The record

A tester who had written none of the code, a model, ran [the record](../tests/record/README.md) in all its modes: plain, clocks, operators' commands, frozen sites and power cuts,
UTC with leap seconds, and beside 0.3.0. **No run had a wrong span, a wrong UTC or a lost change.** Each of the 19 forgeries made the checker fail.

| commit | runs of `load.py` | reads | episodes of faults | runs with a flag |
| --- | --- | --- | --- | --- |
| 43f21af | 76 | 142 million | 871 | 6 |
| 46c3fb2 | 69 | 143 million | 764 | 1 |
| 7d90be4 | 47 | 96 million | 506 | 0 |

All runs of `eras.py` (13), `windows.py` (14) and `runbook.py` (10) held too, and at 7d90be4 all 23 scenes. `b7_fifty` held only as the tester's one job: it failed three times on about half a core.

| seed | flag |
| --- | --- |
| 8101011 | [A first read came late](bugs/handbacks/first-span-after-handback.md). |
| 8101065, 8101111, 8102016 | Only agents of 0.3.0 were hit, in ways that match bugs fixed since. |
| 8101103 | A joining server aborted with a silent log. The record's own `machine.c` had a race that does just that, and it is mended. No core file confirms it. |
| 8101099 | Six rebooted servers came back 18 ms wide, not 12. The test's wire was 20 ms late at about the handback. Not repeated. |
| 8101068 | Remote reads timed out for up to 0.9 s, 3.6 s after `recover` left one unmasked server. Not traced. |

It doesn't cover real scale, the waits of 12 and 17 minutes, XDP, VMClock, PostgreSQL, `order`, the feeds, the other languages, packaging, or security beyond key rotation.

## The swarm

| commit | seeds | from | failed |
| --- | --- | --- | --- |
| 13138b0 | 20,000 | 141000001 | 0 |
| 0d12392 | 36,000 | 142000001 | 5 |
| 7d90be4 | 24,000 | 143000001 | 1 |

None of [the failures](bugs/steering/seeds-from-142000001.md) is a wrong span or a lost change. The 100,000 seeds that were planned for the final code did not fit in the time.

## The audit

32 seeds from 950001 ran at 13138b0, four at a time on seven shared cores. That is too few: the relay often kept packets waiting for over 5 ms. 22 passed.
One found [a wrong UTC](bugs/utc/thawed-server-misplaces-utc.md), which is fixed. In 950020 a creeping host's window came 0.2 s after the audit's limit.
The other eight failed on widths alone, and were not traced.

## The first list of bugs

Of the 170 reproductions with which the work on 0.4.0 began, 162 were right at 13138b0, unchanged. Five are open cases: `makestep_one_machine_at_a_time`, `jump_while_cut_off_no_window`,
`wild_host_beside_stepped_servers`, `slow_peer_unpins_site_scope` and `seed-71017338`. The cases of the other three follow the remedy or the wait that their fixes brought, and pass:
`init_files_after_replacing_all`, `helm_key_rotation_cannot_go_on` and `makestep_without_the_clock`.

# The last check of 0.6.0

A model that wrote none of the code ran it at 5c971127, the last commit that changed the product. The load and the checker were another tester's, and are not in this tree.

Fourteen random clusters of real programs ran under 159 faults, with 62 elections: kills, pauses, cuts, power cuts, restores, changes of members, steps of clocks, and a mix with 0.5.0.
Every judged promise held, in 1,968,624 checks of order. The checker caught all 16 forged records.

The machine was saturated, so widths, refusals and timeouts were not judged. In one run half-widths rose from 7.7 to 10.1 ms after `recover --trust-hosts`, which was not traced.
It left out scale, UTC, PostgreSQL and the languages' packages.

| swarm | commit | wrong answers | other failures |
| --- | --- | --- | --- |
| 4,000 seeds from 860000001, level 3 | ff5b39ec | 0 | 15 |
| 2,000 seeds from 870000001, level 4 | ff5b39ec | 0 | 12 |

That is short of the 30,000 and 10,000 seeds that were asked for, and of the aim that under 0.1% fail. Later mends of eras, floors and remote reads had fewer seeds. The audit was not run at fresh seeds.
