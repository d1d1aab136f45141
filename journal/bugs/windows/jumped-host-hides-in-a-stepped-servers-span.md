# A jumped host hides in a stepped server's span

Found by the swarm, and traced by its tester, a model (K19, K20).

One host of three jumps 2 ms forward just as the only server's wall clock steps by 13 ms. The server covers the step, so its span holds the host's wrong one. The host stayed wrong for seconds, and reported no window.

**Why we first gave up.** Take a second run, in which that host is sound, the server and the other two hosts freeze for 2 ms, and the server's wall clock steps by 13 ms. Every node sees the same, so nobody can choose a side.
The cautious branch seemed to be that any host widens whose counter shifts against such a server. But every true freeze of a site's servers looks like that to every sound host.

**What that missed.** Nobody needs to choose, and the server can tell those two runs from a plain freeze, in which no host keeps step with its counter.

**Rule.** A server that covers a step remembers its span from before (`HostsAhead`). It challenges the hosts that are ahead of that, if hosts that kept step contradict them, and they are too few to win a vote: under three, or no more than those others.
A challenged host drops its span, takes the servers', which holds both sides, and reports a window. The reply is full, so the flag takes the place of its UTC.

| | before | after |
| --- | --- | --- |
| this case: how long the host is wrong | over 11 s | 0.61 s |
| 1,200 drawn scenarios of this kind, with 3 to 6 hosts, at levels 3 and 4: those that fail | 64 | 0 |

**Cost.** In the second run, the sound host widens to the servers' span, and reports a window though its reads were right. That takes hosts that were frozen with the servers, and whose wall clocks are not set within about 0.7 s.

**Our first form caused a bug.** We then drew true freezes of the servers and one host, whose wall clock stays unset, beside three to seven sound hosts. In 191 of 600, a sound host was challenged and widened. No span was wrong.
The server had judged before it heard the third sound host, or a replayed request had taken one out of the count. So a host now stays counted as ahead, and a lone host that kept step counts only once no new host has come for 0.8 s,
or longer if hosts come late. A fixed wait of 1.6 s missed jumps of under a millisecond, since the server had stopped asking hosts by then. Now 4 of 1,200 such runs have a half-width that leaps. All have just three sound hosts, and we did not trace them.

A new tester, a model, then froze three hosts of seven with the servers. The sound ones were challenged as they came, and the frozen ones stayed wrong (`challenges_disarm_the_sound_majority`).
Until all are heard, a challenge now takes twice as many hosts that kept step as are ahead. Two that jump beside two sound ones are therefore wrong for 1.7 s, up from 0.8.
That only made it rare: the case, which freezes up to six times, failed 6 runs of 6 before and 1 of 25 after. [A challenged host now keeps its vote](challenges-disarm-the-sound-majority.md).

**If every host jumps,** none contradicts. That run is the same as a freeze of the servers alone, so we left it open in 0.6.0. A study by a model proposed to challenge one or two such hosts all the same, and we took its patch with two changes.

- As it stood, it failed `only-timed-site-freezes-beside-a-voter` and `seed-510009476`, where a sound host leapt to 40 and 8 ms. In both, a server of another site is ahead as well. That is evidence of a freeze, so it keeps the old rule.
  So is a server of the same site: in one seed of the swarm, a slow server challenged a sound host by itself.
- One seed of the swarm then had nine frozen servers and three sound hosts. A server that had heard only some of them challenged those, just before the others' vote ended. So a challenge that no host backs waits for one vote more, 0.8 s.
  It counts from the last host that was found ahead: in two more seeds, late requests had hidden that all were.
  The jumped host is then wrong for about 2 s. After a step of under a millisecond the server has stopped asking by then, and only [the margin](../../margins-for-silences.md) covers the error.

After a true freeze of a lone site's servers, one or two sound hosts now widen to the servers' span, and report a window. Three hosts that jump alike win the vote, as they do after a freeze; the assumptions name that.

Tests: the case of this name, `seed-510030642`, `wild_host_beside_stepped_servers`, `only-host-jumps-beside-stepped-servers`, `frozen-servers-each-hear-few-hosts` and `AfterACoveredStep.*`.
