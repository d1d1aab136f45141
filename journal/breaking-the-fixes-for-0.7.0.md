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
The rest are untraced: 831000171, 831000499 and 831001572.

On 57b6c342, 8,000 seeds from 840000001 ran at level 3, and 2,000 from 841000001 at level 4. Of those, 44 and 28 failed by a width or a refusal. The judge called four wrong, all at level 3.

| seed | what | on 0.6.0 |
| --- | --- | --- |
| 840001663 | A host whose clocks had jumped was still 10 µs wrong after 3 s. That is the open case `small-jump-outlasts-three-seconds`, by its look | the same |
| 840004361, 840005132 | A host's width leapt after its site's servers, or one of them, froze and were cut off | passes |
| 840005615 | A sound host reported a doubtful window, beside a server whose wall clock stepped in a cut | passes |

The last three were challenges too, and the same rule mended them. None has a read out of order.
