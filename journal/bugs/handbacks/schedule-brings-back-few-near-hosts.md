# The new schedule brought two wrong answers back

**Fixed.** Both cases passed before 6fb63d44. At 203686de they were listed as sometimes wrong, so that CI could pass. That was a mistake, and it didn't even work:
the same cause then failed a third case, `outvoted_hosts_set_the_site_scope`, by 34 ms.

## Four frozen hosts of fourteen set a site's time

`few_near_hosts_set_the_site_scope` failed 14 runs of 14, by 3 to 8 ms, against 0 of 14 at 25efe804 on the same busy machine. Two causes are known.

- A host keeps one pair of servers for 1.2 s (`Pool::next_of_a_pair`), and a server counts votes after 0.4 s. So a vote can miss a sound host. This is inferred from the table.
- `count` turns a recent span into one that allows any time, and `with_dissent` drops those. A trace showed two of the three sound hosts dropped so, and the four frozen ones deciding.
  That code is older, and the old agent's timing hid it.

| change | runs that failed |
| --- | --- |
| hosts always take all three servers in turn | 4 of 8 |
| only while a server wants their time | 4 of 8 |
| they then ask every server in each round | at least 6 of 12 |
| recent spans still dissent, and nothing else | 10 of 10 |
| that, and hosts ask every server | 1 of 10 |
| that, and unpaced hosts ask the anchors | 6 of 16 |
| that, and unpaced hosts ask their first three | 5 of 16 |

None closes it. The last two also fail the scenario `harrowgate-while-time-leans`, and the others with that dissent weren't tried on it, so none was taken. The missing rule is that a vote
must not depend on whom hosts choose to ask, or when. All those trials changed only the hosts, and left the server's lottery in place:
a server counts a dozen times in 5 s, each time among whoever asked in 0.4 s, and keeps the best edge of all. One count without one sound host was enough.

What closed it:

- A group of hosts that fills no sample stays in every later count. A vote is replaced only by the same host's next.
- The first count waits until each host has had a round, unless its own site's sample is full. That is a host's longest retry and one poll, 0.8 s. The 0.4 s before
  was shorter than the retry in 0.4.0 too, which drew about two thirds of a small site. A full sample of far hosts no longer ends the wait for the near ones.
- Taking recent spans for any time may only widen the result.
- While a server wants the hosts' time, they ask all three of theirs in each round. Hosts whose site has no servers now echo a rebooted server at once, as the others did.
  They came a round late, so the near ones could decide alone. That is the likely cause of the third case, which was not traced.

The cost is 0.4 s more until servers that all rebooted have their time, in a lone site with under 60 hosts. The four were not measured apart on real processes; each of the first three has a unit test that fails without it.

## The third case still failed one run in ten

Eight runs had passed, which was too few. A log of every count showed all 14 hosts in each, so timing was no longer the cause. Each reboot leaves spans 2 ms wider, and at the twelfth they are
half as wide as the freeze. Then one frozen host touches the sound ones, and three don't. Those three were dropped before the dissent was counted, which left too few hosts for any,
but after the site's median was taken, which they had decided. Now they are dropped first, and 36 runs of 36 pass.

The first case then failed once in 128 runs, on a machine with a load of 70. That run had no log. In the other 112, each of 10,000 counts had all 14 hosts, and the last came within 0.6 s.
A pause of the servers just after the first votes would explain it, so the time by which a server's round is late no longer counts as waited. That cause is a guess.

## `recover` overlooked a host that got new frames

`recover_after_shorter_takeover` failed once: a false `recover` was taken, although a host reached all three servers. It then passed 8 runs of 8, with an agent
that had one of the trials above, and was taken for rare. Thirty copies side by side showed 12 failures.

A host that may yet find frames elsewhere promises to say so within two of its rounds, 1.2 s, and the watch waits that long. A host that kept to a pair of servers came back
just after that. Now no server that wants the hosts' time is passed over, and 30 of 30 pass.
