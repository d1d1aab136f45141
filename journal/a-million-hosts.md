# A million hosts on one machine

**Problem.** A million hosts had run only in the simulator. The aim was real agents, real packets and real servers, through
a steerer's crash and the loss of a server, with every read checked and a headline under 0.5 ms. The machine has 32 vCPUs.

The lab's packs stop at 64,000 hosts, since each host has a socket, a page and three files. Two sums chose the design. At the default
rate a million hosts send 10 million requests a second, which is 54 cores for the servers alone. And a span widens by 0.35 ms a
second, so 0.5 ms allows a round every 1.25 s: 1.6 million requests a second. So a request may cost 16 µs in all, at both ends.

A *crowd* keeps what decides an answer: `Agent`, `SlotChain`, `read_slot`, a key and a drifting clock for each host, and its card. It drops the
page, the socket and the process. A reply finds its host by the key's id in its header. The stampers' loop and the judge are the lab's own.

## The bottlenecks, in the order in which they appeared

Figures marked *busy* are from slices of 70,000 to 200,000 hosts, beside other work. They vary by a fifth.

| | what the profile showed | change | effect |
| --- | --- | --- | --- |
| 1 | The servers' table of hosts took 35% of their CPU, in the misses of a `std::map` | a hash table, whose ids are sorted only when a listing is asked for | 7 to 14%, busy |
| 2 | Agents took 12.5 µs a request. Each has 6 KB in a dozen blocks, and is cold at every round | huge pages for the heap | 10 µs, busy |
| 3 | A server took 9 µs a reply on sockets, in a flat profile of the kernel | AF_XDP at both ends, over a veth pair for each server | 5.7 µs, busy |
| 4 | Full size: 8.1 µs for an agent and 4.8 for a server, or 30 of 31 cores at a round a second. The kill tipped it over, to 0.75 ms | a round every 1.2 s, and the next two rows | |
| 5 | An agent's misses still came one after another | prefetch a whole batch, one depth of pointers at a time | 9.2 to 6.5 µs, busy |
| 6 | A kill costs a fifth more requests for a second, and a pinned server's cores die with it | seven servers share 13 cores | 0.99 and 1.02 ms |
| 7 | Over half of all rounds began 20 ms late even before a kill, while the relay had a core and nothing to do | 20 cores for agents, and 12 for the rest | 7 to 17% late, and 0.84 ms |

## Where it stands

In the best runs a million hosts are at 0.45 to 0.47 ms until a server dies. Then they reach 0.8 to 1.1 ms. So **the aim is missed**;
[the docs](../docs/performance/million.md) have the runs. Counters in the agent, summed over each half second, showed why. No round failed,
and no server asked for a pace. But the steady state takes 27 of the 32 cores, and a kill adds about one timeout and one request for each host.
Requests stay at the machine's limit of 1.8 million a second, so rounds fall from 820,000 to 630,000 and start late. The width is the age of a late round.

The period of 1.2 s leaves 0.04 ms under the aim, or a tenth of a second of lateness. A shorter one needs more cores than there are.

## What failed

- **Segmentation offload was meant to make sockets enough.** It does make a host's send cheap, but the servers' side is the larger, and they answer
  each datagram alone. On sockets, 600,000 hosts saturated the servers. Their timeouts then turned 1.2 million requests a second into 2.0, and the headline was 1.5 ms.
  Sockets remain for runs without root.
- **Two rounds of prefetching measured nothing,** or a loss. GCC takes a function that only prefetches for one without effect, and had dropped the calls.
  The profile gave it away: the function was missing, and the misses were back in the agent.
- **A timer wheel** in place of a heap took 3% off the profile and nothing off the measured cost. It stayed because it hands out hosts in batches, which row 5 needs.
- **More reply threads** were meant to spread a kill's extra load. Two, three and four for each server gave 0.84, 0.93 and 0.97 ms, in one run each.
- **A tenth of the stamps** freed 1.7 cores, and gave 0.79 ms.
- **One core for each of six servers** never got past 730,000 hosts.
- **A lone server's jump** was to be the test that the judge sees a crowd's wrong reads. The agents caught it and refused. The test now declares a floor that is false in one direction.

## In the simulator

`bench/scenarios/million.toml` has the full rate, on 48 two-core servers at 5.4 µs a reply. With three anchors to a site, those slowed their
hosts to 4.6 million requests a second and shed the rest to followers, and the headline was 1.5 ms. With all twelve pinned, hosts kept 9.6 million and it was 0.58 ms,
of which 0.41 is the distance between the sites. That costs four times the control traffic. So at this size, pin every server.

## Not tried

- The kernel's own replies. Servers in the lab run on software clocks, for which they give no leases.
- A smaller agent. Its 6 KB matter only in a crowd.
