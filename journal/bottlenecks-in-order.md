# What broke as it grew, in order

1. **Recovery, not throughput.** Before any code, measuring dclock-java showed that its limit was the time
   to recover from a steerer's crash. That chose [pins over a lease](pins-not-leases.md), and kept hosts away
   from the steerer, so that no takeover changes their traffic.
2. **A key for every request, and a queue that feeds itself.** In the simulator, at a million hosts'
   density, deriving a host's key took most of a reply's budget, and then hosts' retries kept a full queue
   full: [shedding load](shedding-load.md).
3. **The system call for each reply,** once there was a real server: [reply batching](reply-batching.md).
   Later, the send itself, even by [AF_XDP](af-xdp.md), and then the eight in [leased replies](leased-replies.md#the-bottlenecks-in-order).
4. **The scheduler, at 20,000 processes.** The lab's own relay starved first, and then the agents' cold
   caches were most of the CPU: [twenty thousand processes](twenty-thousand-processes.md) and
   [waking up](two-servers-a-round.md#waking-up).
5. **The control port's one queue,** under a flood: [three queues](control-port-lanes.md).
6. **Elections, among many or starved servers.** Starved followers made the steerer resign, and at 255
   servers dead heirs cost a turn each: [one takeover](one-takeover.md).
7. **Waking the receiver, at 62,500 hosts on three two-core servers.** Told below.
8. **The network, at 100,000 hosts on separate machines:** [separate machines](separate-machines.md). Servers
   now slow their hosts for it. Machines that wait for their hypervisor remain.
9. **Three fixed anchors,** swamped while nine servers idled: [anchors by load](anchors-by-load.md).
10. **Hosts that outran their pace,** by races, sweeps after a timeout, and all trying a new anchor at once. That caused false takeovers, and first
    reads of 250 ms: [the aim](the-aim.md).
11. **Starved machines, and a lost site's hosts,** which still set the headline at 100,000 hosts:
    [measured again](separate-machines.md#paced-hosts-measured-again).

Steps 2 to 5 were worked on side by side. [The limits page](../docs/performance/limits.md) has what
is left.

## Holding servers to two cores

A first run with 62,500 real agents had a headline of 285 µs, against an aim of 500. But its servers had three
reply threads each on eight shared cores, and none was killed. With each really held to two cores and one
killed for 6 s, three runs gave 523, 653 and 797 µs. The servers answered only 200,000 to 220,000 requests a
second, at 20 µs each, where the benchmark of replies had said 5.4.

The guess was that replies sent singly cost too many system calls, and that a server that is slowing its
hosts should gather batches. The profile said no: entering and leaving the send was 5% of the time, and 37%
was waking the receiver, which on loopback the sender pays for. A real agent naps for a millisecond after it
asks, and no reply wakes it. The lab's packs of 500 agents left that out, and woke for every reply.

So the fix was to the lab, and not to the server: a pack now naps as an agent does. A reply then cost 11 to
12 µs, and six runs gave 245, 339, 445, 466, 480 and 511 µs. The file, its limit and the first three seeds
were the same. One run still misses; in it the guest's CPUs also waited longest for their host.

## Three anchors at full size, against the release

The release (919d50c) and the design with three anchors to a site (4f71367) ran in turn at the same seeds, on a
32-vCPU guest that ran nothing else. [The measured runs](../docs/performance/lab.md) have the method.

| | 919d50c | 4f71367 |
| --- | --- | --- |
| one-site (three seeds): median, µs | 87 to 92 | 51 to 54 |
| headline, µs | 163 to 187 | 89 to 101 |
| commit wait p99, µs | 325 to 358 | 191 to 199 |
| harrowgate (two seeds): the widest site's median, ms | 4.211 to 4.227 | 4.088 |
| headline, ms | 4.309 to 4.334 | 4.260 to 4.309 |
| max, ms | 4.346 to 4.347 | 4.400 to 4.434 |
| a steerer's crash added, ms | 0.02 to 0.08 | 0.15 to 0.28 |
| requests in the second after a takeover, against normal | 100 to 105% | 103 to 148% |
| million stamps a second | 3.00 | 2.76 to 2.93 |
| control packets a second between sites | 2,070 | 7,900 |
| CPU seconds: agents; stampers | 647 to 654; 178 to 184 | 707 to 732; 235 to 238 |

The steady width improved as planned: the server's hop and its poll age went to zero, and geography fell by about
0.1 ms. The worst second kept little of that gain, and the widest read got worse. Step 1's property also weakened:
hosts' traffic now rises after some takeovers. In the one run whose seconds were listed, the site scope's worst
came at the steerer's faults, in several sites at once.

That points at the machine that all 20,000 hosts share, since a site's scope doesn't depend on another site. It
is a guess. No run has yet separated a burst of requests from a stall of the guest, and the runs in which the
guest waited longest for its host had the worst tails with scopes.

Counters in the agents and the pacer later separated them. [Servers slowed hosts after each burst](shedding-load.md#queues-that-a-server-cant-see), and
20,000 processes left the lab too few cores for stamps in scopes. With both mended, the two versions ran in turn again, at fresh seeds:

| three runs each | 919d50c | 444dfdc |
| --- | --- | --- |
| one-site: median; headline, µs | 89 to 101; 167 to 188 | 51 to 54; 87 to 103 |
| the same at four requests a second | | 84 to 85; 182 to 196 |
| harrowgate: headline, ms | 4.260, 4.293, 4.309 | 4.170, 4.227, 4.293 |
| requests in the second after a takeover | 100 to 103% | 100 to 132% |

`harrowgate-lan` is not mended. Runs of 21 s gave 4.85 and 5.08 ms while the pacer acted at once there, and whole runs gave 5.8 to 6.1 once it waited
a second below 1 ms of round trip, with a relay that was 40 to 60 ms late. One whole run before either change gave 5.37. So that limit of 1 ms may be too high.
