# Aiming the swarm, and narrowing its excuses

Random faults had found almost none of 0.5.0's wrong answers, since those need a fault within milliseconds of something else. So 15% of the seeds now draw one aimed incident
(`lab/sim/draft_interruptions.cc`) in place of their random ones. The other seeds draw what they did. Aimed seeds also bring names of 63 letters, and rarely 255 servers.

To see whether they bite, we built the same draws into 0.5.0.

| draw | row of the known bugs | seeds that fail on 0.5.0 |
| --- | --- | --- |
| a freeze and a step back that a process misses, or after a restart | 9 | 28 of about 30 |
| a pause inside `recover` | 4 | 8 of 14 |
| a change that is never saved | 7 | 3 of 12 |
| a pause inside the hosts' vote | 8 | 2 of 60 |
| a pause in an era's first round | 8 | 0 of 12 |
| an unsaved change beside a lost one | 3 | none of about 50 by a lost change |

The first versions caught only row 9. The command waits a second for silent seeds before it acts, and a steerer's round between near sites is too short to hit. So those links are now slowed first.
We also guessed that the hosts' vote begins only after the election, and held the sound hosts back for up to 1.25 s. It begins sooner, so 8 of 2,000 seeds then broke the assumption on hosts that are heard, and gave wrong answers. They now ask within 0.94 s, and one of those seeds is the open case `sound-hosts-miss-the-vote`.

On the fixed code the draws found a wrong answer at level 4 (seed 101, a scope's era by the cluster's date), and that cut-off hosts still take their region from an unsaved roster.

## The judge

| change | stricter or looser | why |
| --- | --- | --- |
| `liar-in-a-pair` covers only hosts that take their time from that site. | stricter | It covered every site. |
| Refused reads and longer routes have names of their own, and no longer pass as `cut-off-scope`. | stricter for scenario files | The name hid them. |
| A scope's new era no longer excuses every read for 3 s. The old era's excess stays for that long instead. | both | Hosts can't have heard of the era within 10 ms. |
| A jumped host's wrong reads must touch a window, in the cluster's scope. A new agent or era, or a second jump, excuses them. | stricter | They were excused unchecked. |
| Reads that only a restart of most servers excuses are counted. | neither | They were unseen. |
| A freeze counts as a step of its length. | looser | The second exception allows half of that step. |
| A step while a server is stopped or paused counts as a lost clock. | looser | The product now drops its time there. |
| While a host's own servers lag, its limit is at least 5 ms. | looser | No promise makes it leave them sooner. The simulator had asked for more. |
| A run on the files from `init` lasts until slow wall clocks have caught up. | longer | The guarantees now have that wait. |

A tester, a model who wrote none of this, read these changes. It found the excuse for steps too wide, since that took any jump, and we narrowed it. It also noted that the check of windows asks for less than the promise, which its header now says.
Four cases left the open list by these changes and by no fix: `hosts-stay-with-a-slow-site-up-to-2.5-ms`, `only-timed-site-freezes-beside-a-voter` and two of the `judge-*`.
`seed-41001665` stopped failing at forty seeds, perhaps through the quicker first span. `linking-site-returns` and `seed-143007822` got other seeds, since their bugs remain.
Seed 57 fails at level 4, as it did on 0.5.0. It passed on two builds between, with no fix aimed at it.

`longer-route-widens-a-region` was replaced by another scene of that kind, once the third site for a region had mended it.
