# Breaking the fixes for 0.7.0

Each set of fixes went to a reviewer that had written none of it, for 30 to 40 minutes. All were models. The swarm and a run of CI went beside them.

| part | finds | caused by the fixes | state |
| --- | --- | --- | --- |
| PostgreSQL | a wrong snapshot after an update; refused stamps; two faults of the worker | all four | mended |
| hosts | a vote that returned the server's own edges; a challenge that erased the one sound vote; a liar that widened a host; the same in a site of two | all four | three mended, and the last is an open case |
| eras | one wild file held up every era; three planted bugs were no longer caught | all | mended |
| kernel and segments | SIGHUP ended the watcher; a step beside a paused agent | the first | mended |
| commands | the chart's hook failed on 0.6.0's image; a remedy that a pod couldn't follow | both | mended |
| CI | a crash, a wrong order and a lost event could each pass for lateness | all three | mended |
| the sanitizers | an overflow; two types of one name | the first | mended |

So nearly every find was in the new code. The worst, a wrong span with every clock sound, showed in 1 of 1,400 fresh seeds. Its author had run 3,900 without seeing it.

The reviewers also judged the changed tests in their parts. They gave two PostgreSQL cases back their power to fail, restored two deleted guards, and gave two cases back their trigger.
[The check of CI and the simulator](checking-the-changed-tests-for-0.7.0.md) has a file of its own. Nobody has tried to break the reviewers' own mends.

## What the fixes cost in the swarm

A challenge widens a sound host at once, and the judge calls that leap a wrong answer, as it breaks the limit on growth. We added no excuse for it.
In seed 831000694, a site's two servers freeze for 32 ms, 60 ms from the other site, beside one host. The servers can't tell that from a jump of that host, which would leave its reads wrong.
We thought that no rule is both safe in the one run and smooth in the other. But [the other site can tell the two apart](bugs/windows/frozen-servers-challenge-without-witnesses.md).

Of 3,000 seeds from 831000001, that was the only such run, and 20 failed otherwise. Five of those pass on 0.6.0. One is a width that the rule on dissent costs (831000112), and one fails on 0.6.0 at other seeds of its scenario (831000198).
Another model traced the rest:

| seed | cause | of 60 seeds of its scenario, on 0.6.0 and now |
| --- | --- | --- |
| 831000171 | A rebooted host with no servers of its own gets its first time 4.8 s later, by its look in the cold back-off's rounds of 2 s. | 0 and 2 |
| 831000499 | A rebooted host backs off likewise and takes another site's time. Some of its reads are still refused 1.5 s later. | 29 and 29 |
| 831001572 | One wild host during a reboot of all servers: [the price of covering dissent](dissent-among-near-hosts.md). | not run |


On 57b6c342, 8,000 seeds from 840000001 ran at level 3, and 2,000 from 841000001 at level 4. Of those, 44 and 28 failed by a width or a refusal. The judge called four wrong, all at level 3.

| seed | what | on 0.6.0 |
| --- | --- | --- |
| 840001663 | A host whose clocks had jumped was still 10 µs wrong after 3 s. That is the open case `small-jump-outlasts-three-seconds`, by its look | the same |
| 840004361, 840005132 | A host's width leapt after its site's servers, or one of them, froze and were cut off | passes |
| 840005615 | A sound host reported a doubtful window, beside a server whose wall clock stepped in a cut | passes |

The last three were challenges too, and the same rule mended them. None has a read out of order.

Seed 840001663 breaks the assumption on a host's clocks, and stays within the 4 s that the manual allows for a jump of the size of the jitter.

## The reviewers' own mends

Another model read the five commits that nobody had reviewed.

| commit | finding |
| --- | --- |
| aa06c235 | A challenge [still silenced the dissenter](bugs/handbacks/late-site-believes-its-near-hosts.md) in a site's own scope. That is mended. One way is left, by reading: once the cluster's old vote has ended, any server without the site's time ends the site's too. Closing it changed none of 300 runs, and would expose an operator's word. |
| b8a36a68 | Its half second is shorter than a poll may be, and then protects nobody. [Servers now need witnesses](bugs/windows/frozen-servers-challenge-without-witnesses.md), whatever the poll. |
| 02f8d538 | Two hosts with one corrupt file, as from a cloned image, bear each other out, so no word passes it. That costs time, and no order. |
| ffe3fcf9, eab4309c | Nothing. The first is policy, which the rule still checks. |

It also judged four changes to tests, by reading them.

- **Four more cases marked late:** sound. Each marks only a timeout or a width, and any other error is still wrong.
- **The longer timeout for pip's case:** sound. It limits a compile, and no promise.
- **Twenty tries for a planted bug:** sound, with one weakness. A run with the bug that is only late counts as a catch, and there are now more such runs. A late run without the bug is as likely, and fails the check.
- **Four deleted cases for quirks of 0.3.0:** sound, as that release is refused. The reviewer didn't run the cases that are said to cover the rest.
