# Checking order without a shared clock

## The problem

On one machine the oracle brackets every read with that machine's clock. Across machines there is no
such clock; the one under test is the best there is.

## Options

- **Compare wall clocks.** They agreed only within tens of milliseconds, ten times the widths under test.
- **Ship every read to one checker.** 3 million a second, and it would still need a clock to order them.
- **Chains of messages.** Built. A message carries the highest lower edge that its sender knows of, so
  one number covers every earlier read along every chain. It is blind below a message's time in flight,
  so the verdict prints the least margin that it saw.

We added a second check, of each machine's spans against its own counter. It sees what chains can't: an
error that all hosts share.

The margin was never below 3.0 ms, in a network with round trips of 2 to 3 ms. So these runs show that the
system works across real machines under faults, and say little about errors of microseconds. Those are
for the simulator.

## What we expected, and what happened

We expected the first limit to be the servers' CPUs. At 20,000 hosts a server took 8% of a core and its
tunnel twice that. Local hops were most of every width: at the servers 0.5 to 0.9 ms over a geography of
1.2 ms, and as much again to the hosts.

At 100,000 hosts we first kept the request rate as it was, with a poll a second. The headline held at
4.69 ms, but a first reading taken in the rush of the start was up to 15.6 ms wide and lasted until the
next poll. We then ran the default poll, five times the traffic, and all widths doubled. No takeover was
false in either, although heartbeats shared the tunnels with the hosts.

## The cause, found at a small size

Three anchors and 6,250 hosts on 28 machines have the same load for each server. The tunnel took 85% of a core there, and the
server 24%. The p99.9 was 2.2 to 3.0 ms at 21,000 requests a second, 1.65 to 1.9 at 9,000, and 2.0 to 2.1 at 4,800. So there
is a best rate, and [servers now look for it](shedding-load.md) in the round trips that hosts report.

With hosts one hop from the anchors, 20,000 hosts on 128 machines had a headline of 3.12 ms, and 2.68 with twelve anchors in a
site (commit b37c3a5, before that pacing). We took the matter for settled, and tuned the pacing in the simulator.

## The simulator has no neighbours

Back on the machines, the same test gave 4.15 and 4.36 ms. Twelve anchors that each had only 4,000 requests a second slowed
their hosts to a third of that. The median round trip wanders by a factor of two with the hypervisor's other guests, and each
rise was taken for a queue. Variants then ran in turn on the same machines, with three anchors, for about 25 s each. The figure is a site's
usual p99.9, in ms, as a mean over the four sites:

| pacing | first set of machines | second set |
| --- | --- | --- |
| as it was | 3.51 | |
| none | 3.02 | 3.37, 4.03 |
| a doubled round trip is no queue | 2.87 | 3.47 |
| that, and the queue must stand for a second | 3.14 | |
| those, and a recovery 15 times as quick | 3.52 | |
| **a doubled round trip is no queue, and slow down a sixth as much** | | 3.07, 3.83 |
| that, with a threefold round trip | | 3.22, 3.55 |

The third row looked good enough, and then had headlines of 5.16 and 5.19 ms in longer runs: one starved anchor still sent its site to a
round in 2 s. We had priced a longer period at its drift. But the widest hosts go some three rounds without a good answer,
and a queue adds only half its delay to a half-width. The last two rows can't be told apart. We kept the one whose request rate was steady.
No pacing at all is no option, since 25,000 hosts would offer three anchors four times what their tunnels carry.

The same variant differs more from one minute to the next than the variants do from each other. So we don't know how much of the
step from 3.12 to today's 4.4 to 4.8 is the machines'. On the same machines no pacing was no better. A run of the old commit beside the
new would tell, and was not made.

## 100,000 hosts again

The headline was 5.96 ms, from 8.98 at the same poll. We expected the servers' tunnels to decide it again. Instead it followed
the CPU time that the *hosts'* machines lost. That run
came before the changes above, which we found only by repeating the smaller test afterwards. It should have come first.

## Paced hosts, measured again

Figures in ms. Each group of rows ran on its own machines, so compare only within one.

| size | commit | requests a second | headline | start | commit wait p99 |
| --- | --- | --- | --- | --- | --- |
| 128 machines, three runs each | 2d33f47 | 9.8 | 3.00, 2.65, 3.14 | 4.2 to 4.7 | 11.6 to 12.8 |
| | 55b98ad | 6.1 to 7.2 | 3.21, 3.65, 4.12 | 4.0 | 5.9 to 7.7 |
| 128 machines, one run each | 92f16eb | 9.7 | 3.88 | 3.8 | 13.7 |
| | 55b98ad | 6.9 | 3.87 | | 6.7 |
| the same hosts on 12 servers | 92f16eb | | 3.87 | 17.7 | 6.8 |
| 448 machines | e15ee58 | 5.8, 6.1 | 5.62, 5.72 | 250 | |
| | 55b98ad | 2.0 | 5.16, and 9.40 once a site was lost | 5.8 | |

The records by machine explained the long tail of commit wait. Hosts on the few machines that the hypervisor starved were over the aim, so they asked 15 times a second. That took
their machines from half busy to three quarters, narrowed nothing, and gave waits a p99 of 24 to 65 ms. Other machines had 5 to 10. Timers that ring late now count in a host's spacing. With that, three runs had
6.8 to 7.9, but on other machines, so the gain of that change by itself is not measured.

At 100,000 hosts the start fell from 250 ms to 6.4. Two things changed at once: the agent's [warm-up](the-aim.md), and a packet sent through each tunnel beforehand, since a
tunnel that has been idle can hold its first packets for seconds. The headline hardly moved, to 5.49. A fifth of the size at the same load on each server had predicted 3.9, and lost no site. Before the loss the
large run had 4.8: with 88 machines in a site, some are always starved.

## The figures that 0.4.0 published

48 servers in four sites, one of them 5 to 6 ms from the others. *Start* is the widest read before all hosts could read. *Limit* is the geography, 1.25 ms,
plus the widest hop that `bench/machines/probe.py` found during the run.

### 20,000 hosts on 128 machines

3 million stamps a second for 34 s, while the steerer is killed and the next one frozen. In the order run:

| commit | requests a second of a host | median | headline | limit | max | start | commit wait: median | p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 05127bf | 9.9 | 1.88 | **2.74** | 2.42 | 2.89 | 3.16 | 4.10 | 6.8 |
| 55b98ad | 7.6 | 2.01 | 3.88 | 2.50 | 4.24 | | 4.26 | 5.9 |
| 05127bf | 9.9 | 1.88 | **2.84** | 2.47 | 3.17 | 3.40 | 4.09 | 7.4 |
| 55b98ad | 7.9 | 2.04 | 3.65 | 2.60 | 4.35 | | 4.34 | 6.5 |
| 05127bf | 10.0 | 1.90 | **3.34** | 2.50 | 3.55 | 4.56 | 4.15 | 7.9 |
| 55b98ad | 7.3 | 2.06 | 4.55 | 3.12 | 4.66 | | 4.38 | 7.2 |

The headline is 0.74 of release 0.2.0's. **The aim of 0.6 is missed;** it would be 2.4 ms, which is the limit itself.
The p99 of commit wait is about 0.9 ms longer, since 250 agents share two vCPUs with their tunnel and ask a third more often.

One slow machine is 5% of a site, so it can set the headline alone. On other machines, of which two lost 13 and 19% of their time to the
hypervisor, 92f16eb and 55b98ad both had 3.88. The two sites without such a machine had 2.4 and 2.5, against 3.2 and 3.1.

### 100,000 hosts on 400 machines

15 million stamps a second for 60 s. The steerer is killed, frozen and cut off, and then all servers of one site are killed. That site's
hosts still count. All hosts start in the same second, after their machines' tunnels have been opened. There was one run, and no false takeover.

| commit | requests a second of a host | median | headline: before the site is lost | in all | limit | max | start | commit wait: median | p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 05127bf | 4.8 | 2.33 | 4.8 | **5.49** | 2.81 | 6.92 | 6.37 | 4.96 | 8.1 |

**The aims are missed:** a headline of 4 ms, and no read past 5. Servers here queue from about 10,000 requests a second, so they slow their hosts, and
drift between answers is most of the excess. After the loss, 36 servers carry the load of 48, and a quarter of the hosts ask across sites. The widest machine lost 42% of its
time to the hypervisor; the probe ran on only one machine in four. So give such a cluster more servers.
