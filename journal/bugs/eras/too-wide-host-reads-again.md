# A host that counted as rebooted read again

Found by a tester of the time core, a model. **The reader can't be fixed.** What the operator vouches for is corrected, and servers that have heard the host [now refuse](#the-servers-refuse-in-071).

One host's agent was stopped. Every wall clock stepped an hour ahead, the host refused as too wide, and the operator ran
`recover --no-host-survived`, as the manual allowed. The clocks then stepped back, and that host read in the ended era.

A program that starts after both steps finds the same page and the same clocks as if there had been no step, and in that run it must
read. Readers can't write to the page, and the kernel keeps no count of steps. A handle that read in between does remember.

A running agent puts the step into the page's span, where no step back undoes it. So the runbook and `recover` now count a host
as rebooted only if its agent runs.

Another model tried the servers' side: they have heard that host lately, and have not seen it reboot, so `recover` could refuse. But a host that is switched off looks the same, and that is what the word is for.

## A second attempt, for 0.7.0

No rule was found. Each side has two runs that it can't tell apart.

| who | must go on when | and so does when | the cautious branch costs |
| --- | --- | --- | --- |
| the reader | The agent was killed a minute ago, and nothing else happened. | The wall clock has also gone forward and back by the same amount. | Reads end within seconds of the agent's death, against promise 3, and the word waits that long. Each upgrade of an agent then races that limit. |
| the servers | A host was switched off before the steps, and the word is true. | Only its agent was killed. | The word waits 17 minutes whenever a host is unaccounted for. Servers that have restarted can't list the hosts, so for them that is always. |

| idea | why it fails |
| --- | --- |
| Ask the kernel how often the clock was set. | It tells only a process that armed a timer beforehand. A step clears the kernel's NTP state, but the NTP daemon then overwrites that. |
| Let the page's access time record a read from the future. | It is updated once a day at most, and never through a read-only mount. |
| Let `spanclock now` void the page when it sees a step with no agent. | It would pass the case. But it needs the right to write, and an operator who checks by any other program is no better off. |
| A second process that outlives the agent. | It is an agent by another name: a container's end kills both. |
| Begin the new era where the servers' counters say, not at the stepped date. | If the step ended a freeze, hosts that ran on have read past that. |

The steps only mislead the operator. To the servers this is `false-word-that-no-host-survived`, and the runbook already says that a host with a stopped agent has survived.

Another model then tried to refute both rows, and could not. Its one new idea was to go on in the same era, with spans that cover both a step and a freeze. Those are an hour wide, so nobody reads.

## A third attempt

A third model looked for a rule that adds no assumption, and lets no read depend on a host's disk. It found none, and built nothing. Three runs show where any rule must lie.

| run | what happens | what is promised |
| --- | --- | --- |
| 1 | The agent is killed. Nothing else happens, and a program starts. | It reads (promise 3). |
| 2 | The host is switched off. All wall clocks step ahead, and the word is true. | An era begins at once. |
| 3 | The agent is killed, all wall clocks step ahead, the word is given, they step back, and a program starts. | |

In run 3 the program finds what it does in run 1, and the servers hear what they do in run 2. So a rule must give up one of those promises, or use the one event that only run 3 has: the operator's look at the host between the steps.

| rule | gives up | why it was not built |
| --- | --- | --- |
| Without an agent, only a process that was running before it died may read. It holds a timer that counts the steps. | Run 1, for new processes only. That is less than the price above. | `spanclock now`, and every short program, would fail during each restart of an agent. |
| Servers refuse the word while they remember a host that fell silent with a span, until the operator names it. | Run 2, by one command for each such host. | Servers that have restarted remember none, so the same steps with one restart stay wrong. |
| A refusal is final: the first reader to see the step marks that in shared memory. | Nothing. | If anyone may write the mark, any local user can end all reads while the agent is down. If only the page's owner may, it is the third idea above. |

We also looked again for a trace that the kernel keeps for a process that starts later. The vDSO's count of lines rises at a step, but also at each tick, and an idle kernel skips ticks. Timers end with their last descriptor.

So the operator's look is the only evidence, and the manual uses it. The runbook of 0.6.0 already said that a host with a stopped agent has survived. By that, the word in run 3 is false, which the assumptions exclude.

## The servers refuse, in 0.7.1

A tester, a model, pointed out that run 2 promises too much: the plain word need not begin an era at once. It proposed that a server which ran through a forward step not count the step toward the wait.
We didn't build that. `status` would then advise `--not-before`, which ends in the same read, and every true word after a step would wait 18 minutes.

**Rule: servers that had frames refuse the word while their list of hosts has one that fell silent with a readable span,** for as long as that span can last. That is the second rule of the last table, with one option for all such hosts: [`--silent-hosts-down`](../recover/recover-forgets-a-host-that-it-has-just-heard.md).

**Cost.** Such servers take the word no sooner than 6 s into an outage, when a card is overdue. A host that left or went to other servers in the last 17 minutes makes it need the option.

**What is left.** Servers that have restarted know no such host. The word is then false by the runbook: `assumptions/unheard_host_reads_again`.

**Tests.** The case of this name, and `Table.NamesTheLastHostThatFellSilent*`.
