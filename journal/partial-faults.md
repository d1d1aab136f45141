# Half-broken networks in the lab

## The problem

Scenarios could stop a node, isolate a group, or change a whole link between two sites. The failures that operators meet most leave some
packets passing: one dead uplink of four, a firewall rule for a few machines, a tunnel with a small MTU, a cloud's limit on packets. Scripts
with a TUN device had shown that each of these widens sound sites. But they needed root, could not be replayed, and the swarm could
not draw them. The lab also declared every site of one server unmasked, so a voter in a third place could not be rehearsed.

## The design

| question | chosen | the other options |
| --- | --- | --- |
| How do two runners stay alike? | One `Obstacle` decides a packet's fate, and both ask it. | A BPF filter for real processes would also act inside a quick site. But it can't delay, and has no memory for a cap. So such a fault is refused there. |
| How is a cut between nodes kept? | Two sorted lists. | `isolate`'s bits allow 64 at once, and can't say "these from those". |
| What does a flow hash on? | Both nodes and both ports, with a salt for each fault. | A fate for each pair of nodes is simpler, but several source ports could then gain nothing. |
| Which ports? | Counted from the servers' first. | A real run takes a random block of ports, so raw ones would give other dead flows each time. |
| Where is a cap counted? | As a packet enters the network, for both of its ends. | At its arrival is truer, by one path's delay. The relay would need a second step for that. |
| Does a small MTU cut a route, for the judge? | No, since small packets pass. | Calling it a cut would excuse every host in the case below that takes them all to 18 ms. |
| When does the swarm draw them? | Within episodes that are drawn already, with dice of their own. | Among the other faults, every seed would change, and with it which seeds catch the planted bugs. After the last episode, they would overlap nothing, and could leave a pair's liar alone. |

Drawn targets have their own stream too. Otherwise a new fault would shift whom each later fault hits.

## What they show

Harrowgate's links, three servers in a site, and 40 s of each fault. The figures are the widest read of any host of a sound site, in ms.
It is 4.2 when Chicago is cut off altogether.

| fault | simulated | real processes |
| --- | --- | --- |
| Chicago reaches one server of each other site | 7.9 | 8.1 |
| one of Chicago's four uplinks is dead | 5.4 | 5.7 |
| every site's MTU is 1,200 | 17.9, with 78 takeovers | 18.0, with 76 |
| the same at 1,280 | 4.2 | |
| two sites and a voter, with the link between the sites cut | 7.9 | 8.0 |
| the same with the voter unmasked, as the lab had it | 5.7 | |

One dead uplink of four passes 5 ms at 5 of 20 seeds, two at all 20, and three at 17. The worst is 8.9.

With three sites 16 ms apart and 600 hosts in one, a cap of 1,000 packets a second into each server gives 15 takeovers in 30 s. Hosts of the
quiet sites reach 12.7 ms. At 10,000 they stay at 4.1.

The judge still passes the case of the voter. Either site could be steered, so it binds neither, though one of them should be narrow.

## What the swarm found

Seeds 1 to 4,000 were played twice while the judge changed, and seeds 4,001 to 6,000 once with the final draws. Within the assumptions, no wrong answer
needed a partial fault or a voter. Of the last 2,000, four were too wide by the known defect of half-broken sites, and eight failed otherwise.
None of those eight needed a partial fault, and three had a voter. The swarm's faults mostly last 5 s or less, which is too short to show what the table does.
The three planted bugs that rest on the swarm are still caught.

- **Widths outlast the fault.** Under a cap, frames trickle and pins part. At seed 510 the cluster's scope was 2.4 ms wide as the cap ended, and
  took 10 s to narrow. The sites' scopes took over 14 s.
- **A site beyond the poll is never found.** At seed 2477, rebooted hosts were refused for as long as their own site gave no time, though a site 60 ms
  away served. My first guess was that they held their first span back, as they do behind queues. But their poll was 50 ms, and a host draws a new nonce for each
  round of its search. 0.4.0 does the same. It is the open case `site-beyond-the-poll-is-never-found`.
- **Hosts beside a voter may pass over the nearest site.** At seed 2660 they had 4.7 ms where the other sites had 0.7. I took that for a bug of their search, and
  could not repeat it by hand. They prefer a site of their own region, as designed, and the judge's allowance had assumed the nearest.
- **Not traced.** At seed 5911 the only site that gives time freezes for 79 ms beside a voter, and stays wider by half of that. A voter seems to be no witness, while the judge
  counts it as one. At seeds 3529 and 4843, which have voters too, no read counts at the end.

Two of my first draws were outside the assumptions, and are no longer made.

- **A false `recover` at a voter is obeyed.** The swarm cuts a site's servers off from the others, runs `recover` there, and expects their hosts to
  contradict it. A voter's hosts ask other sites, so nobody does. The voter then removed the majority when the cut healed (seed 3177). No read was wrong, but an operator
  should know that this guard does not cover a voter.
- **A longer path hides a false floor.** At seed 4298 a link of 1 ms each way had a floor of 6. Any usual round trip disproves that, but one with 25 ms more on
  the way out does not. A sound host then reported a doubtful window. Without the floor the seed passes.

## The digest

Secrets were fresh for each run, so the bytes of MACs never repeated. The digest could have left out each packet's last 16 bytes, but then a change to what is
signed would pass unseen. Secrets now follow from the seed.

My first version played each file for its whole length. Two benchmarks last a day, and were still running after three minutes. It now stops at 40 minutes,
which is longer than any scenario of the simulator's tests. With the new faults in the code and none drawn, all 53 digests that I compared were as before.
