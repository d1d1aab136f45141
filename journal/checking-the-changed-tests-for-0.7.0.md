# Checking the changes to CI and the simulator for 0.7.0

CI now [plays a late check again](ci-in-two-lanes.md), and the simulator [plays sites on threads](sites-in-parallel.md). Either could hide a wrong answer.
A model that had written none of this read the changes, and planted failures to see whether they got through. It did not judge the tests that other work on 0.7.0 changed or deleted.

**Verdict.** Three kinds of wrong answer could be played again as if they were late. They are mended. The rule on stalls is weaker than it sounds. The simulator is as strict as it was.

## Wrong answers that counted as late

It read each case and test that is marked as late or wide. No limit had changed, and each check of order that a case made itself was still a check of order. But in 0.6.0 a check of width also caught whatever had *caused* the width.

| planted | before the mend | now |
| --- | --- | --- |
| An agent aborts once, in a case that judges only its host's width | The case was late, was played again, and **passed** | Wrong. `verdict` looks at how each daemon has ended |
| A host's clocks jump in a late case, and the recorder counts 371 reads out of order | The case was late, and was played again | Wrong. `verdict` asks the recorder |
| The merger loses an acknowledged event in `refused_writers_stop_the_stream` | By the case's code, the event counted as held up, so the case was late | Wrong |

`verdict` asks about crashes and order only if the case is late, so each such case ends as it would have in 0.6.0. Asking always would be stricter, but some cases crash a process or break order on purpose.

Four more cases judge a width or a timeout, and are now marked: `name_gains_ipv6_address`, `remote_site_read_times_out`, `remote_region_read_times_out_beside_a_dead_server` and `many_admins_livelock`. Any other error in them is still wrong.
Cases that count refusals stay unmarked, as do the lab's own verdicts, the demo and the upgrades. Their exit status doesn't say why they failed.

## The runner

| question | finding |
| --- | --- |
| Does every test still run? | Yes. Each of 3,553 tests is due in the release build or under UBSan, and no two share a name. The swarm has the same 700 seeds. Eight tests of 0.6.0 are gone by name, all by changes to the product. No planted bug or model is gone. |
| What runs less often? | 706 long simulations run under UBSan, and no longer in the release build. 68 of them were also drawn for ASan. |
| Can a failure be played again? | Not with a stall of 50 ms and any of these, each planted: a signal, a hang, a hang that exits 75 when it is ended, a missing program, or exit 75 beside a sanitizer's report. |
| Is the second try the last? | Yes. It fails if it is late again, or wrong. |
| Does a run that checks nothing fail? | Yes: with a stage that lists no checks or can't list them, a test that skips itself, or a runner that is ended early. |
| Are open cases held to their complaints? | Yes. A late one counts as its known failure only if its last line matches. |
| Does the analyzer follow headers? | Yes. It skipped 37 of 736 sources, and by the compiler's own lists none of those includes a changed file. It doesn't notice changed compiler flags. |
| Does `./dev test` work on two cores? | For the 15 tests that were tried, among them the audit, which asks for eight cores. The whole was not run. |

These are left:

- **A stall need not explain the lateness.** Any 10 ms on any core, at any time in the check, earns a second try. In one run on an overloaded machine, all of the first 859 cases had such a stall. So on a busy machine a bug of width that shows in one run of ten is caught in about one of a hundred. A bug that always shows is still caught.
- **A second try that sets no scene passes,** if the case is a flood or is open `sometimes`. Its first try may have been late.
- **A crash or a hang can still look like a scene that was not set,** which earns a second try. That was so in 0.6.0.
- **A `status` that no server answers counts as late** in any case that then uses the answer (1c80dc2e). Crashes and disorder are still looked for. But servers that hang now and then get a second try, and so does a case that asks `status` after it has seen some other wrong answer, and before its verdict.

## The simulator

| question | finding |
| --- | --- |
| Does a run depend on the number of threads? | No. 85 scenarios of the tests gave the same digest and report on one thread and on five, and passed or failed as they do without lanes, with the same kinds of failure. 39 more fell back to one thread and said so, and 8 were too long to wait for. |
| Are hosts read less often? | No. Each lane sweeps its hosts with the same period as before. |
| Are planted bugs caught on threads? | All 16 whose scenarios can play in lanes were, 12 of them by order or by the rate check. Each failed in the same words on one thread and on four. |
| Can the sieve hide a conflict? | No. A span is dropped only if it contains the corridor that earlier spans of its lane leave. Whatever conflicts with it conflicts with one of those by at least as much. Liars would break this argument, since their spans are forgotten later, but every fault that makes one keeps the run on one thread. |
| Do limits agree with the script that they replace? | On all of 400 random limits, of which 93 were broken. |
| Is `max_of_started` as defined? | Yes. A host that booted at 3.5 s, cut off, showed refusals in `max_of_all` from second 3, and in `max_of_started` from second 6. A refusal after a jump showed in both. |
| Are directories the same? | The old and the new code gave the same bytes for 200,000 requests on 4,000 random rosters, and `encoded_size` agreed with `encode`. Nothing new is cached between requests. |

Oscillators a little past their bound of 100 ppm show how keen the checks are. These are the seeds, of ten, that each check failed:

| drift in ppm | rate check, one lane | in lanes | order, one lane | in lanes |
| --- | --- | --- | --- | --- |
| 100 | 0 | 0 | 0 | 0 |
| 120 | 9 | 9 | 0 | 0 |
| 160 | 10 | 10 | 4 | 4 |
| 250 | 10 | 10 | 5 | 7 |
| 400 | 10 | 10 | 10 | 10 |

A wrong guess: the first count of bugs caught on threads was too high. It included scenarios of one site, which play on one thread without a note.

## Work undone by accident

c6269ed2 and 57d9934a took out a37e8af8, and 8b6d89ac put back exactly its lines. A script looked for other commits that return a file to an earlier state, or bring back deleted lines. It found only one, which did so on purpose (5a54fc10).
